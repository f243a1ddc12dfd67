package gateway

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftwell/driftwell/internal/exchange"
)

const (
	// A backlog that has not drained in this time is an overload.
	pacedFor = 2 * backlogTime
	// firstBurst is the part of an outage whose requests are sent at once, besides those of two round trips.
	firstBurst = 50 * time.Millisecond
	// The window grows while answers have queued for less than shortQueue, and shrinks while they have for twice as long.
	shortQueue       = 50 * time.Millisecond
	minBacklogWindow = 32
)

// backlog paces the requests that have gathered while a service had no primary.
//
// Sent all at once, they would wait in a busy primary's node until their clients had left, some after the app had
// answered them, and their retries would do the same. So only a window of them is sent, which keeps the primary's queue short.
// The others wait here, where a client that leaves has cost least.
type backlog struct {
	// inLine counts the requests that are waiting for a primary.
	inLine atomic.Int64
	pacing atomic.Bool

	mu       sync.Mutex
	window   float64
	inFlight int
	// waited is when a request last had to wait. After drainBy, those that wait for long are refused.
	waited, drainBy time.Time
	waiting         []*heldRequest // oldest first
}

type heldRequest struct {
	arrived time.Time
	turn    chan struct{}
}

// begin starts the pacing if the line is long. A primary that far away has been found after the outage.
func (b *backlog) begin(outage, roundTrip time.Duration) {
	inLine := b.inLine.Load()
	if inLine < manyRequests || outage <= firstBurst+2*roundTrip || !b.pacing.CompareAndSwap(false, true) {
		return
	}
	b.update(func() {
		b.waited = time.Now()
		b.window = max(float64(inLine)*float64(firstBurst+2*roundTrip)/float64(outage), minBacklogWindow)
	})
	b.update(func() { b.drainBy, b.waited = time.Now().Add(pacedFor), time.Now() })
}

// update makes a change, and then gives turns to as many as there is room for.
func (b *backlog) update(change func()) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for change(); len(b.waiting) > 0 && (float64(b.inFlight) < b.window || !b.pacing.Load()); b.inFlight++ {
		if last := len(b.waiting) - 1; time.Since(b.waiting[0].arrived) < 3*time.Second {
			close(b.waiting[last].turn)
			b.waiting = b.waiting[:last]
			continue
		}
		close(b.waiting[0].turn)
		b.waiting[0], b.waiting = nil, b.waiting[1:]
	}
	if len(b.waiting) > 0 {
		b.waited = time.Now()
	} else if time.Since(b.waited) > 2*time.Second {
		b.pacing.Store(false)
	}
}

// pace makes an attempt at the primary when its turn has come. It reports false if ctx ends first.
func (b *backlog) pace(ctx context.Context, arrived time.Time, attempt func() outcome) (outcome, bool) {
	if !b.pacing.Load() {
		return attempt(), true
	}
	began := time.Now()
	if !b.awaitTurn(ctx, arrived) {
		return outcome{err: &exchange.Refused{Code: exchange.Overloaded, Reason: "the backlog of a failover is not draining"}}, ctx.Err() == nil
	}
	sent := time.Now()
	// A long request, such as a poll, must not keep the others waiting.
	expiry := time.AfterFunc(time.Second, func() { b.update(func() { b.inFlight-- }) })
	o := attempt()
	b.update(func() {
		if expiry.Stop() {
			b.inFlight--
		}
		switch {
		case o.answer == nil:
		case o.answer.Timing.Queue > 2*shortQueue:
			b.window = max(b.window-0.5, minBacklogWindow)
		case o.answer.Timing.Queue < shortQueue && len(b.waiting) > 0:
			b.window += 0.25
		}
	})
	if o.answer != nil {
		o.answer.Timing.Queue += sent.Sub(began)
	}
	return o, true
}

func (b *backlog) awaitTurn(ctx context.Context, arrived time.Time) bool {
	r := &heldRequest{arrived, make(chan struct{})}
	var patience time.Duration
	b.update(func() {
		patience = max(time.Until(b.drainBy), longQueue)
		i, _ := slices.BinarySearchFunc(b.waiting, arrived, func(r *heldRequest, t time.Time) int { return r.arrived.Compare(t) })
		b.waiting = slices.Insert(b.waiting, i, r)
	})
	select {
	case <-r.turn:
		return true
	case <-ctx.Done():
	case <-time.After(patience):
	}
	b.update(func() {
		if i := slices.Index(b.waiting, r); i >= 0 {
			b.waiting = slices.Delete(b.waiting, i, i+1)
		} else {
			b.inFlight--
		}
	})
	return false
}
