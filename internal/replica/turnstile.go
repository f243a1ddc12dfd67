package replica

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"github.com/driftwell/driftwell/internal/threads"
)

// maxFetches is above what permits allow a site, so large copies never keep small ones waiting.
const maxFetches = 8

// turns rations the work that many of a node's members may want at once.
type turns struct {
	// opens is for opening and closing volumes, starts for starting containers, and fetches for copies.
	opens, starts, fetches turnstile
}

func (t *turns) init() {
	cpus := threads.Most()
	t.opens.free, t.starts.free, t.fetches.free = max(4, cpus), max(2, cpus), maxFetches
}

// turnstile lets a few through at a time, the busiest first. At most one
// goroutine or two for each member wait at it.
type turnstile struct {
	mu      sync.Mutex
	free    int
	waiting []*waiter
}

type waiter struct {
	// busyness is asked at each turn, since a request may have come meanwhile.
	busyness func() int64
	admitted chan struct{}
}

// enter returns at the caller's turn, or when ctx ends. Either way leave must be called.
func (t *turnstile) enter(ctx context.Context, busyness func() int64) (leave func()) {
	w := &waiter{busyness, make(chan struct{})}
	t.mu.Lock()
	t.waiting = append(t.waiting, w)
	t.admit()
	t.mu.Unlock()
	select {
	case <-w.admitted:
	case <-ctx.Done():
	}
	return func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		select {
		case <-w.admitted:
			t.free++
			t.admit()
		default:
			t.remove(w)
		}
	}
}

func (t *turnstile) admit() {
	for ; t.free > 0 && len(t.waiting) > 0; t.free-- {
		first := slices.MaxFunc(t.waiting, func(a, b *waiter) int { return cmp.Compare(a.busyness(), b.busyness()) })
		t.remove(first)
		close(first.admitted)
	}
}

func (t *turnstile) remove(w *waiter) {
	i := slices.Index(t.waiting, w)
	t.waiting = slices.Delete(t.waiting, i, i+1)
}
