package fair

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/driftwell/driftwell/internal/notify"
)

// recountInterval is how often [Turns.Places] is asked while some wait.
const recountInterval = 125 * time.Millisecond

// Turns lets a few pieces of work begin at a time, and takes the tenants that wait in rotation.
// A tenant that holds all of several places may have stalled, so one turn of another's then comes besides.
type Turns struct {
	// Places returns how many may have a turn now, which is at least one.
	Places func() int
	// Lapse ends a turn although its work goes on, so that slow work cannot keep others waiting for long.
	Lapse time.Duration

	mu    sync.Mutex
	taken []*turn
	// waiting is in order of rounds, in each of which a tenant has one turn.
	waiting   []*turn
	round     uint64
	lastRound map[string]uint64
	recount   *time.Timer
}

type turn struct {
	tenant string
	round  uint64
	come   chan struct{}
}

// Await returns at the tenant's turn, or with an error when ctx ends. It calls waits first if the turn does
// not come at once. end may be called more than once.
func (t *Turns) Await(ctx context.Context, tenant string, waits func()) (end func(), _ error) {
	own := t.join(tenant)
	if !notify.Closed(own.come) {
		waits()
	}
	leave := sync.OnceFunc(func() { t.leave(own) })
	notify.Await(ctx, own.come)
	if ctx.Err() != nil {
		leave()
		return nil, context.Cause(ctx)
	}
	lapse := time.AfterFunc(t.Lapse, leave)
	return func() { lapse.Stop(); leave() }, nil
}

func (t *Turns) join(tenant string) *turn {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.lastRound == nil {
		t.lastRound = map[string]uint64{}
	}
	own := &turn{tenant, max(t.round, t.lastRound[tenant]) + 1, make(chan struct{})}
	t.lastRound[tenant] = own.round
	byRound := func(other *turn, round uint64) int { return cmp.Compare(other.round, round) }
	behind, _ := slices.BinarySearchFunc(t.waiting, own.round+1, byRound)
	t.waiting = slices.Insert(t.waiting, behind, own)
	t.admit()
	return own
}

func (t *Turns) leave(own *turn) {
	t.mu.Lock()
	defer t.mu.Unlock()
	isOwn := func(other *turn) bool { return other == own }
	t.taken, t.waiting = slices.DeleteFunc(t.taken, isOwn), slices.DeleteFunc(t.waiting, isOwn)
	t.admit()
}

// next returns the index of the waiting turn that may come now, or -1.
func (t *Turns) next() int {
	isAnothers := func(other *turn) bool { return other.tenant != t.taken[0].tenant }
	switch {
	case len(t.waiting) == 0:
	case len(t.taken) == 0 || len(t.taken) < t.Places():
		return 0
	case len(t.taken) > 1 && !slices.ContainsFunc(t.taken, isAnothers):
		return slices.IndexFunc(t.waiting, isAnothers)
	}
	return -1
}

func (t *Turns) admit() {
	for i := t.next(); i >= 0; i = t.next() {
		next := t.waiting[i]
		t.round = max(t.round, next.round)
		close(next.come)
		t.taken, t.waiting = append(t.taken, next), slices.Delete(t.waiting, i, i+1)
	}
	if len(t.waiting) > 0 && t.recount == nil {
		t.recount = time.AfterFunc(recountInterval, func() {
			t.mu.Lock()
			defer t.mu.Unlock()
			t.recount = nil
			t.admit()
		})
	}
	maps.DeleteFunc(t.lastRound, func(_ string, round uint64) bool { return round <= t.round })
}
