package reader

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/driftwell/driftwell/internal/container/image"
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

// At first the app gives no sign of a job, and under a live reader its mapped file is disposable.
func TestAJobThatBeginsAfterSetUpNeverShows(t *testing.T) {
	for ticker, kind := range map[string]spec.Readers{"written 3s": spec.ReadersSnapshot, "mapped 20ms": spec.ReadersLive} {
		t.Run(ticker, func(t *testing.T) {
			t.Parallel()
			g := newRig(t, imageOf(t, images.Hostile, "mmap"), kind,
				apps.EnvTicker+"="+ticker, apps.EnvTickAtStart+"=1", apps.EnvTickWhenSetUp+"=1")
			g.wantRead("/tick", 0, "\"0 0\"\n")
			if g.Stats().Kind != kind {
				t.Fatal("the reader was demoted before the job began")
			}
			g.write("/setup", "")
			readTicksUntilThreeReadersAreCaught(g)
		})
	}
}

// The snapshot truncates the same file unread before and after the set-up, but only before does the next start do so too.
func TestASnapshotIsNotExcusedByAnExperimentAtAnotherVersion(t *testing.T) {
	t.Parallel()
	g := newRig(t, imageOf(t, images.Hostile, "mmap"), spec.ReadersSnapshot, apps.EnvTicker+"=alternating 1h", apps.EnvTickWhenSetUp+"=1")
	g.wantRead("/copy-header?to=100", 0, "1\n")
	g.write("/setup", "")
	check(t, g.primary.Kill())
	g.startPrimary()
	setUp := g.commit(true)
	g.wantRead("/tick", setUp, "\"0 0\"\n")
	g.wantRefusal("/copy-header?to=200", setUp, patience)
	g.wantEvent(EventRestarted, `stored through mmap into "ticks-a"`)
}

func TestAStartUpThatHasChangedIsNotExcusedByAnEarlierExperiment(t *testing.T) {
	t.Parallel()
	g := newRig(t, imageOf(t, images.Hostile, "mmap"), spec.ReadersSnapshot,
		apps.EnvTicker+"=alternating 1h", apps.EnvTickWhenSetUp+"=1", apps.EnvTickAtStart+"=1")
	g.wantRead("/tick", 0, "\"0 0\"\n")
	g.write("/setup", "")
	check(t, g.primary.Kill())
	g.startPrimary()
	g.wantRefusal("/tick", g.commit(true), patience)
	g.wantEvent(EventRestarted, `stored through mmap into "ticks-a"`)
}

func TestAStoreIntoANewPlaceWaitsForANewExperiment(t *testing.T) {
	t.Parallel()
	g := newRig(t, imageOf(t, images.Hostile, "mmap"), spec.ReadersLive, apps.EnvTicker+"=mapped 1h", apps.EnvTickWhenSetUp+"=1")
	g.wantRead("/copy-header?to=100", 0, "1\n")
	if g.Stats().Demotions > 0 {
		t.Fatal("the reader was demoted while the file was disposable")
	}
	g.wantRefusal("/copy-header?to=200", g.write("/setup", ""), patience)
	g.wantEvent(EventDemoted, `stored through mmap into "ticks"`)
}

// In two starts on one mount, an app that alternates between two files always truncates the same one first.
func TestAStartThatWasRepeatedShowsNoFileToBeDisposable(t *testing.T) {
	t.Parallel()
	img := imageOf(t, images.Hostile, "mmap")
	g := newRig(t, img, spec.ReadersSnapshot, apps.EnvTicker+"=alternating 1h", apps.EnvExitsOnceIf+"=/turned-away")
	check(t, g.primary.Kill()) // the second of the two files is made at the next start
	g.startPrimary()
	g.addIdleSidecar()
	g.wantRead("/tick", 0, "\"0 0\"\n")
	check(t, os.WriteFile(filepath.Join(img.Root, "turned-away"), nil, 0o644))
	g.wantRefusal("/copy-header?to=100", 0, patience)
	g.wantEvent(EventRestarted, "stored through mmap into")
}

// addIdleSidecar gives the readers a sidecar, so that an app which exits as it starts is started again.
func (g *rig) addIdleSidecar() {
	launcher := g.cfg.Launcher
	launcher.Image.Sidecars = map[string]*image.Image{"idle": imageOf(g.t, images.Hostile, apps.NeverListens)}
	launcher.Spec.Sidecars = []spec.Sidecar{{Name: "idle"}}
	g.Switch(launcher)
	g.commit(true)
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

// If no two starts write the same, the reader has a twin.
func TestASnapshotMayRecoverUntilItWritesThereAgain(t *testing.T) {
	t.Parallel()
	for _, written := range []string{"1", "random()"} {
		t.Run(written, func(t *testing.T) {
			g := startSQL(t, spec.ReadersSnapshot, "START=CREATE TABLE IF NOT EXISTS starts (n); INSERT INTO starts VALUES ("+written+")")
			g.wantRead(count, g.write("/sql", insert), "1")
			if _, _, err := g.read(query("SELECT random()"), 0, patience); err != nil {
				t.Errorf("an answer that differs every time was held against the reader: %v", err)
			}
			g.wantRefusal(sneakyWrite, 0, patience)
			eventually(t, "the next reader is turned down as it starts", func() bool {
				g.wantRefusal(count, 0, briefly)
				return g.Stats().Restarts >= 2
			})
		})
	}
}

// LMDB does not truncate its lock file, so nothing shows that it holds no data.
func TestAFileThatIsNotKnownToBeDisposableIsNot(t *testing.T) {
	t.Parallel()
	g := newRig(t, imageOf(t, lmdbApp), spec.ReadersSnapshot)
	g.wantRefusal("/value", 0, briefly)
	g.wantEvent(EventRestarted, `stored through mmap into "lock.mdb"`)
}
