package e2e_test

import (
	"bufio"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/devcluster"
	"github.com/driftwell/driftwell/internal/testkit"
	"github.com/driftwell/driftwell/test/rig"
)

// The nearest site has room for the state, and none for the image. Oslo has room for both.
func TestARepairPassesOverANodeThatCannotStoreTheImage(t *testing.T) {
	t.Parallel()
	for name, freeMiB := range map[string]int64{"control": 1000, "the witness has no room for the image": 400} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := opsUp(t, "oslo")
			ballast := make([]byte, 30<<20)
			_, _ = rand.Read(ballast) // never fails
			s := c.Deploy(c.Extended(opsSpec(rig.Spec{"sleep": "never"}), map[string]string{"ballast": string(ballast)}), "--primary", "london")
			_, backup, witness := opsRoles(s)
			c.Must(c.FillDisk(t.Context(), witness, freeMiB<<20))
			c.Must(c.Wipe(t.Context(), backup))
			c.Run("node", "revoke", backup, "--yes") // which spares the minute that a repair waits
			var reported status.Service
			if !opsWithin(100*time.Second, func() bool { return c.TryJSON(&reported, "status", s.Name) == nil && reported.Redundant }) {
				t.Errorf("the service still has one copy after 100 s:\n%s", c.Run("status", s.Name))
			}
		})
	}
}

// The backup's disk has room for writes, and none for the new image. The primary and the witness are enough for the deploy.
func TestAServiceThatIsCalledRedundantCanFailOver(t *testing.T) {
	t.Parallel()
	for name, freeMiB := range map[string]int64{"control": 1000, "the backup has no room for the image": 400} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := opsUp(t)
			s := c.Deploy(opsSpec(nil), "--primary", "london")
			primary, backup, witness := opsRoles(s)
			c.Must(c.FillDisk(t.Context(), backup, freeMiB<<20))
			ballast := make([]byte, 30<<20)
			_, _ = rand.Read(ballast) // never fails
			if _, err := c.Try(deployArgs(c, c.Extended(s.Spec, map[string]string{"ballast": string(ballast)}))...); err != nil {
				return // a refusal is safe
			}
			opsNote(s, witness, "before")
			reported := s.AwaitRedundant()
			c.Must(c.PowerOff(t.Context(), primary))
			began := time.Now()
			back := opsWithin(100*time.Second, func() bool { return s.Send(witness, "GET /notes", "").Status == 200 })
			if took := time.Since(began); took > 20*time.Second {
				t.Errorf("with redundant = %v and the warnings %q, the loss of one node stopped the service for %v (back: %v)\n%s",
					reported.Redundant, reported.Warnings, took.Round(time.Second), back, c.Run("status", s.Name))
			}
		})
	}
}

// A machine is moved, or its --site is corrected, or its name is invited again at another site.
func TestAGroupNoticesThatTwoOfItsVotersShareASite(t *testing.T) {
	t.Parallel()
	c := opsUp(t, "oslo")
	s := c.Deploy(opsSpec(nil), "--primary", "london")
	_, backup, _ := opsRoles(s)
	atLondon := func() bool {
		var nodes []struct{ Name, Site string }
		c.Must(c.TryJSON(&nodes, "nodes"))
		return slices.Contains(nodes, struct{ Name, Site string }{backup, "london"})
	}
	london := devcluster.Extra{Flags: []string{"--site", "london"}}
	for _, takeDown := range []func(context.Context, string) error{c.Stop, c.Wipe} {
		c.Must(takeDown(t.Context(), backup))
		_ = c.StartWith(t.Context(), backup, london) // it may end before it counts as started
		c.Eventually("the node's end", func() error {
			if atLondon() {
				t.Fatalf("%s has taken its vote to the primary's site", backup)
			} else if testkit.Must(c.Status(t.Context())).Node(backup).Up {
				return errors.New("it runs on")
			}
			return nil
		})
	}

	c.Must(c.Start(t.Context(), backup))
	s.AwaitRedundant()
	c.Run("node", "drain", backup)
	c.Must(c.Stop(t.Context(), backup))
	c.Eventually("the drained node to be at london", func() error {
		if atLondon() {
			return nil
		} else if !testkit.Must(c.Status(t.Context())).Node(backup).Up { // The catalog may hear a little later that it has left its group.
			_ = c.StartWith(t.Context(), backup, london)
		}
		return errors.New("it is not")
	})
}

// The disk gains room for one more file at a time, so each step of the start fails in turn.
func TestANodeWhoseNewDiskIsFullWaitsForRoom(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, rig.Sites(time.Millisecond, "london"))
	line := testkit.Must(os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", c.Nodes()[0].Pid)))
	c.Must(c.Kill(t.Context(), "london-1"))
	dir, files := t.TempDir(), 1
	testkit.Check(t, unix.Mount("tmpfs", dir, "tmpfs", 0, "nr_inodes=1"))
	t.Cleanup(func() { testkit.Check(t, unix.Unmount(dir, unix.MNT_DETACH)) })
	args := append(strings.Split(strings.TrimSuffix(string(line), "\x00"), "\x00")[1:], "--dir", dir, "--gateway", "127.0.0.1:0", "--admin", "127.0.0.1:0")
	node := exec.Command(testkit.Must(rig.Binary()), args...)
	log := bufio.NewScanner(testkit.Must(node.StderrPipe()))
	testkit.Check(t, node.Start())
	defer time.AfterFunc(3*time.Minute, func() { _ = node.Process.Kill() }).Stop()
	defer func() {
		_ = node.Process.Signal(os.Interrupt)
		for log.Scan() {
		}
		_ = node.Wait()
	}()
	for log.Scan() {
		t.Log(log.Text())
		if strings.Contains(log.Text(), "node-started") {
			return
		} else if strings.Contains(log.Text(), "waits for room") {
			files++
			testkit.Check(t, unix.Mount("", dir, "", unix.MS_REMOUNT, fmt.Sprint("nr_inodes=", files)))
		}
	}
	t.Errorf("the node has ended, with room for %d files", files)
}
