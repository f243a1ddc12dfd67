package node

import (
	"context"
	"net/http"
	"sync/atomic"
	"time"
)

const stragglerPoll = 10 * time.Millisecond

// stragglers counts the requests that a stopping node has yet to finish. It keeps
// its ports open for their sake: a load balancer that finds the health check
// refused, and not merely failing, may give up on all that it has sent there.
type stragglers struct {
	running atomic.Int64
	// late is set once new requests no longer count, or a client that ignores the
	// health check could keep the node waiting.
	late atomic.Bool
}

func (s *stragglers) count(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !s.late.Load() {
			s.running.Add(1)
			defer s.running.Add(-1)
		}
		next.ServeHTTP(w, r)
	})
}

// await returns when all that are running now have finished, or ctx ends.
func (s *stragglers) await(ctx context.Context) {
	s.late.Store(true)
	for tick := time.Tick(stragglerPoll); ctx.Err() == nil; {
		finished := s.running.Load() == 0
		if <-tick; finished { // a handler returns just before its answer is flushed
			return
		}
	}
}
