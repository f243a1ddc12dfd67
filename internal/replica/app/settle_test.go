package app

import (
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/container"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/testkit"
)

func TestNewSidecarsAreOnProbationAndNoFailoverWaitsForThat(t *testing.T) {
	s := spec.Default()
	s.Sidecars = []spec.Sidecar{{Name: "worker", Run: spec.RunAlways}}
	if got := (&App{spec: s, untried: true, rehearses: true, replaces: true}).proof(0); got < earlyExit {
		t.Errorf("a sidecar that crashes after %v would be deployed", got)
	}
	if got := (&App{spec: s}).proof(0); got != 0 {
		t.Errorf("a failover waits for %v", got)
	}
}

func TestAnAppServesBetweenTheCrashesOfASidecarThatNeverSettles(t *testing.T) {
	var exits EarlyExits
	crashTwice := func() time.Duration {
		for range minEarlyExits {
			exits.note(&container.ExitError{Sidecar: "worker", Code: 1}, 15*time.Second, 30*time.Second)
		}
		return exits.settleTime()
	}
	exits.noteFailedStart()
	if crashTwice() <= 15*time.Second {
		t.Error("no start waits for the sidecar to settle")
	}
	exits.noteFailedStart()
	if crashTwice() != 0 {
		t.Error("starts go on waiting for longer than the sidecar ever lasts")
	}
}

func TestASidecarThatFirstCrashesAfterAMinuteIsNotDeployed(t *testing.T) {
	if testkit.KnownBug(t, "it is deployed after") {
		return
	}
	a := &App{spec: spec.Default(), untried: true, rehearses: true, replaces: true}
	a.spec.Sidecars = []spec.Sidecar{{Name: "worker", Run: spec.RunAlways}}
	if watched := a.proof(0); watched < time.Minute {
		t.Errorf("it is deployed after %v", watched)
	}
}
