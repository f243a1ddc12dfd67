package reader

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/replica/app"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/test/apps"
	"github.com/driftwell/driftwell/test/images"
)

// The quick ticker runs while the app starts, and the slow one only after the reader has answered for a while.
func TestAReaderNeverShowsItsOwnBackgroundWrites(t *testing.T) {
	for _, means := range apps.TickerMeans {
		for _, period := range []string{"2ms", "300ms"} {
			for _, kind := range []spec.Readers{spec.ReadersLive, spec.ReadersSnapshot} {
				t.Run(means+"/"+period+"/"+string(kind), func(t *testing.T) {
					t.Parallel()
					readTicksUntilThreeReadersAreCaught(newRig(t, imageOf(t, images.Hostile, "mmap"), kind, apps.EnvTicker+"="+means+" "+period))
				})
			}
		}
	}
}

func TestAJobThatRunsAtStartUpIsNotTakenForRecovery(t *testing.T) {
	for _, ticker := range []string{"written 200ms", "written 3s", "written 1h", "linked 1s", "linked 1h", "mapped 1h"} {
		t.Run(ticker, func(t *testing.T) {
			t.Parallel()
			g := newRig(t, imageOf(t, images.Hostile, "mmap"), spec.ReadersSnapshot, apps.EnvTicker+"="+ticker, apps.EnvTickAtStart+"=1")
			readTicksUntilThreeReadersAreCaught(g)
		})
	}
}

// Before its set-up the app discards its mapped file at every start. That excuses nothing, then or later.
func TestAJobThatBeginsAfterSetUpNeverShows(t *testing.T) {
	for ticker, kind := range map[string]spec.Readers{"written 3s": spec.ReadersSnapshot, "mapped 20ms": spec.ReadersLive} {
		t.Run(ticker, func(t *testing.T) {
			t.Parallel()
			g := newRig(t, imageOf(t, images.Hostile, "mmap"), kind,
				apps.EnvTicker+"="+ticker, apps.EnvTickAtStart+"=1", apps.EnvTickWhenSetUp+"=1")
			_, _, _ = g.read("/tick", 0, time.Second)
			g.write("/setup", "")
			readTicksUntilThreeReadersAreCaught(g)
		})
	}
}

func TestAFileThatTheAppDiscardsAsItStartsIsNotExcused(t *testing.T) {
	for _, ticker := range []string{"alternating 1h", "mapped 1h"} {
		for _, kind := range []spec.Readers{spec.ReadersLive, spec.ReadersSnapshot} {
			t.Run(ticker+"/"+string(kind), func(t *testing.T) {
				t.Parallel()
				g := newRig(t, imageOf(t, images.Hostile, "mmap"), kind, apps.EnvTicker+"="+ticker, apps.EnvTickWhenSetUp+"=1")
				g.wantRefusalsUntilCaught("/copy-header?to=100", 0)
				g.wantEvent("reader-", `"ticks`)
				g.wantRefusalsUntilCaught("/copy-header?to=200", g.write("/setup", ""))
			})
		}
	}
}

// wantRefusalsUntilCaught reads until one more container has been stopped for changing its files.
func (g *rig) wantRefusalsUntilCaught(uri string, atLeast id.Version) {
	g.t.Helper()
	caught := func() uint64 { stats := g.Stats(); return stats.Restarts + stats.Demotions }
	before := caught()
	eventually(g.t, "a reader is caught", func() bool {
		g.wantRefusal(uri, atLeast, briefly)
		return caught() > before
	})
}

func readTicksUntilThreeReadersAreCaught(g *rig) {
	eventually(g.t, "three readers are caught", func() bool {
		g.commit(true)
		if shown, _, err := g.read("/tick", 0, briefly); err == nil {
			number, _, _ := strings.Cut(strings.Trim(shown, `"`), " ")
			if saved, err := g.ask(http.MethodGet, "/tick?n="+number, ""); shown != saved {
				g.t.Fatalf("a reader showed the tick %s, and the primary has %s, %v", shown, saved, err)
			}
		}
		stats := g.Stats()
		return stats.Restarts+stats.Demotions >= 3
	})
}

func TestASnapshotThatWritesAsItStartsNeverAnswers(t *testing.T) {
	t.Parallel()
	g := newRig(t, imageOf(t, sqlApp), spec.ReadersSnapshot, "JOURNAL=wal", "START=CREATE TABLE IF NOT EXISTS starts (n); INSERT INTO starts VALUES (1)")
	g.wantRefusalsUntilCaught(count, 0)
	g.wantEvent(EventRestarted, `wrote to "app.db-wal"`)
	g.wantRefusalsUntilCaught(count, 0)
}

func TestSQLiteHasReadersOnlyOnceItsIndexIsDeclared(t *testing.T) {
	bothKinds(t, func(t *testing.T, g *rig) {
		g.declareDisposable()
		eventually(t, "the file is named", func() bool {
			_, _, _ = g.read(count, g.write("/sql", insert), briefly)
			return strings.Contains(g.Stats().Unfit, `"app.db-shm"`)
		})
		g.declareDisposable("app.db-shm")
		g.wantRead(count, g.write("/sql", "DELETE FROM t"), "0")
		if g.Stats().Unfit != "" {
			t.Error("the reader is still called unfit")
		}
	})
}

func TestASpecWithScratchGetsNoLiveReader(t *testing.T) {
	r := New(Config{Launcher: app.Launcher{Spec: spec.Spec{Readers: spec.ReadersLive, Scratch: []string{"cache"}}}})
	defer r.Close()
	if kind := r.Stats().Kind; kind != spec.ReadersSnapshot {
		t.Errorf("its readers are %s", kind)
	}
}

func TestAFileThatIsNotKnownToBeDisposableIsNot(t *testing.T) {
	t.Parallel()
	g := newRig(t, imageOf(t, lmdbApp), spec.ReadersSnapshot)
	g.wantRefusal("/value", 0, briefly)
	g.wantEvent(EventRestarted, `stored through mmap into "lock.mdb"`)
}

// The start changes nothing while the table is empty.
func TestASnapshotStopsAnsweringThoughNoSuccessorCanStart(t *testing.T) {
	t.Parallel()
	const start = "START=CREATE TABLE IF NOT EXISTS t (n); DELETE FROM t WHERE rowid > 0"
	g := newRig(t, imageOf(t, sqlApp), spec.ReadersSnapshot, "JOURNAL=delete", start)
	g.wantRead(count, g.write("/sql", "SELECT 1"), "0")
	g.write("/sql", "INSERT INTO t DEFAULT VALUES")
	eventually(t, "the old state is no longer served", func() bool {
		_, _, err := g.read(count, 0, briefly)
		return err != nil && !g.Stats().Running
	})
}
