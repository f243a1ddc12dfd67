package e2e_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/testkit"
	"github.com/driftwell/driftwell/test/rig"
)

// withAccounts deploys an app whose image has /srv/accounts. rot flips one bit of that on the node's disk.
func withAccounts(t *testing.T) (s *rig.Service, rot func()) {
	c := rig.Up(t, rig.Sites(10*time.Millisecond, "london"))
	spec := c.Extended(drawerSpec(), map[string]string{"srv/accounts": "alice=100"})
	// To archive an image is to check it, which would repair it at a moment of its own.
	s = c.Deploy(spec.With(rig.Spec{"f": 0, "archive": "none", "reads": []string{"GET /file"}}))
	return s, func() {
		found, _ := filepath.Glob(filepath.Join(c.Nodes()[0].Dir, "images/*/root/srv/accounts"))
		if len(found) != 1 {
			t.Fatalf("the node has %q", found)
		}
		c.Must(os.WriteFile(found[0], []byte("alice=900"), 0))
	}
}

func TestDamageToAnImageIsRepairedAndEntersNoLayer(t *testing.T) {
	t.Parallel()
	s, rot := withAccounts(t)
	c := s.Cluster
	awaitAccounts := func(want string) {
		c.Eventually("the accounts are sound", func() error {
			if got := s.Send("london-1", "GET /file/srv/accounts", ""); !strings.HasPrefix(got.Body, want) {
				return fmt.Errorf("got %s %q", got.Outcome(), got.Body)
			}
			return nil
		})
	}

	rot()
	if out, err := c.Try("verify", s.Name); err == nil || !strings.Contains(string(out), "image was damaged") {
		t.Errorf("verify said %s (%v)", out, err)
	}
	awaitAccounts("alice=100")

	rot()
	s.Send("london-1", "GET /mark/srv/accounts", "") // This append fails, unless it is sent again after the repair.
	awaitAccounts("alice=100")
	c.Eventually("an append to the repaired file", func() error {
		if got := s.Send("london-1", "GET /mark/srv/accounts", ""); got.Outcome() != "200" {
			return fmt.Errorf("got %s", got.Outcome())
		}
		return nil
	})
	if got := s.Expect("200", "london-1", "GET /file/srv/accounts", "").Body; !strings.HasPrefix(got, "alice=100x") {
		t.Errorf("the layer has %q", got)
	}
}

func TestAnAppNeverReadsADamagedFileOfItsImage(t *testing.T) {
	t.Parallel()
	if testkit.KnownBug(t, "the app has read damage") {
		return
	}
	s, rot := withAccounts(t)
	rot()
	if got := s.Send("london-1", "GET /file/srv/accounts", ""); strings.Contains(got.Body, "alice=900") {
		t.Errorf("the app has read damage: %s %q", got.Outcome(), got.Body)
	}
}
