package etcd

import (
	"context"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/notify"
)

const (
	uptimePoll = 250 * time.Millisecond
	// longestElection is how long a member may be without a leader, and not count as having been down.
	longestElection = 3 * electionMillis * time.Millisecond
)

// uptime measures for how long one run of a member has been part of a quorum. A node that has just started learns
// from it that the catalog has not just been restored, and so need not wait for others to correct it.
type uptime struct{ since atomic.Pointer[time.Time] }

// follow returns when ctx ends.
func (u *uptime) follow(ctx context.Context, hasLeader func() bool) {
	for ledAt := time.Now(); notify.Sleep(ctx, uptimePoll); {
		now := time.Now()
		if now.Sub(ledAt) > longestElection {
			u.since.Store(nil)
		}
		if hasLeader() {
			ledAt = now
			u.since.CompareAndSwap(nil, &now)
		}
	}
}

// report adds [catalog.UptimeHeader] to a reply, if the request has it.
func (u *uptime) report(ctx context.Context, call any, _ *grpc.UnaryServerInfo, next grpc.UnaryHandler) (any, error) {
	if since := u.since.Load(); since != nil && len(metadata.ValueFromIncomingContext(ctx, catalog.UptimeHeader)) > 0 {
		header := metadata.Pairs(catalog.UptimeHeader, time.Since(*since).String())
		_ = grpc.SetHeader(ctx, header) // without it the node goes by the age of its connection
	}
	return next(ctx, call)
}
