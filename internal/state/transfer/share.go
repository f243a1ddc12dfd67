package transfer

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/driftwell/driftwell/internal/notify"
)

// maxYield is how long a full copy's request gives way. It keeps that copy moving, so that it is not taken for stalled.
const maxYield = time.Second

// Share divides a pace between a partial copy and a full one. The partial copy goes first. That
// costs the full copy little, because [Options.Partial] gives it the same blocks.
func Share(pace Pace) (forPartial, forFull Pace) {
	var waiting atomic.Int64
	var admitted notify.Signal
	forPartial = func(ctx context.Context, bytes int) (func(), error) {
		waiting.Add(1)
		arrived, err := pace(ctx, bytes)
		if waiting.Add(-1) == 0 {
			admitted.Broadcast()
		}
		if err != nil {
			return nil, err
		}
		// A partial copy that fails must give its room back, since the full copy goes on.
		stop := context.AfterFunc(ctx, arrived)
		return func() {
			if stop() {
				arrived()
			}
		}, nil
	}
	forFull = func(ctx context.Context, bytes int) (func(), error) {
		yielding, cancel := context.WithTimeout(ctx, maxYield)
		defer cancel()
		_ = admitted.Until(yielding, func() bool { return waiting.Load() == 0 }) // Either way its turn has come.
		return pace(ctx, bytes)
	}
	return forPartial, forFull
}
