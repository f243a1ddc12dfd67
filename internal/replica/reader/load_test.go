package reader

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/testkit"
	"github.com/driftwell/driftwell/test/apps"
	"github.com/driftwell/driftwell/test/images"
)

func query(sql string) string { return "/sql?q=" + url.QueryEscape(sql) }

var newRand = testkit.NewRand

// compareUnderLoad makes writes one by one while clients read uri, and while cuts
// are also taken in mid-write. Every read must be answered, with just what the
// primary said at the version that the answer claims.
func compareUnderLoad(g *rig, uri string, writes int, write func()) {
	var truth sync.Map // by version
	var latest atomic.Uint64
	record := func() {
		want, err := g.ask(http.MethodGet, uri, "")
		check(g.t, err)
		latest.Store(uint64(g.commit(true, func(v id.Version) { truth.Store(v, want) })))
	}
	record()

	var clients sync.WaitGroup
	var done atomic.Bool
	defer clients.Wait()
	defer done.Store(true)
	first := latest.Load()
	for client := range 4 {
		clients.Go(func() {
			for last := false; !last && !g.t.Failed(); {
				last = done.Load()
				atLeast := id.Version(latest.Load())
				if client == 0 && !last {
					atLeast = id.Version(first)
				}
				got, version, err := g.read(uri, atLeast, patience)
				if want, _ := truth.Load(version); err != nil || got != want || version < atLeast {
					g.t.Errorf("asked for version %d: got %q at %d, %v; the primary said %q", atLeast, got, version, err, want)
				}
			}
		})
	}
	eventually(g.t, "a reader runs", func() bool { return g.Stats().Running })
	for i := 0; i < writes && !g.t.Failed(); i++ {
		var midWrite sync.WaitGroup
		midWrite.Go(func() { g.commit(false) })
		write()
		midWrite.Wait()
		record()
	}
}

func randomSQL(r *rand.Rand) string {
	switch n := r.IntN(100); {
	case n < 2:
		return "VACUUM"
	case n < 6:
		return "CREATE INDEX IF NOT EXISTS by_v ON t (v)"
	case n < 9:
		return "DROP INDEX IF EXISTS by_v"
	case n < 12:
		return "PRAGMA wal_checkpoint(TRUNCATE)"
	case n < 16:
		return "PRAGMA wal_checkpoint(RESTART)"
	case n < 24:
		return fmt.Sprintf("DELETE FROM t WHERE k %% 5 = %d", r.IntN(5))
	case n < 50:
		return fmt.Sprintf("UPDATE t SET v = %d WHERE k %% 7 = %d", r.IntN(1000), r.IntN(7))
	}
	return fmt.Sprintf("REPLACE INTO t VALUES (%d, %d, randomblob(%d))", r.IntN(500), r.IntN(1000), r.IntN(20_000))
}

func TestSQLiteUnderLoad(t *testing.T) {
	const summary = "SELECT count(*) || ' ' || total(k * v) || ' ' || total(length(pad)) || ' ' || (SELECT count(*) FROM sqlite_schema) FROM t"
	for name, env := range map[string][]string{
		"wal":       {"JOURNAL=wal", "SETUP=PRAGMA wal_autocheckpoint=50"},
		"mmap":      {"JOURNAL=wal", "SETUP=PRAGMA mmap_size=100000000"},
		"rollback":  {"JOURNAL=delete"},
		"reopening": {"JOURNAL=wal", "REOPEN=1"},
	} {
		for _, kind := range []spec.Readers{spec.ReadersLive, spec.ReadersSnapshot} {
			t.Run(name+"/"+string(kind), func(t *testing.T) {
				t.Parallel()
				r, g := newRand(t), newRig(t, imageOf(t, sqlApp), kind, env...)
				compareUnderLoad(g, query(summary), 400, func() { g.post("/sql", randomSQL(r)) })
				stats := g.Stats()
				t.Logf("%+v", stats)
				if stats.Restarts+stats.Demotions+stats.Failed > 0 || kind == spec.ReadersLive && stats.Advances == 0 {
					t.Error("the reader did not simply follow")
				}
			})
		}
	}
}

// LMDB shares its files between processes, but its writer would not see a live reader's
// transactions. It keeps a write lock for as long as it is open, which gives it away.
func TestLMDBIsReadRightlyWhateverTheSpecSays(t *testing.T) {
	for _, kind := range []spec.Readers{spec.ReadersLive, spec.ReadersSnapshot} {
		t.Run(string(kind), func(t *testing.T) {
			t.Parallel()
			g := newRig(t, imageOf(t, lmdbApp), kind)
			g.declareDisposable("lock.mdb")
			compareUnderLoad(g, "/value", 100, func() { g.post("/value", fmt.Sprint(rand.Uint64())) })
			if kind == spec.ReadersLive {
				g.wantEvent(EventDemoted, "keeps a write lock")
			}
		})
	}
}

func TestOtherStoresUnderLoad(t *testing.T) {
	for _, store := range apps.Kinds {
		kinds := []spec.Readers{spec.ReadersSnapshot}
		if store.LiveReaders {
			kinds = append(kinds, spec.ReadersLive)
		} else if store.Name == "slow" {
			continue // it writes in the background, so its readers never answer
		}
		for _, kind := range kinds {
			t.Run(store.Name+"/"+string(kind), func(t *testing.T) {
				t.Parallel()
				g := newRig(t, imageOf(t, images.Hostile, store.Name), kind)
				compareUnderLoad(g, "/stalls/1", 200, func() { g.post("/stalls/1/bookings", `{"customer": "c"}`) })
				if stats := g.Stats(); stats.Restarts+stats.Demotions+stats.Failed > 0 {
					t.Error("the reader did not simply follow")
				}
			})
		}
	}
}
