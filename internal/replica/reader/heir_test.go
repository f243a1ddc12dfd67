package reader

import (
	"os"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/spec"
)

func (g *rig) running() *instance {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.current
}

// makeSpare has the Reader expect a new primary, for an app that takes so long to start. The spare does not lapse.
func (g *rig) makeSpare(start time.Duration) {
	eventually(g.t, "there is a spare", func() bool {
		g.mu.Lock()
		g.current.startedIn, g.lastRead = start, time.Now()
		g.mu.Unlock()
		g.ExpectNewPrimary()
		g.mu.Lock()
		defer g.mu.Unlock()
		if g.spare != nil {
			g.spare.born = time.Now().Add(time.Hour)
		}
		return g.spare != nil
	})
}

func TestAQuickAppKeepsItsMountThroughChangesOfPrimary(t *testing.T) {
	g := startSQL(t, spec.ReadersLive)
	rows := 0
	addRow := func() {
		rows++
		g.wantRead(count, g.write("/sql", insert), strconv.Itoa(rows))
	}
	addRow()
	for _, orderly := range []bool{true, false, true} { // An orderly stop removes the log and its index.
		elder := g.running()
		g.makeSpare(0)
		addRow()
		if orderly {
			g.post("/sql", "PRAGMA wal_checkpoint(TRUNCATE)")
		}
		check(t, g.primary.Kill())
		if orderly {
			check(t, os.Remove(filepath.Join(g.mount.Dir(), "app.db-wal")))
			check(t, os.Remove(filepath.Join(g.mount.Dir(), "app.db-shm")))
		}
		g.startPrimary()
		addRow()
		if heir := g.running(); heir == elder || heir.mount != elder.mount || elder.app.Err() == nil {
			t.Fatal("want a new app alone on the old mount")
		}
		addRow()
	}
	g.wantEvent(EventRestarted, "the primary has removed that file")
	if stats := g.Stats(); stats.Starts != 4 || stats.Demotions+stats.Failed > 0 {
		t.Error("want one start for each primary")
	}
}

func TestASlowAppAnswersUntilItsSuccessorIsReady(t *testing.T) {
	g := startSQL(t, spec.ReadersLive)
	old := g.write("/sql", insert)
	g.wantRead(count, old, "1")
	elder := g.running()
	g.makeSpare(quickStart)
	check(t, g.primary.Kill())
	g.startPrimary()
	latest := g.write("/sql", insert)
	eventually(t, "the reader has been replaced", func() bool {
		_, version, err := g.read(count, old, patience)
		check(t, err)
		return version == latest
	})
	if g.running().mount == elder.mount {
		t.Error("the old reader had to give up its mount")
	}
}

func TestNoAppInheritsTheMountOfAReaderThatWrote(t *testing.T) {
	g := startSQL(t, spec.ReadersLive)
	g.wantRead(count, g.write("/sql", insert), "1")
	elder := g.running()
	g.makeSpare(0)
	g.wantRefusal(sneakyWrite, 0, patience)
	g.wantRead(count, g.write("/sql", insert), "2")
	if g.running().mount == elder.mount {
		t.Error("the mount is still in use")
	}
	eventually(t, "the old mount is closed", func() bool { return elder.mount.Err() != nil })
}
