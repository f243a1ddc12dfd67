package e2e_test

import (
	"context"
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/devcluster"
	"github.com/driftwell/driftwell/test/rig"
)

// The image needs about 80 s to reach the backup, and moves all the time.
func TestAFirstDeployWaitsForAnImageThatIsOnItsWay(t *testing.T) {
	t.Parallel()
	topology := threeSites()
	topology.LinkMbit = 4
	c := rig.Up(t, topology)
	ballast := make([]byte, 36<<20)
	_, _ = rand.Read(ballast) // never fails
	if _, err := c.Try(deployArgs(c, c.Extended(opsSpec(nil), map[string]string{"ballast": string(ballast)}), "--primary", "london")...); err != nil {
		t.Error(err)
	}
}

// Disks are replaced one at a time, with full redundancy in between.
func TestRollbackOutlivesTheDisksThatTheImageWasSentTo(t *testing.T) {
	t.Parallel()
	c := opsUp(t)
	s := c.Deploy(opsSpec(nil), "--primary", "london")
	c.Deploy(c.Rebuilt(s.Spec, "second"))
	for _, site := range opsEurope {
		c.Must(c.Wipe(t.Context(), site))
		c.Must(c.Start(t.Context(), site))
		opsNote(s, site+"-1", site)
		s.Verify()
	}
	if _, err := c.Try("rollback", s.Name); err != nil {
		t.Error(err)
	}
}

// narrowLinks makes an image take seconds to reach paris or rome.
func narrowLinks(c *rig.Cluster) {
	for _, site := range []string{"paris", "rome"} {
		c.Must(c.Slow(c.T.Context(), "london", site, devcluster.Slowness{Mbit: 10}))
	}
}

func TestRemovingANodeLeavesTheImagesForARollback(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, threeSites())
	s := c.Deploy(tillSpec().With(rig.Spec{"f": 0}), "--primary", "london")
	c.Deploy(c.Rebuilt(s.Spec, "second"))
	narrowLinks(c)
	c.Run("node", "remove", "london-1")
	if _, err := c.Try("rollback", s.Name); err != nil {
		t.Error(err)
	}
}

func TestADrainDoesNotCountOnTheImagesOfAnotherDrainedNode(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, threeSites())
	s := c.Deploy(tillSpec().With(rig.Spec{"f": 0}), "--primary", "london")
	c.Deploy(c.Rebuilt(s.Spec, "second"))
	c.Run("move", s.Name, "--primary", "paris")
	s.AwaitRedundant()
	for _, site := range []string{"london", "paris"} {
		c.Must(c.Slow(t.Context(), site, "rome", devcluster.Slowness{Mbit: 10}))
	}
	c.Run("node", "drain", "london-1")
	c.Run("node", "drain", "paris-1")
	c.Must(c.Kill(t.Context(), "london-1"))
	c.Must(c.Kill(t.Context(), "paris-1"))
	if _, err := c.At("rome-1").Try("rollback", s.Name); err != nil {
		t.Error(err)
	}
}

func TestRemovingANodeWaitsForACopyThatIsFetchingItsImage(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, threeSites())
	s := c.Deploy(tillSpec().With(rig.Spec{"f": 0}), "--primary", "london")
	c.Run("copy", "add", s.Name, "--site", "paris")
	c.Must(c.Isolate(t.Context(), "paris", false))
	c.Deploy(c.Rebuilt(s.Spec, "second"))
	c.Must(c.Heal(t.Context()))
	narrowLinks(c)
	c.Run("node", "remove", "london-1")
	s.Expect("200", "paris-1", "GET /orders", "")
}

// Whether the app starts at its new site or not, the command must say so.
func TestKioskMoveEndsThoughTheAppCannotStart(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, threeSites())
	s := c.Deploy(kioskSpec("kiosk").With(rig.Spec{"limits": rig.Spec{"start_timeout": "5s"}}), "--primary", "london")
	s.Expect("200", "london-1", "POST /sabotage", "")
	ctx, cancel := context.WithTimeout(t.Context(), 60*time.Second)
	defer cancel()
	if out, _ := c.Command(ctx, "move", s.Name, "--primary", "paris").CombinedOutput(); ctx.Err() != nil {
		t.Errorf("move has not ended after 60 s, and has said only:\n%.200s", out)
	} else if !strings.Contains(string(out), "the app does not start there") {
		t.Errorf("move has said:\n%s", out)
	}
}

func TestExecEndsThoughNoPrimaryCanStart(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, threeSites())
	s := c.Deploy(kioskSpec("kiosk").With(rig.Spec{"f": 0}), "--primary", "london")
	c.Must(c.Stop(t.Context(), "london-1"))
	for _, node := range c.Nodes() {
		services, err := filepath.Glob(filepath.Join(node.Dir, "services", "*"))
		c.Must(err)
		for _, service := range services {
			mounts := filepath.Join(node.Dir, "mounts", filepath.Base(service))
			c.Must(errors.Join(os.RemoveAll(mounts), os.MkdirAll(mounts, 0o700), os.WriteFile(filepath.Join(mounts, "primary"), nil, 0o600)))
		}
	}
	c.Must(c.Start(t.Context(), "london-1"))
	s.Await("a leader", func(seen status.Service) bool { return seen.Primary.Node == "london-1" })

	ctx, cancel := context.WithTimeout(t.Context(), 90*time.Second)
	defer cancel()
	if out, err := c.Command(ctx, "exec", s.Name, "--", "/kiosk").CombinedOutput(); err == nil || !strings.Contains(string(out), "the app is not running") {
		t.Errorf("it ended with %v, and said: %s", err, out)
	}
}
