package replica

import (
	"context"
	"runtime"
	"testing"

	"github.com/driftwell/driftwell/internal/spec"
)

// A tenure whose primaries keep failing hands over before it starts another.
func TestADeployThatWaitsForAPrimaryHoldsUpNoHandover(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	m := &member{}
	m.published.Store(new(spec.Default()))
	tenure := &tenure{member: m, ctx: ctx}
	stopped := make(chan error)
	go func() { stopped <- newReleaser(tenure).stopPrimary(ctx, &probation{}) }()
	for !m.wakefulness.Awake() { // waiting for a primary wakes the member
		runtime.Gosched()
	}
	if !tenure.handingOver.TryLock() {
		t.Error("no handover can begin")
	}
	cancel()
	if <-stopped == nil {
		t.Error("it stopped a primary that there never was")
	}
}
