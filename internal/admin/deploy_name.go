package admin

import (
	"context"
	"sync/atomic"

	"github.com/driftwell/driftwell/internal/notify"
)

// firstDeploy holds a name in [Server.deploying].
type firstDeploy struct {
	// hasFailed is set before it is undone. Its client may learn of that, and deploy again, before it has ended.
	hasFailed atomic.Bool
	ended     chan struct{}
}

// holdName refuses a name that another deploy at this node has, or waits for that if it has failed.
func (s *Server) holdName(ctx context.Context, name string) (_ *firstDeploy, release func(), _ error) {
	own := &firstDeploy{ended: make(chan struct{})}
	for {
		holder, isHeld := s.deploying.LoadOrStore(name, own)
		if !isHeld {
			return own, func() { s.deploying.Delete(name); close(own.ended) }, nil
		}
		other, _ := holder.(*firstDeploy)
		if other == nil || !other.hasFailed.Load() {
			return nil, nil, errDeploying
		}
		if !notify.Await(ctx, other.ended) {
			return nil, nil, ctx.Err()
		}
	}
}
