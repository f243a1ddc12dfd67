package reader

import (
	"testing"

	"github.com/driftwell/driftwell/internal/spec"
)

func (g *rig) containers() (alive, created int) {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.alive, g.created
}

func TestASpareTakesOverAtANewPrimaryAndShowsAllThatCameBefore(t *testing.T) {
	g := startSQL(t, spec.ReadersLive)
	g.wantRead(count, g.write("/sql", insert), "1")
	g.ExpectNewPrimary()
	g.ExpectNewPrimary()
	if _, created := g.containers(); created != 2 || g.Stats().Starts != 1 {
		t.Fatalf("%d containers have been created, want one that runs and one that waits", created)
	}
	g.wantRead(count, g.write("/sql", insert), "2")
	check(t, g.primary.Kill())
	g.startPrimary()
	latest := g.write("/sql", insert)
	eventually(t, "the successor runs, though no read has asked for it", func() bool { return g.Stats().Version == latest })
	g.wantRead(count, latest, "3")
	g.wantRead(count, g.write("/sql", insert), "4")
	if stats := g.Stats(); stats.Starts != 2 || stats.Demotions+stats.Failed > 0 {
		t.Error("the successor does not advance")
	}
}

func TestASpareThatIsNotNeededIsRemoved(t *testing.T) {
	g := startSQL(t, spec.ReadersLive)
	g.ExpectNewPrimary()
	eventually(t, "one container is left", func() bool { alive, created := g.containers(); return alive == 1 && created == 2 })
	g.wantRead(count, g.write("/sql", insert), "1")
	if stats := g.Stats(); stats.Starts != 1 || stats.Failed > 0 {
		t.Error("the spare has disturbed the running reader")
	}
}

func TestAPreparedReaderAnswersTheFirstReadAtOnce(t *testing.T) {
	t.Parallel()
	g := newRig(t, imageOf(t, sqlApp), spec.ReadersLive, "JOURNAL=wal")
	check(t, g.Prepare(t.Context()))
	if got, _, err := g.read(count, 0, 0); err != nil || got != "0" {
		t.Fatalf("got %q, %v", got, err)
	}
}
