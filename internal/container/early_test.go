package container

import (
	"context"
	"errors"
	"testing"

	"github.com/driftwell/driftwell/internal/fair"
)

// Without that, the tenant's next container would have the kernel kill the largest, which is the one that serves.
func TestAWaitingAppGivesUpItsMemoryBeforeOneThatServesMust(t *testing.T) {
	s := newStreet(t, func(rt *Runtime) { rt.Shares.Memory = fair.Share{Each: 400 * mib, All: 2048 * mib} })
	hold := func(mebibytes int) *Container { // far more than the runtime's own processes take under the race detector
		config := holder("alice", mebibytes)
		config.Resources.MemoryBytes = 256 * mib
		return s.settle(config)
	}
	waiting := hold(130)
	check(t, waiting.Park())
	needed, cancel := context.WithCancel(t.Context())
	cancel()
	check(t, waiting.YieldMemory(needed, func() {})) // There is room so far.

	serving := hold(190)
	if err := waiting.YieldMemory(needed, func() {}); !errors.Is(err, errYielded) {
		t.Errorf("the waiting app kept its memory: %v", err)
	}
	s.wentOn(hold(130), serving)
}

func TestAWaitingAppGivesUpItsMemoryToOtherOwners(t *testing.T) {
	for tenant, change := range map[string]func(*Runtime){
		"alice": func(rt *Runtime) { rt.Shares.Memory = fair.Share{Each: 128 * mib, All: 160 * mib} },
		"":      func(rt *Runtime) { rt.tenants.spare = func() int64 { return 32 * mib } },
	} {
		s := newStreet(t, change)
		serving, waiting := s.settle(holder("bob", 85)), s.settle(holder(tenant, 40))
		needed, cancel := context.WithCancel(t.Context())
		cancel()
		if err := waiting.YieldMemory(needed, func() {}); !errors.Is(err, errYielded) || waiting.Err() == nil {
			t.Errorf("the waiting app of tenant %q kept its memory: %v", tenant, err)
		}
		s.wentOn(serving)
	}
}
