package retire_test

import (
	"context"
	"errors"
	"sync"
	"testing"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/retire"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/testkit"
)

type group struct{ retired, archived bool }

// busyService takes a write in every running group, and would make an instance, between any two calls.
type busyService struct {
	mu     sync.Mutex
	groups map[string]*group
	// onCall may fail a call.
	onCall func(number int) error
	calls  int
}

func newBusyService(onCall func(int) error) *busyService {
	return &busyService{groups: map[string]*group{"shop": {}, "shop/ada": {}, "shop/bob": {}}, onCall: onCall}
}

func (b *busyService) call(effect func()) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.calls++
	err := b.onCall(b.calls)
	if err == nil {
		effect()
	}
	for _, g := range b.groups {
		g.archived = g.archived && g.retired
	}
	return err
}

func (b *busyService) Retire(_ context.Context, s catalog.Service) (catalog.Retired, error) {
	return catalog.Retired{}, b.call(func() { b.groups[s.ID.Name].retired = true })
}

func (b *busyService) Flush(_ context.Context, s catalog.Service) error {
	return b.call(func() { b.groups[s.ID.Name].archived = true })
}

func (b *busyService) Instances(context.Context, catalog.Service) (all []catalog.Service, _ error) {
	err := b.call(func() {
		for name := range b.groups {
			if id.IsInstance(name) {
				all = append(all, catalog.Service{ID: id.Service{Name: name}})
			}
		}
		if !b.groups["shop"].retired {
			b.groups["shop/late"] = &group{}
		}
	})
	return all, err
}

func (b *busyService) isSafe() bool {
	for _, g := range b.groups {
		if !g.archived {
			return false
		}
	}
	return true
}

func request(force bool) retire.Request {
	s := catalog.Service{ID: id.Service{Name: "shop"}}
	s.Spec = testkit.Must(spec.Parse("", []byte(
		"{name: shop, image: shop, port: 80, state: /data, instances: {key: header X-Key}}")))
	return retire.Request{Service: s, Archived: true, Force: force}
}

func TestNoFailureLetsUnarchivedWritesBeErasedInSilence(t *testing.T) {
	const callsBeforeStopping, allCalls = 4, 13
	for failing := 1; failing <= allCalls; failing++ {
		onCall := func(number int) error {
			if number == failing {
				return errors.New("the store is down")
			}
			return nil
		}
		b := newBusyService(onCall)
		if _, err := retire.Stop(t.Context(), b, request(false)); err == nil {
			t.Errorf("call %d failed, and the deletion went on", failing)
		}
		if failing <= callsBeforeStopping && b.groups["shop"].retired {
			t.Errorf("call %d failed, and the service was stopped", failing)
		}
		if _, err := retire.Stop(t.Context(), b, request(false)); err != nil || !b.isSafe() {
			t.Errorf("call %d failed, and a second deletion did not archive everything: %v", failing, err)
		}

		b = newBusyService(onCall)
		if result, err := retire.Stop(t.Context(), b, request(true)); err != nil || b.isSafe() != (result.Unarchived == nil) {
			t.Errorf("call %d failed, and a forced deletion gave %+v: %v", failing, result, err)
		}
	}
}

func TestAnAskerThatLeavesEarlyStopsNothing(t *testing.T) {
	ctx, leave := context.WithCancel(t.Context())
	b := newBusyService(func(int) error { leave(); return nil })
	for _, force := range []bool{false, true} {
		if _, err := retire.Stop(ctx, b, request(force)); err == nil || b.groups["shop"].retired {
			t.Errorf("with force %t, the service was stopped, or may be erased: %v", force, err)
		}
	}
}
