// Package reuse keeps large scratch objects for as long as they are in demand.
//
// A sync.Pool keeps one for each CPU, however few are used at once, and loses
// them to collections that come in quick succession. A [Stack] hands out the one
// that is most likely in the processor's cache, and lets go of all when the node
// falls idle. It starts no goroutine, and has no timer while it is empty.
package reuse

import (
	"slices"
	"sync"
	"time"
)

// keepFor is the least time for which an unused object is kept. It is gone after twice that.
const keepFor = 5 * time.Second

// Stack is safe for concurrent use.
type Stack[T any] struct {
	// New makes an object when none is idle, and Max bounds those that are.
	New func() T
	Max int

	mu   sync.Mutex
	idle []T
	// unused counts those at the bottom that nobody has taken since the last sweep.
	unused int
	timing bool
}

// Take returns an object for the caller alone, in the state in which it was put back.
func (s *Stack[T]) Take() T {
	s.mu.Lock()
	last := len(s.idle) - 1
	if last < 0 {
		s.mu.Unlock()
		return s.New()
	}
	defer s.mu.Unlock()
	taken := s.idle[last]
	s.idle, s.unused = slices.Delete(s.idle, last, last+1), min(s.unused, last)
	return taken
}

// Put gives an object back.
func (s *Stack[T]) Put(object T) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.idle) < s.Max {
		s.idle = append(s.idle, object)
	}
	if !s.timing {
		s.timing = true
		time.AfterFunc(keepFor, s.sweep)
	}
}

func (s *Stack[T]) sweep() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.idle = slices.Delete(s.idle, 0, s.unused)
	s.unused = len(s.idle)
	s.timing = len(s.idle) > 0
	if s.timing {
		time.AfterFunc(keepFor, s.sweep)
	}
}
