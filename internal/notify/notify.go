// Package notify wakes goroutines: by a condition that they can wait for in a select,
// after a pause, or at a precise time.
package notify

import (
	"context"
	"sync"
)

// Signal wakes everyone who waits for it. To miss no change, call Wait before
// looking at the state that it guards. The zero value is ready to use.
type Signal struct {
	mu sync.Mutex
	c  chan struct{}
}

// Wait returns a channel that the next Broadcast closes.
func (s *Signal) Wait() <-chan struct{} {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.c == nil {
		s.c = make(chan struct{})
	}
	return s.c
}

// Broadcast wakes all who have called Wait.
func (s *Signal) Broadcast() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.c != nil {
		close(s.c)
		s.c = nil
	}
}

// Until returns nil once done is true, which it asks at once and after each
// Broadcast. If ctx ends first, it returns the cause.
func (s *Signal) Until(ctx context.Context, done func() bool) error {
	for {
		changed := s.Wait()
		if done() {
			return nil
		}
		if !Await(ctx, changed) {
			return context.Cause(ctx)
		}
	}
}

// Either returns a context that ends with ctx or with other, and has the cause of
// the first to end. The caller must call stop.
func Either(ctx, other context.Context) (_ context.Context, stop func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	unlink := context.AfterFunc(other, func() { cancel(context.Cause(other)) })
	return ctx, func() { unlink(); cancel(nil) }
}

// Wake leaves a signal in a channel that has room for one, unless one is there already. It never blocks.
func Wake(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
