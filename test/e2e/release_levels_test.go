package e2e_test

import (
	"strings"
	"testing"

	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/test/rig"
)

// A deploy compares its spec only with the release just before it, and a site that is cut off may still be on an earlier one.
func TestALevelThatADeployHasRaisedHoldsEverywhere(t *testing.T) {
	t.Parallel()
	lax := opsSpec(rig.Spec{"consistency": "eventual", "readers": "snapshot"})
	strict := lax.With(rig.Spec{"consistency": "linearizable"})
	for name, releases := range map[string][]rig.Spec{
		"control":                   {strict, strict},
		"repeated with a change":    {strict, strict.WithEnv("BUILD", "2")},
		"readers first, then level": {lax.With(rig.Spec{"readers": "none"}), strict.With(rig.Spec{"readers": "none"})},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := opsUp(t, "tokyo")
			s := c.Deploy(lax, "--primary", "london")
			c.Run("copy", "add", s.Name, "--site", "tokyo")
			s.Await("a reader at tokyo", func(reported status.Service) bool {
				s.Send("tokyo-1", "GET /notes", "")
				return reported.Member("tokyo-1").ReadsAnswered > 0
			})
			opsCutOff(s, "tokyo")
			var err error
			for _, spec := range releases {
				_, err = c.At("london-1").Try(deployArgs(c, spec)...)
				t.Log("deploy:", err)
			}
			if err != nil {
				return // it has promised nothing
			}
			opsNote(s, "london-1", "acknowledged")
			if a := s.Send("tokyo-1", "GET /notes", ""); a.Status == 200 && !strings.Contains(a.Body, "acknowledged") {
				t.Errorf("the deploy of `linearizable` exited 0, and a later read at tokyo got 200 %q, without an acknowledged write", a.Body)
			}
		})
	}
}

func TestADeployWaitsForNoNodeOnceAllHaveHeardOfTheRaisedLevel(t *testing.T) {
	t.Parallel()
	c := opsUp(t, "tokyo")
	lax := opsSpec(rig.Spec{"consistency": "eventual", "readers": "snapshot", "sites": opsEurope})
	c.Deploy(lax, "--primary", "london")
	s := c.Deploy(lax.With(rig.Spec{"consistency": "linearizable"}))
	opsCutOff(s, "tokyo")
	c.At("london-1").Run(deployArgs(c, s.Spec.WithEnv("BUILD", "2"))...)
}
