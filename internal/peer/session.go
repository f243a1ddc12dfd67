package peer

import (
	"context"
	"sync"
	"time"

	"github.com/driftwell/driftwell/internal/notify"
)

// bulkLanes is the most TCP connections that streams to one peer are spread over.
const bulkLanes = 8

// session is the connections to one process of one peer, from the time that it
// is reached until it is down. They all end with ctx. The one for heartbeats and messages may
// outlast several for calls and streams: see silence.go.
type session struct {
	ctx        context.Context
	end        context.CancelCauseFunc // nil for a node's session with itself
	remote     *remote
	answered   chan struct{} // closed once the peer has no sign that this process was put back: see rewound.go
	heartbeats *heartbeats   // set before the peer is up; nil for a node's session with itself

	mu         sync.Mutex
	calls      [maxCallLanes]lane
	spread     spread
	largeCalls lane
	bulk       [bulkLanes]lane
	prompt     [1]lane
}

// lane is a connection that is dialled when needed. Its session's mu guards it.
type lane struct {
	dialing *dialing // the latest; nil before the first use
	users   int
	chosen  bool // for a small call, since [session.detachIfUnused] last looked
}

// caller returns nil unless the lane is one for calls, and has a working connection.
func (l *lane) caller() *caller {
	if d := l.dialing; d != nil && notify.Closed(d.done) && !d.failed() {
		return d.caller
	}
	return nil
}

// dialing is a link that may not be ready yet.
type dialing struct {
	done   chan struct{} // closed once the rest is set
	link   *link         // of a bulk lane
	caller *caller       // of a lane for calls
	err    error
}

func (d *dialing) failed() bool {
	return notify.Closed(d.done) && (d.err != nil || d.link != nil && d.link.ctx.Err() != nil || d.caller != nil && notify.Closed(d.caller.ended))
}

func (d *dialing) wait(ctx context.Context) error {
	if !notify.Await(ctx, d.done) {
		return ctx.Err()
	}
	return d.err
}

// handshake makes one more connection, to a peer whose distance may be known.
func (s *session) handshake(protocol string) handshake {
	greetingTimeout := handshakeTimeout
	if protocol == messagesProtocol {
		// Failing would end the session, and its heartbeats already tell a busy peer from one that is gone.
		greetingTimeout = busyTimeout
	}
	return s.remote.dialer.dialPatiently(s.ctx, protocol, redialInterval+3*time.Duration(s.remote.rtt.Load()), greetingTimeout)
}

func (s *session) openLink(d *dialing) (err error) {
	h := s.handshake(grpcProtocol)
	if h.err != nil {
		return h.err
	}
	d.link, err = newLink(s.ctx, h.conn)
	return err
}

func (s *session) openCaller(d *dialing) error {
	h := s.handshake(callsProtocol)
	if h.err == nil {
		d.caller = startCaller(s, h.conn)
	}
	return h.err
}

// connect makes sure that l has a link, or will have. The caller holds s.mu.
func (s *session) connect(l *lane, open func(*dialing) error) *dialing {
	if l.dialing == nil || l.dialing.failed() {
		d := &dialing{done: make(chan struct{})}
		l.dialing = d
		go func() {
			defer close(d.done)
			d.err = open(d)
		}()
	}
	return l.dialing
}

// callLane keeps large calls from holding up the small ones.
func (s *session) callLane(requestBytes int) *dialing {
	s.mu.Lock()
	defer s.mu.Unlock()
	if requestBytes > bulkCallBytes {
		return s.connect(&s.largeCalls, s.openCaller)
	}
	return s.smallCallLane()
}

func (s *session) bulkLane() (d *dialing, release func())   { return s.useLane(s.bulk[:], false) }
func (s *session) promptLane() (d *dialing, release func()) { return s.useLane(s.prompt[:], false) }

// readyLane is for bulk that a client awaits. To dial would take three round trips, so it shares a lane meanwhile.
func (s *session) readyLane() (d *dialing, release func()) { return s.useLane(s.bulk[:], true) }

func (l *lane) isReady() bool {
	return l.dialing != nil && notify.Closed(l.dialing.done) && !l.dialing.failed()
}

// useLane returns the lane with the fewest users, and counts one more until
// release is called.
func (s *session) useLane(lanes []lane, prefersReady bool) (d *dialing, release func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	best := &lanes[0]
	for i := range lanes {
		if lanes[i].users < best.users {
			best = &lanes[i]
		}
	}
	s.connect(best, s.openLink)
	for i := range lanes {
		if prefersReady && lanes[i].isReady() && (!best.isReady() || lanes[i].users < best.users) {
			best = &lanes[i]
		}
	}
	best.users++
	return best.dialing, func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		best.users--
	}
}
