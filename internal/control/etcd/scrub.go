package etcd

// Each member decides by its own values whether a transaction's conditions hold. So one that is damaged drifts away
// from the others, also in records whose checksums are right, and it must stop.

import (
	"context"
	"errors"
	"fmt"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/notify"
)

// Between two passes over its records a member rests for minScrubRest, or for restPerScrub times the last one's time.
const minScrubRest, restPerScrub = 10 * time.Second, 50

// awaitDamage returns why the member must stop, or nil once ctx ends.
func (c Config) awaitDamage(ctx context.Context, store clientv3.KV) error {
	for {
		began := time.Now()
		if err := catalog.CheckMember(ctx, store); errors.Is(err, catalog.ErrDamaged) {
			return fmt.Errorf("%w at this member; check its disk, empty %s, and start it with --enter-through and the "+
				"other members' addresses", err, c.Dir)
		}
		if !notify.Sleep(ctx, max(minScrubRest, restPerScrub*time.Since(began))) {
			return nil
		}
	}
}

// refuseDamaged keeps out a record whose checksum is wrong already, since that would stop every member.
func refuseDamaged(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
	if err := catalog.CheckMessage(request); err != nil {
		return nil, status.Error(codes.InvalidArgument, err.Error())
	}
	return handler(ctx, request)
}
