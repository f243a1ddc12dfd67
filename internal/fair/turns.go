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
type Turns struct {
	// Places returns how many may have a turn now, which is at least one.
	Places func() int
	// Lapse ends a turn although its work goes on, so that slow work cannot keep others waiting for long.
	Lapse time.Duration

	mu    sync.Mutex
	taken int
	// waiting is in order of rounds, in each of which a tenant has one turn.
	waiting   []*turn
	round     uint64
	lastRound map[string]uint64
	recount   *time.Timer
}

type turn struct {
	round uint64
	come  chan struct{}
}

// Await returns at the tenant's turn, or with an error when ctx ends. It calls waits first if the turn does
// not come at once. end may be called more than once.
func (t *Turns) Await(ctx context.Context, tenant string, waits func()) (end func(), _ error) {
	own := t.join(tenant)
	if !notify.Closed(own.come) {
		waits()
	}
	leave := sync.OnceFunc(func() { t.leave(own) })
	if notify.Await(ctx, own.come); ctx.Err() != nil {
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
	own := &turn{max(t.round, t.lastRound[tenant]) + 1, make(chan struct{})}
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
	if notify.Closed(own.come) {
		t.taken--
	} else {
		t.waiting = slices.DeleteFunc(t.waiting, func(other *turn) bool { return other == own })
	}
	t.admit()
}

func (t *Turns) admit() {
	for ; len(t.waiting) > 0 && (t.taken == 0 || t.taken < t.Places()); t.taken++ {
		t.round = max(t.round, t.waiting[0].round)
		close(t.waiting[0].come)
		t.waiting = slices.Delete(t.waiting, 0, 1)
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
