package container

import (
	"context"
	"errors"
	"testing"

	"github.com/driftwell/driftwell/internal/fair"
)

// largeHolder can take far more than its copier does, which is some 16 MiB under the race detector.
func largeHolder(tenant string, mebibytes int) Config {
	config := holder(tenant, mebibytes)
	config.Resources.MemoryBytes = 256 * mib
	return config
}

// Without that, the tenant's next container would have the kernel kill the largest, which is the one that serves.
func TestAWaitingAppGivesUpItsMemoryBeforeOneThatServesMust(t *testing.T) {
	s := newStreet(t, func(rt *Runtime) { rt.Shares.Memory = fair.Share{Each: 400 * mib, All: 2048 * mib} })
	hold := func(mebibytes int) *Container { return s.settle(largeHolder("alice", mebibytes)) }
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

// The two apps alone hold over three quarters of all tenants' share. With their copiers they are still well within
// it, so the watcher stops neither, and alice is far from her own.
func TestAWaitingAppGivesUpItsMemoryToOtherOwners(t *testing.T) {
	for tenant, change := range map[string]func(*Runtime){
		"alice": func(rt *Runtime) { rt.Shares.Memory = fair.Share{Each: 400 * mib, All: 512 * mib} },
		"":      func(rt *Runtime) { rt.tenants.spare = func() int64 { return 32 * mib } },
	} {
		s := newStreet(t, change)
		serving, waiting := s.settle(largeHolder("bob", 220)), s.settle(largeHolder(tenant, 185))
		needed, cancel := context.WithCancel(t.Context())
		cancel()
		if err := waiting.YieldMemory(needed, func() {}); !errors.Is(err, errYielded) || waiting.Err() == nil {
			t.Errorf("the waiting app of tenant %q kept its memory: %v", tenant, err)
		}
		s.wentOn(serving)
	}
}

// runEarly starts a holder that nothing asks to yield, as if the others took their memory between two looks.
func (s street) runEarly(config Config) *Container {
	s.t.Helper()
	c, err := s.Create(config)
	check(s.t, err)
	check(s.t, c.RunEarly())
	eventually(s.t, "the app has its memory", func() bool { return echoes(s.t.Context(), c) })
	return c
}

func TestAWaitingAppTakesNothingFromTheShareOfThoseThatServe(t *testing.T) {
	s := newStreet(t, func(rt *Runtime) { rt.Shares.Memory = fair.Share{Each: 340 * mib, All: 340 * mib} })
	waiting := s.runEarly(largeHolder("alice", 140))
	s.wentOn(s.settle(largeHolder("alice", 210)))

	check(t, waiting.Kill())
	eventually(t, "the kernel holds the tenant to its share again", func() bool {
		return waiting.tenant.cgroup.MemoryLimit() == 340*mib
	})
}

func TestAWaitingAppAddsNothingToTheShareOfThoseThatServe(t *testing.T) {
	s := newStreet(t, func(rt *Runtime) { rt.Shares.Memory = fair.Share{Each: 400 * mib, All: 2048 * mib} })
	s.runEarly(largeHolder("alice", 1))
	s.oneEnds("memory", s.settle(largeHolder("alice", 205)), s.settle(largeHolder("alice", 205)))
}
