package reader

import (
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/spec"
)

func TestAReaderThatNobodyReadsFallsBehindAndShowsTheNextReadAllThatIsCommitted(t *testing.T) {
	g := startSQL(t, spec.ReadersLive)
	g.wantRead(count, g.commit(true), "0")
	g.mu.Lock()
	g.lastRead = time.Now().Add(-unreadAfter)
	g.current.moved = time.Now().Add(time.Hour) // So only a read can move it.
	g.mu.Unlock()

	version := g.write("/sql", insert)
	eventually(t, "the reader rests", func() bool {
		g.mu.Lock()
		defer g.mu.Unlock()
		return g.current.rests
	})
	if g.Stats().Version >= version {
		t.Fatal("it has moved with no read")
	}
	g.wantRead(count, 0, "1")
	if stats := g.Stats(); stats.Starts != 1 {
		t.Errorf("%d containers were started", stats.Starts)
	}
}
