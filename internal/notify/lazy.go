package notify

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
)

// A LazyContext is what [context.WithCancelCause] returns, but joins its parent only once somebody waits for it.
// Most requests end before anybody has, and to join and leave three parents took a thirtieth of a read.
type LazyContext struct {
	parent context.Context
	// joined stands for it from the first wait, or from the first look after it has ended.
	joined atomic.Pointer[cancellable]
	// isCancelled is set if Cancel came before the parent's end.
	isCancelled atomic.Bool

	mu    sync.Mutex
	cause error
}

type cancellable struct {
	context.Context
	cancel context.CancelCauseFunc
}

// WithLazyCancel returns a context that ends with its parent, or at [LazyContext.Cancel].
func WithLazyCancel(parent context.Context) *LazyContext { return &LazyContext{parent: parent} }

// Cancel is a [context.CancelCauseFunc].
func (c *LazyContext) Cancel(cause error) {
	c.mu.Lock()
	joined := c.joined.Load()
	if joined == nil && !c.hasEnded() {
		c.cause = cause
		c.isCancelled.Store(true)
	}
	c.mu.Unlock()
	if joined != nil {
		joined.cancel(cause)
	}
}

func (c *LazyContext) hasEnded() bool { return c.isCancelled.Load() || c.parent.Err() != nil }

func (c *LazyContext) join() *cancellable {
	if joined := c.joined.Load(); joined != nil {
		return joined
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.joined.Load() == nil {
		joined := new(cancellable)
		if c.isCancelled.Load() { // The parent may have ended since, for another cause.
			joined.Context, joined.cancel = context.WithCancelCause(context.WithoutCancel(c.parent))
			joined.cancel(c.cause)
		} else {
			joined.Context, joined.cancel = context.WithCancelCause(c.parent)
		}
		c.joined.Store(joined)
	}
	return c.joined.Load()
}

// Deadline implements [context.Context].
func (c *LazyContext) Deadline() (time.Time, bool) { return c.parent.Deadline() }

// Done implements [context.Context].
func (c *LazyContext) Done() <-chan struct{} { return c.join().Done() }

// Err implements [context.Context].
func (c *LazyContext) Err() error {
	if c.joined.Load() == nil && !c.hasEnded() {
		return nil
	}
	return c.join().Err()
}

// Value implements [context.Context]. It is also how package context finds a cause, and a parent to join.
func (c *LazyContext) Value(key any) any {
	if c.joined.Load() == nil && !c.isCancelled.Load() {
		return c.parent.Value(key)
	}
	return c.join().Value(key)
}
