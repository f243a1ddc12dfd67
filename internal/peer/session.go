package peer

import (
	"context"
	"sync"
	"time"
)

// bulkLanes is the most TCP connections that streams to one peer are spread over.
const bulkLanes = 8

// session is the connections to one process of one peer, from the time that it
// is reached until it is down. They all end with ctx.
type session struct {
	ctx    context.Context
	remote *remote

	mu       sync.Mutex
	requests lane
	bulk     [bulkLanes]lane
}

// lane is a connection that is dialled when needed. Its session's mu guards it.
type lane struct {
	dialing *dialing // the latest; nil before the first use
	users   int
}

// dialing is a link that may not be ready yet.
type dialing struct {
	done   chan struct{} // closed once the rest is set
	link   *link
	caller *caller
	err    error
}

func (d *dialing) failed() bool {
	select {
	case <-d.done:
		return d.err != nil || d.link.ctx.Err() != nil
	default:
		return false
	}
}

func (d *dialing) wait(ctx context.Context) error {
	select {
	case <-d.done:
		return d.err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// dial makes one more connection, to a peer whose distance may be known.
func (s *session) dial() (*link, error) {
	h := s.remote.dialer.dial(s.ctx, grpcProtocol, redialInterval+3*time.Duration(s.remote.rtt.Load()))
	if h.err != nil {
		return nil, h.err
	}
	return newLink(s.ctx, h.conn)
}

// connect makes sure that l has a link, or will have. The caller holds s.mu.
func (s *session) connect(l *lane) *dialing {
	if l.dialing == nil || l.dialing.failed() {
		d := &dialing{done: make(chan struct{})}
		l.dialing = d
		go func() {
			defer close(d.done)
			if d.link, d.err = s.dial(); d.err == nil {
				d.caller, d.err = startCaller(s, d.link)
			}
		}()
	}
	return l.dialing
}

func (s *session) requestLane() *dialing {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.connect(&s.requests)
}

// bulkLane returns the lane with the fewest users, and counts one more until
// release is called.
func (s *session) bulkLane() (d *dialing, release func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	best := &s.bulk[0]
	for i := range s.bulk {
		if s.bulk[i].users < best.users {
			best = &s.bulk[i]
		}
	}
	best.users++
	return s.connect(best), func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		best.users--
	}
}
