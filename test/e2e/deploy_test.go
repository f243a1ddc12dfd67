package e2e_test

import (
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/test/check"
	"github.com/driftwell/driftwell/test/images"
	"github.com/driftwell/driftwell/test/load"
	"github.com/driftwell/driftwell/test/rig"
)

// awaitNoTrace waits until no node has a container, or a file of any service or image.
func awaitNoTrace(c *rig.Cluster) {
	c.T.Helper()
	c.Eventually("every trace to go", func() error {
		for _, node := range c.Nodes() {
			if len(node.ContainerPids) > 0 {
				return fmt.Errorf("%s still runs a container", node.Name)
			}
			if err := filepath.WalkDir(node.Dir, func(path string, _ fs.DirEntry, _ error) error {
				if name := filepath.Base(path); strings.Contains(name, "@") || name == images.Hostile.Name || name == images.Quaystall.Name {
					return fmt.Errorf("%s is still there", path)
				}
				return nil
			}); err != nil {
				return err
			}
		}
		return nil
	})
}

func TestAFailedDeploySaysWhyAndLeavesNothing(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, rig.Sites(4*time.Millisecond, "london", "paris", "rome"))
	notAnImage := filepath.Join(t.TempDir(), "image.tar")
	c.Must(os.WriteFile(notAnImage, []byte("not an image"), 0o600))
	impatient := rig.Spec{"name": "shop", "limits": rig.Spec{"start_timeout": "2s"}}

	for _, tc := range []struct {
		spec rig.Spec
		says []string
	}{
		{rig.Quaystall().With(rig.Spec{"port": 0, "consistency": "strong", "stat": "/x"}), []string{"yaml:1:", "port", "strong", "stat"}},
		{rig.Quaystall().With(rig.Spec{"image": notAnImage}), []string{"image"}},
		{rig.Quaystall().With(rig.Spec{"command": []string{"/absent"}}), []string{"/absent"}},
		{rig.Quaystall().With(rig.Spec{"f": 2}), []string{"5 sites"}},
		{rig.Hostile("crashes-at-start").With(impatient), []string{"ended before it was healthy", "crashing at start"}},
		{rig.Hostile("never-listens").With(impatient), []string{"not healthy within 2s", "never listening"}},
		{rig.Hostile("never-healthy").With(impatient), []string{"not healthy within 2s", "/healthz"}},
	} {
		_, err := c.Try("deploy", c.WriteSpec(tc.spec))
		for _, text := range tc.says {
			if err == nil || !strings.Contains(err.Error(), text) {
				t.Errorf("deploying %v: got %v, want an error that says %q", tc.spec, err, text)
			}
		}
		var services []any
		c.Must(c.TryJSON(&services, "list"))
		if len(services) > 0 {
			t.Fatalf("a failed deploy left %v", services)
		}
		awaitNoTrace(c)
	}
	c.Deploy(rig.Hostile("journal").With(rig.Spec{"name": "shop"})).Expect("201", "rome-1", "POST /stalls/1/bookings", aBooking)
}

func TestStateGoesInAndComesOut(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, rig.Sites(4*time.Millisecond, "london", "paris", "rome"))
	program, err := images.Quaystall.Binary(t.Context())
	c.Must(err)
	seed := t.TempDir()
	c.Must(exec.Command(program, "seed", "--data", seed, "--size", "32MiB").Run())
	c.Must(os.Symlink("elsewhere", filepath.Join(seed, "link")))
	c.Must(os.MkdirAll(filepath.Join(seed, "cache", "stale"), 0o755))

	spec := rig.Quaystall().With(rig.Spec{"scratch": []string{"cache"}})
	s := c.Deploy(spec, "--import", seed, "--primary", "paris")
	if primary := s.Primary(); primary != "paris-1" {
		t.Errorf("the primary is %s", primary)
	}
	seeded := countBookings(s, "rome-1", 1)
	token := s.Expect("201", "rome-1", "POST /stalls/1/bookings", aBooking, "Idempotency-Key", "k").Header.Get("Driftwell-Session")
	if logs := c.Run("logs", s.Name); len(logs) == 0 {
		t.Error("the app's output is missing")
	}

	// An export is consistent while writes go on, and has all that was acknowledged before it.
	clients := s.Load(load.Config{Rate: 300})
	clients.Writes(50)
	before := countBookings(s, "rome-1", 1)
	exported := filepath.Join(t.TempDir(), "export")
	c.Run("export", s.Name, exported)
	clients.Writes(100)
	clients.Check(check.Options{})
	if target, _ := os.Readlink(filepath.Join(exported, "link")); target != "elsewhere" {
		t.Errorf("the link points to %q", target)
	}
	if _, err := os.Stat(filepath.Join(exported, "cache", "stale")); err == nil {
		t.Error("a scratch directory was replicated")
	}

	c.Run("delete", s.Name, "--yes")
	s.Expect("404 unknown-service", "london-1", "GET /stalls/1", "")
	awaitNoTrace(c)

	// The name's next life has the exported bookings, and none of the old keys or sessions.
	s = c.Deploy(spec, "--import", exported)
	after := countBookings(s, "rome-1", 1)
	if before <= seeded || after < before {
		t.Errorf("%d bookings were seeded, %d acknowledged and %d exported", seeded, before, after)
	}
	again := s.Expect("201", "rome-1", "POST /stalls/1/bookings", aBooking, "Idempotency-Key", "k", "Driftwell-Session", token)
	if again.Header.Get("Idempotent-Replayed") != "" {
		t.Error("a deleted service's answer was replayed")
	}
	s.Verify()
}

func TestEachFHasItsVotersAtDifferentSites(t *testing.T) {
	t.Parallel()
	topology := rig.Sites(4*time.Millisecond, "a", "b", "c", "d", "e")
	topology.Sites[0].Nodes = 2
	c := rig.Up(t, topology)
	for f := range 3 {
		s := c.Deploy(rig.Hostile("renames").With(rig.Spec{"name": fmt.Sprint("f", f), "f": f}), "--primary", "a")
		var reported status.Service
		c.Must(c.TryJSON(&reported, "status", s.Name))
		sites, copies := map[string]bool{}, 0
		for _, m := range reported.Members {
			if m.Voter {
				sites[string(m.Site)] = true
			}
			if m.Role == status.RolePrimary || m.Role == status.RoleBackup {
				copies++
			}
		}
		if len(sites) != 2*f+1 || copies != f+1 {
			t.Errorf("deploy with f=%d returned with the members %+v", f, reported.Members)
		}
		for _, node := range c.Nodes() {
			s.Expect("201", node.Name, "POST /stalls/1/bookings", aBooking)
		}
		s.Verify()
	}
}
