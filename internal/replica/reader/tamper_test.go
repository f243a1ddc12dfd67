package reader

import (
	"net/http"
	"strings"
	"testing"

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
	for _, ticker := range []string{"written 200ms", "written 3s", "linked 1s", "mapped 1h"} {
		t.Run(ticker, func(t *testing.T) {
			t.Parallel()
			g := newRig(t, imageOf(t, images.Hostile, "mmap"), spec.ReadersSnapshot, apps.EnvTicker+"="+ticker, apps.EnvTickAtStart+"=1")
			readTicksUntilThreeReadersAreCaught(g)
		})
	}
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

func TestASnapshotMayRecoverUntilItWritesThereAgain(t *testing.T) {
	g := startSQL(t, spec.ReadersSnapshot, "START=CREATE TABLE IF NOT EXISTS starts (n); INSERT INTO starts VALUES (1)")
	g.wantRead(count, g.write("/sql", insert), "1")
	g.wantRefusal(sneakyWrite, 0, patience)
	eventually(t, "the next reader is turned down as it starts", func() bool {
		g.wantRefusal(count, 0, briefly)
		return g.Stats().Restarts >= 2
	})
}

// LMDB does not truncate its lock file, so nothing shows that it holds no data.
func TestAFileThatIsNotKnownToBeDisposableIsNot(t *testing.T) {
	t.Parallel()
	g := newRig(t, imageOf(t, lmdbApp), spec.ReadersSnapshot)
	g.wantRefusal("/value", 0, briefly)
	g.wantEvent(EventRestarted, `stored through mmap into "lock.mdb"`)
}
