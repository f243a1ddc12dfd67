package inprocess

import (
	"archive/tar"
	"context"
	"io"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/mover"
	"github.com/driftwell/driftwell/internal/control/operator"
	"github.com/driftwell/driftwell/internal/testkit"
)

// expectKept checks that a machine has said that a save is in doubt, and has all of one of its files in an archive.
func (c *polled) expectKept(m *machine, archive, name string, bytes int64) {
	c.t.Helper()
	if c.count("save-in-doubt") == 0 {
		c.t.Error("no event says that a save may be lost")
	}
	record, _ := c.registry.Service(serviceName)
	file := testkit.Must(m.disk.Open(filepath.Join(m.host.Files(record.ID).Dir, archive)))
	defer func() { _ = file.Close() }()
	for files := tar.NewReader(io.NewSectionReader(file, 0, testkit.Must(file.Size()))); ; {
		if testkit.Must(files.Next()).Name != name {
			continue
		}
		if got := testkit.Must(io.Copy(io.Discard, files)); got != bytes {
			c.t.Errorf("%s has %d bytes of %s, want %d", archive, got, name, bytes)
		}
		return
	}
}

func TestALeaderThatIsDeposedKeepsAWholeSave(t *testing.T) {
	const saveKiB = 20 << 10
	for name, after := range map[string]time.Duration{
		"before any of it": 2500 * time.Millisecond, "amid its entries": 20 * time.Second,
	} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T) {
				c := newBacklogged(t, "never", "stop_grace: 2s\n", 512, saveKiB)
				c.beginDeploy()
				time.Sleep(after)
				c.isolate(c.primary, true)
				time.Sleep(time.Minute)
				c.isolate(c.primary, false)
				time.Sleep(time.Minute)
				c.expectKept(c.primary, "uncommitted-save.tar", "dump", saveKiB<<10)
			})
		})
	}
}

func TestALeaderThatIsDeposedKeepsWhatACutStartHasConsumed(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := newStarting(t, 50*time.Second, true)
		c.isolate(c.primary, true)
		time.Sleep(20 * time.Second)
		c.isolate(c.primary, false)
		time.Sleep(20 * time.Second)
		c.expectKept(c.primary, "before-start.tar", "save", 1)
	})
}

func TestASaveOutlivesAFailoverInAStartThatHasCalledOut(t *testing.T) {
	if testkit.KnownBug(t, "a start found no save") {
		return
	}
	inBubble(t, func(t *testing.T) {
		c := newStarting(t, 50*time.Second, true)
		c.powerOff(c.primary)
		c.awaitWrite()
		if c.backup.platform.lostSaves.Load() > 0 {
			t.Error("a start found no save")
		}
	})
}

func TestOnlyAForcedMoveStopsAnOverdueStartThatHasCalledOut(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := newEndlessFor(t, 30*time.Second)
		request := mover.Request{Verb: mover.MovePrimary, Site: c.backup.Site}
		move := func() error {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			return c.backup.operator.Change(ctx, serviceName, request, func(operator.Progress) {})
		}
		if err := move(); err == nil || !strings.Contains(err.Error(), "only in memory") {
			t.Errorf("the move gave %v", err)
		}
		if c.primary.platform.cutShort.Load() > 0 {
			t.Error("the start was cut short")
		}
		request.Force = true
		testkit.Check(t, move())
		c.awaitWrite()
	})
}

func TestADrainWaitsQuietlyForAnOverdueStartThatHasCalledOut(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := newEndlessFor(t, 2*time.Minute)
		before := c.count("handover-started")
		c.registry.editNode(slices.Index(c.machines, c.primary), func(n *catalog.Node) { n.Draining = true })
		time.Sleep(time.Minute)
		if n := c.count("handover-started") - before; n > 0 || c.primary.platform.cutShort.Load() > 0 {
			t.Errorf("%d handovers have begun, and %d starts were cut short", n, c.primary.platform.cutShort.Load())
		}
	})
}

func TestAnAppGetsItsGraceWhenItsImageIsRepaired(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := newPolled(t, "stop_grace: 5s\nreaders: none\n")
		c.spec.Env = map[string]string{startEnv: "1s", consumeEnv: "y"}
		c.deploy("saving")
		on := c.primary.platform
		graces := on.graces.Load()
		on.mu.Lock()
		damaged := on.lastPrimary
		on.mu.Unlock()
		close(damaged.imageRepaired)
		time.Sleep(time.Minute)
		c.awaitWrite()
		if damaged.Err() == nil || on.graces.Load() != graces+1 || on.lostSaves.Load() > 0 {
			t.Errorf("it has ended with %v, after %d graces", damaged.Err(), on.graces.Load()-graces)
		}
	})
}
