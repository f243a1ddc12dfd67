package reader

import (
	"net/http"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/state/capture/locks"
	"github.com/driftwell/driftwell/internal/wire"
)

// leaveUnread makes the reader one that nobody reads, and that the passing of time does not move.
func (g *rig) leaveUnread() {
	g.t.Helper()
	eventually(g.t, "the reader has no move to make", func() bool {
		g.mu.Lock()
		defer g.mu.Unlock()
		if g.current.at != g.newest {
			return false
		}
		g.lastRead, g.current.moved = time.Now().Add(-unreadAfter), time.Now().Add(time.Hour)
		return true
	})
}

func (g *rig) awaitRest() {
	g.t.Helper()
	eventually(g.t, "the reader rests", func() bool {
		g.mu.Lock()
		defer g.mu.Unlock()
		return g.current.rests
	})
}

func TestAReaderThatNobodyReadsFallsBehindAndShowsTheNextReadAllThatIsCommitted(t *testing.T) {
	g := startSQL(t, spec.ReadersLive)
	g.wantRead(count, g.commit(true), "0")
	g.leaveUnread()

	version := g.write("/sql", insert)
	g.awaitRest()
	if g.Stats().Version >= version {
		t.Fatal("it has moved with no read")
	}
	g.wantRead(count, 0, "1")
	if stats := g.Stats(); stats.Starts != 1 {
		t.Errorf("%d containers were started", stats.Starts)
	}
}

func TestAReadAfterARestIsAnsweredAsThePrimaryWould(t *testing.T) {
	summary := query("SELECT count(*) || ' ' || total(k * v) || ' ' || total(length(pad)) FROM t")
	for _, journal := range []string{"wal", "delete"} {
		t.Run(journal, func(t *testing.T) {
			t.Parallel()
			r, g := newRand(t), newRig(t, imageOf(t, sqlApp), spec.ReadersLive, "JOURNAL="+journal)
			g.wantRead(count, g.commit(true), "0")
			for range 8 {
				g.leaveUnread()
				for range 1 + r.IntN(20) {
					g.write("/sql", randomSQL(r))
				}
				g.awaitRest()
				want, err := g.ask(http.MethodGet, summary, "")
				check(t, err)
				g.wantRead(summary, 0, want)
			}
			if stats := g.Stats(); stats.Starts != 1 {
				t.Errorf("%d containers were started", stats.Starts)
			}
		})
	}
}

// writeLocksOn returns the history of a write lock on each of so many files, from the inode first on.
func writeLocksOn(t *testing.T, first, files uint64) locks.History {
	var taken []locks.Lock
	for n := range files {
		taken = append(taken, locks.Lock{Inode: first + n, End: locks.EndOfFile, Write: true})
	}
	var w wire.Writer
	locks.WriteList(&w, nil)
	locks.WriteList(&w, taken)
	w.Bool(false)
	wire.Codec{W: &w}.EndTagged()
	report, err := locks.ParseReport(w)
	check(t, err)
	return report.Taken
}

// A history that overflows stands for every lock, and so ends a reader that holds any.
func TestAnUnreadReaderMovesBeforeItsHistoryOfLocksOverflows(t *testing.T) {
	const filesPerCut = 100
	g := startSQL(t, spec.ReadersLive)
	g.wantRead(count, g.commit(true), "0")
	for cut := range uint64(3) {
		g.leaveUnread()
		g.write("/sql", insert)
		g.awaitRest()
		g.post("/sql", insert)
		version := g.commit(true, func(id.Version) {
			g.mu.Lock()
			defer g.mu.Unlock()
			g.unshown.Merge(writeLocksOn(t, 1000+cut*filesPerCut, filesPerCut))
		})
		eventually(t, "the reader moves with no read", func() bool { return g.Stats().Version == version })
	}
	g.wantRead(count, 0, "6")
	if stats := g.Stats(); stats.Starts != 1 || stats.Restarts > 0 {
		t.Errorf("the reader did not simply follow: %+v", stats)
	}
}
