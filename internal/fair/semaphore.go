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
	places  int
	running int
	waiting []*waiter
}

// NewPrioritySemaphore returns one with so many places.
func NewPrioritySemaphore(places int) *PrioritySemaphore { return &PrioritySemaphore{places: places} }

type waiter struct {
	// busyness is asked at each turn, since a request may have come meanwhile.
	busyness func() int64
	admitted chan struct{}
}

// Enter returns at the caller's turn, or when ctx ends. Either way leave must be called.
func (s *PrioritySemaphore) Enter(ctx context.Context, busyness func() int64) (leave func()) {
	return s.await(ctx, s.join(busyness))
}

func (s *PrioritySemaphore) join(busyness func() int64) *waiter {
	w := &waiter{busyness, make(chan struct{})}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.waiting = append(s.waiting, w)
	s.admit()
	return w
}

func (s *PrioritySemaphore) await(ctx context.Context, w *waiter) (leave func()) {
	notify.Await(ctx, w.admitted)
	return func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		if notify.Closed(w.admitted) {
			s.running--
			s.admit()
		} else {
			s.remove(w)
		}
	}
}

func (s *PrioritySemaphore) count() (running, waiting int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.running, len(s.waiting)
}

// resize takes no place from anybody who has one.
func (s *PrioritySemaphore) resize(places int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.places = places
	s.admit()
}

func (s *PrioritySemaphore) admit() {
	for ; s.running < s.places && len(s.waiting) > 0; s.running++ {
		first := slices.MaxFunc(s.waiting, func(a, b *waiter) int { return cmp.Compare(a.busyness(), b.busyness()) })
		s.remove(first)
		close(first.admitted)
	}
}

func (s *PrioritySemaphore) remove(w *waiter) {
	i := slices.Index(s.waiting, w)
	s.waiting = slices.Delete(s.waiting, i, i+1)
}
