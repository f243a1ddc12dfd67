package e2e_test

import (
	"testing"
	"time"

	"github.com/driftwell/driftwell/test/apps"
	"github.com/driftwell/driftwell/test/check"
	"github.com/driftwell/driftwell/test/load"
	"github.com/driftwell/driftwell/test/rig"
)

func TestAnAppThatOpensSQLiteInWALModeForEachRequestHasReaders(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, rig.Sites(40*time.Millisecond, "london", "newyork", "tokyo"))
	spec := rig.Hostile("journal").WithEnv(apps.EnvReopens, "yes").WithEnv(apps.EnvJournalMode, "WAL")
	service := deployEverywhere(c, spec.With(rig.Spec{"readers": "live", "consistency": "session"}))
	run := service.Load(load.Config{Rate: 200})
	run.Writes(400)
	run.Check(check.Options{})
	if reads := readsAtCopies(c, run); reads < 100 {
		t.Errorf("copies answered only %d reads", reads)
	}
}
