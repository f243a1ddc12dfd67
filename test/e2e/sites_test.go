package e2e_test

import (
	"slices"
	"testing"

	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/test/rig"
)

func TestADeployTakesEveryInstanceOutOfASiteThatItGivesUp(t *testing.T) {
	t.Parallel()
	c := opsUp(t, "oslo")
	s := c.Deploy(instancesSpec(nil).With(rig.Spec{"sites": opsEurope}), "--primary", "london")
	ada := atKey(s, "ada")
	opsNote(ada, "london-1", "kept")
	ada.Expect("200", "oslo-1", "GET /notes", "")

	c.Deploy(s.Spec.With(rig.Spec{"sites": []string{"paris", "rome", "oslo"}}))
	for _, group := range []*rig.Service{s, instance(s, "ada")} {
		var now status.Service
		c.Must(c.TryJSON(&now, "status", group.Name))
		if now.Member("london-1").Role != "" {
			t.Errorf("%s still has a member at london: %+v", group.Name, now.Members)
		}
	}
	ada.Expect("200", "london-1", "GET /notes", "")
	if notes := opsNotes(ada, "oslo-1"); !slices.Equal(notes, []string{"kept"}) {
		t.Errorf("the instance has %q", notes)
	}
}
