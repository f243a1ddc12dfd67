package notify

import (
	"context"
	"time"
)

type stallKey struct{}

// WithStallTimeout returns a context that is cancelled once timeout has passed without a call of its [Progress].
func WithStallTimeout(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	timer := time.AfterFunc(timeout, func() { cancel(context.DeadlineExceeded) })
	return WithProgress(ctx, func() { timer.Reset(timeout) }), func() { cancel(nil); timer.Stop() }
}

// WithProgress returns a context whose [Progress] is that function.
func WithProgress(ctx context.Context, progress func()) context.Context {
	return context.WithValue(ctx, stallKey{}, progress)
}

// Progress returns what to call when the work of ctx has advanced. It is nil if nobody wants to know.
func Progress(ctx context.Context) func() {
	progress, _ := ctx.Value(stallKey{}).(func())
	return progress
}
