package window

// These are runs of the other tests' models that miss.

import (
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/testkit"
)

func TestASlowAppsOverloadCostsLittleThoughItsClientsLeave(t *testing.T) {
	if !testkit.KnownBug(t, `at 1.5×, [78].% is useful`) {
		overloadTwice(t, newStartedModel(services["a slow lock"], 12, true))
	}
}

func TestASlowAppThatWakesIntoAnOverloadDoesUsefulWork(t *testing.T) {
	if !testkit.KnownBug(t, "is useful after") {
		wakeIntoOverload(t, services["a slow lock"], 0, time.Second, 16*time.Second)
	}
}

func TestAWakeIntoThreeTimesTheCapacityDoesNotCollapse(t *testing.T) {
	if !testkit.KnownBug(t, "is useful after") {
		wakeIntoOverload(t, services["short of CPU"], 0, time.Second, 6*time.Second)
	}
}

func TestAFloodOfImpatientRequestsGetsNoOtherRefused(t *testing.T) {
	if !testkit.KnownBug(t, "refusals were others'") {
		flood(t, newStartedModel(services["far away"], 4, true))
		flood(t, newStartedModel(services["a slow lock"], 5, true))
	}
}

func TestNoImpatientClientIsRefusedLongAfterAnOverload(t *testing.T) {
	if !testkit.KnownBug(t, "over 5 s after the overload") {
		overloadAmidStalls(t, newStartedModel(services["far away"], 5, true))
		overloadAmidStalls(t, newStartedModel(services["a slow lock"], 7, true))
	}
}

func TestTheFailoverOfAnAppThatCallsOutIsOverInFiveSeconds(t *testing.T) {
	if !testkit.KnownBug(t, "waits are normal after 6s") {
		failOverAtFourFifths(t, newStartedModel(services["calls out"], 9, false))
	}
}

// An answer that takes the app a whole second passes for a long poll, so a shorter lag is the harder case.
func TestALagOfJustUnderASecondGetsNobodyRefused(t *testing.T) {
	if !testkit.KnownBug(t, "are refused") {
		lagBy(t, 900*ms, 3)
	}
}
