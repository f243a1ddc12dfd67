package e2e_test

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/driftwell/driftwell/test/rig"
)

// One node loses power during a first deploy, and so remembers the service as `creating`. It returns to a rebuilt catalog before the service's
// leader has written the record back, takes the deploy for one that was never finished, and writes a tombstone on which all members erase their copies.
func TestAnOldMirrorCannotAbandonAServiceThatHasServed(t *testing.T) {
	for name, rebuilt := range map[string]bool{"control": false, "rebuilt": true} {
		t.Run(name, func(t *testing.T) {
			asia := []string{"tokyo", "seoul", "osaka"}
			c := opsUp(t, slices.Concat(asia, []string{"oslo"})...)
			s := &rig.Service{Cluster: c, Name: "notes", Spec: opsSpec(rig.Spec{"sites": asia, "health": "/notes"}).WithEnv("WARMUP", "3s")}
			args, deployed := deployArgs(c, s.Spec, "--primary", "tokyo"), make(chan error, 1)
			go func() { _, err := c.Try(args...); deployed <- err }()
			c.Eventually("oslo to hear of the deploy", func() error {
				if listed := string(c.At("oslo-1").Run("list")); !strings.Contains(listed, "creating") {
					return errors.New(listed)
				}
				return nil
			})
			time.Sleep(time.Second)
			c.Must(c.PowerOff(t.Context(), "oslo-1"))
			c.Must(<-deployed)
			opsNote(s, "tokyo-1", "acknowledged")

			for _, site := range asia {
				for _, other := range slices.Concat(opsEurope, []string{"oslo"}) {
					c.Must(c.Cut(t.Context(), site, other, false))
				}
			}
			if rebuilt {
				opsWithCatalogDown(c, os.RemoveAll)
			}
			c.Must(c.Start(t.Context(), "oslo-1"))
			time.Sleep(25 * time.Second)
			c.Must(c.Heal(t.Context()))
			time.Sleep(10 * time.Second)
			if a := s.Send("tokyo-1", "GET /notes", ""); !strings.Contains(a.Body, "acknowledged") {
				var left []string
				for _, node := range c.Nodes() {
					for _, dir := range []string{"services", "set-aside", "spares"} {
						found, _ := filepath.Glob(filepath.Join(node.Dir, dir, "*"))
						left = append(left, found...)
					}
				}
				t.Errorf("nobody deleted the service, and it answers %s. Its copies are now %v.\n%s", a.Outcome(), left, c.Run("events", s.Name, "--limit", "3"))
			}
		})
	}
}
