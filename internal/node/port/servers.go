package port

import (
	"cmp"
	"context"
	"errors"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"
)

const (
	stragglerPoll = 10 * time.Millisecond
	// lastWordTimeout is how long a request that is given up has to say so to its client.
	lastWordTimeout = time.Second
)

// Servers stops several servers together. It keeps all their ports open for the
// sake of the requests that are yet to finish: a load balancer that finds the health
// check refused, and not merely failing, may give up on all that it has sent there.
type Servers struct {
	servers []*http.Server
	giveUp  []context.CancelCauseFunc
	running atomic.Int64
	// late is set once new requests no longer count, or a client that ignores the
	// health check could keep the node waiting.
	late      atomic.Bool
	shortcuts shortcuts
}

// Add gives it a server to stop.
func (s *Servers) Add(server *http.Server) {
	requests, giveUp := context.WithCancelCause(context.Background())
	server.BaseContext = func(net.Listener) context.Context { return requests }
	s.servers, s.giveUp = append(s.servers, server), append(s.giveUp, giveUp)
}

// Count returns a handler whose requests are counted.
func (s *Servers) Count(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !s.late.Load() {
			s.running.Add(1)
			defer s.running.Add(-1)
		}
		next.ServeHTTP(w, r)
	})
}

// await returns when all that are running now have finished, or ctx ends.
func (s *Servers) await(ctx context.Context) {
	s.late.Store(true)
	for tick := time.Tick(stragglerPoll); ctx.Err() == nil; {
		finished := s.running.Load() == 0
		if <-tick; finished { // a handler returns just before its answer is flushed
			return
		}
	}
}

// Stop lets requests finish until ctx ends, and then cancels the rest. Some clients would send a write again if it got no answer at all.
func (s *Servers) Stop(ctx context.Context) error {
	s.await(ctx)
	errs := make([]error, len(s.servers))
	var stopping sync.WaitGroup
	for i, server := range s.servers {
		stopping.Go(func() {
			err := cmp.Or(server.Shutdown(ctx), s.shortcuts.await(ctx))
			s.giveUp[i](http.ErrServerClosed)
			lastWord, cancel := context.WithTimeout(context.Background(), lastWordTimeout)
			defer cancel()
			_, _ = server.Shutdown(lastWord), s.shortcuts.await(lastWord) // Close ends what is left.
			errs[i] = errors.Join(err, server.Close())
		})
	}
	stopping.Wait()
	s.shortcuts.close()
	return errors.Join(errs...)
}
