package fair

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"github.com/driftwell/driftwell/internal/notify"
)

// PrioritySemaphore lets a few through at a time, the busiest first. Each turn looks at all
// who wait, so it is for slow work, of which a service has a piece or two at once.
type PrioritySemaphore struct {
	mu      sync.Mutex
	free    int
	waiting []*waiter
}

// NewPrioritySemaphore returns one with so many places.
func NewPrioritySemaphore(places int) *PrioritySemaphore { return &PrioritySemaphore{free: places} }

type waiter struct {
	// busyness is asked at each turn, since a request may have come meanwhile.
	busyness func() int64
	admitted chan struct{}
}

// Enter returns at the caller's turn, or when ctx ends. Either way leave must be called.
func (t *PrioritySemaphore) Enter(ctx context.Context, busyness func() int64) (leave func()) {
	w := &waiter{busyness, make(chan struct{})}
	t.mu.Lock()
	t.waiting = append(t.waiting, w)
	t.admit()
	t.mu.Unlock()
	notify.Await(ctx, w.admitted)
	return func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		if notify.Closed(w.admitted) {
			t.free++
			t.admit()
		} else {
			t.remove(w)
		}
	}
}

func (t *PrioritySemaphore) admit() {
	for ; t.free > 0 && len(t.waiting) > 0; t.free-- {
		first := slices.MaxFunc(t.waiting, func(a, b *waiter) int { return cmp.Compare(a.busyness(), b.busyness()) })
		t.remove(first)
		close(first.admitted)
	}
}

func (t *PrioritySemaphore) remove(w *waiter) {
	i := slices.Index(t.waiting, w)
	t.waiting = slices.Delete(t.waiting, i, i+1)
}
