package port

import (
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
	late atomic.Bool
}

// Add gives it a server to stop.
func (s *Servers) Add(server *http.Server) {
	requests, giveUp := context.WithCancelCause(context.Background())
	earlier := server.BaseContext
	server.BaseContext = func(listener net.Listener) context.Context {
		if earlier != nil {
			earlier(listener) // It is [serveLeanly]'s, which has no context of its own.
		}
		return requests
	}
	s.servers, s.giveUp = append(s.servers, server), append(s.giveUp, giveUp)
}

// Count returns a handler whose requests are counted.
func (s *Servers) Count(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if s.begin() {
			defer s.end()
		}
		next.ServeHTTP(w, r)
	})
}

// begin counts a request until end is called, unless it reports that it is too late for that.
func (s *Servers) begin() (counted bool) {
	s.running.Add(1) // first, or await could pass in between
	if counted = !s.late.Load(); !counted {
		s.end()
	}
	return counted
}

func (s *Servers) end() { s.running.Add(-1) }

// await returns when all that are running now have finished, or ctx ends.
func (s *Servers) await(ctx context.Context) {
	s.late.Store(true)
	for tick := time.Tick(stragglerPoll); ctx.Err() == nil; {
		finished := s.running.Load() == 0
		<-tick
		if finished { // a handler returns just before its answer is flushed
			return
		}
	}
}

// Stop lets requests finish until ctx ends, and then cancels the rest. Some clients would send a write again if it got no answer at all.
func (s *Servers) Stop(ctx context.Context) error {
	errs := make([]error, len(s.servers))
	s.await(ctx)
	if ctx.Err() != nil && s.running.Load() > 0 {
		// A server would close the connection of a request that has skipped it, before that had its last word.
		for _, giveUp := range s.giveUp {
			giveUp(http.ErrServerClosed)
		}
		lastWord, cancel := context.WithTimeout(context.Background(), lastWordTimeout)
		defer cancel()
		s.await(lastWord)
		errs = append(errs, ctx.Err())
	}
	var stopping sync.WaitGroup
	for i, server := range s.servers {
		stopping.Go(func() {
			err := server.Shutdown(ctx)
			s.giveUp[i](http.ErrServerClosed)
			lastWord, cancel := context.WithTimeout(context.Background(), lastWordTimeout)
			defer cancel()
			_ = server.Shutdown(lastWord) // Close ends what is left.
			errs[i] = errors.Join(err, server.Close())
		})
	}
	stopping.Wait()
	return errors.Join(errs...)
}
