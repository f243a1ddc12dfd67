package container

import (
	"context"
	"errors"
	"testing"

	"github.com/driftwell/driftwell/internal/fair"
)

// Without that, the tenant's next container would have the kernel kill the largest, which is the one that serves.
func TestAWaitingAppGivesUpItsMemoryBeforeOneThatServesMust(t *testing.T) {
	s := newStreet(t, func(rt *Runtime) { rt.Shares.Memory = fair.Share{Each: 200 * mib, All: 1024 * mib} })
	waiting := s.settle(holder("alice", 65))
	check(t, waiting.Park())
	needed, cancel := context.WithCancel(t.Context())
	cancel()
	check(t, waiting.YieldMemory(needed, func() {})) // There is room so far.

	serving := s.settle(holder("alice", 95))
	if err := waiting.YieldMemory(needed, func() {}); !errors.Is(err, errYielded) {
		t.Errorf("the waiting app kept its memory: %v", err)
	}
	s.wentOn(s.settle(holder("alice", 65)), serving)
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
