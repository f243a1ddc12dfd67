package peer

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/peer/pki"
)

const (
	// redialInterval is the time between attempts to reach a peer that is down. It
	// grows only with the cluster, since a whole site's nodes may be down at once.
	redialInterval = 200 * time.Millisecond
	// keepUnsent is how long a message waits for a peer that is down. The two
	// ends do not come up at the same moment, and the first to do so should get
	// its replies.
	keepUnsent = time.Second
)

// remote is all that this node keeps about one peer, across sessions.
type remote struct {
	mesh   *Mesh
	node   id.Node
	dialer dialer
	outbox *outbox
	stop   context.CancelFunc

	session   atomic.Pointer[session] // nil while the peer is down
	lingering atomic.Pointer[session] // see silence.go
	problem   atomic.Pointer[string]  // why the last session or attempt ended
	rtt       atomic.Int64
	latest    atomic.Int64
	boot      atomic.Uint64

	distance distance
	downs    atomic.Uint64
	// highestPong is the highest number that a pong of that boot has had.
	highestPong atomic.Uint64
	// rivalled is set when another process than the session's has asked after a twin.
	rivalled atomic.Bool

	interest interest
	doubted  atomic.Bool // see [Mesh.Answers]

	suspected        atomic.Bool // see [Mesh.Suspects]
	pongsUntilSteady atomic.Int64
	// streamed is set when a stream brings bytes from the peer, and cleared at each beat.
	streamed atomic.Bool
}

func (m *Mesh) newRemote(node id.Node, addr string) (context.Context, *remote) {
	ctx, stop := context.WithCancel(m.ctx)
	r := &remote{mesh: m, node: node, outbox: newOutbox(), stop: stop}
	r.interest.hurry, r.interest.alarmed = make(chan struct{}, 1), make(chan struct{}, 1)
	r.dialer.addr, r.dialer.network, r.dialer.gate = addr, m.network, m.gate
	r.dialer.tls = m.credentials.ClientTLS(pki.Node, string(node))
	return ctx, r
}

func (m *Mesh) startRemote(node id.Node, addr string) *remote {
	ctx, r := m.newRemote(node, addr)
	m.running.Go(func() { r.run(ctx) })
	return r
}

// startSelf gives this node one endless session with itself, without heartbeats,
// so that calls and streams to it behave like any others.
func (m *Mesh) startSelf() *remote {
	ctx, r := m.newRemote(m.self, m.Addr())
	r.boot.Store(m.boot)
	r.session.Store(&session{ctx: ctx, remote: r})
	m.running.Go(func() {
		for batch := r.outbox.next(ctx); batch != nil; batch = r.outbox.next(ctx) {
			m.server.deliver(m.self, batch)
		}
	})
	return r
}

// run keeps a session with the peer until ctx ends.
func (r *remote) run(ctx context.Context) {
	for greetingTimeout := handshakeTimeout; ; {
		pause := time.NewTimer(r.redialTime())
		err := r.runSession(ctx, greetingTimeout)
		// The peer, or this node, may only be short of CPU. Each attempt that is given up would add to that.
		if greetingTimeout = handshakeTimeout; errors.Is(err, errNoGreeting) {
			greetingTimeout = busyTimeout
		}
		wasAlive, lingered := r.session.Swap(nil) != nil, r.lingering.Swap(nil) != nil
		if ctx.Err() == nil {
			r.report(err, wasAlive)
		}
		// A peer that fell silent will not close its own connections, and handlers
		// would hang on them. After any other end it may already have made new ones.
		if (wasAlive || lingered) && errors.Is(err, errSilent) {
			r.mesh.server.inbound.closeFrom(r.node)
		}
		if wasAlive {
			r.goDown()
		} else if lingered {
			r.tellOfSuspicion()
		}
		r.outbox.expire(keepUnsent)
		if !notify.Await(ctx, pause.C) {
			return
		}
	}
}

func (r *remote) redialTime() time.Duration { return max(redialInterval, r.mesh.restTime()/8) }

// runSession returns why the session ended, or why none could be had.
func (r *remote) runSession(ctx context.Context, greetingTimeout time.Duration) error {
	ctx, end := context.WithCancelCause(ctx)
	defer end(nil)
	present := r.mesh.presence.Load().ctx
	if err := context.Cause(present); err != nil {
		return err
	}
	defer context.AfterFunc(present, func() { end(context.Cause(present)) })()
	heartbeats := r.dialer.dialPatiently(ctx, heartbeatProtocol, r.redialTime(), greetingTimeout)
	if heartbeats.err != nil {
		return heartbeats.err
	}
	s := &session{ctx: ctx, end: end, remote: r, answered: make(chan struct{})}
	r.pongsUntilSteady.Store(pongsAfterStart)

	var wg sync.WaitGroup
	// Losing messages takes the peer down, which tells their senders to repeat.
	wg.Go(func() { end(fmt.Errorf("messages: %w", s.sendMessages())) })
	s.exchangeHeartbeats(heartbeats, end)
	wg.Wait()
	return context.Cause(ctx)
}

func (r *remote) goUp(s *session, boot uint64) {
	last := r.boot.Load()
	if last == boot {
		r.pongsUntilSteady.Store(pongsAfterSilence) // it was taken for down, and was not
	} else {
		r.highestPong.Store(0) // first, so that the new process is never told the old one's
		r.boot.Store(boot)
	}
	r.session.Store(s)
	r.endIfTooOld()
	r.mesh.log.Info("peer is up", "peer", r.node, "rtt", time.Duration(r.rtt.Load()), "restarted", last != 0 && last != boot)
	r.mesh.announce(r.node)
}

func (r *remote) goDown() {
	r.downs.Add(1)
	r.outbox.expire(0)
	r.mesh.announce(r.node)
}

// report keeps the latest problem, and logs only the first of each outage.
func (r *remote) report(err error, wasAlive bool) {
	problem := err.Error()
	switch first := r.problem.Swap(&problem) == nil; {
	case wasAlive:
		r.mesh.log.Warn("peer is down", "peer", r.node, "reason", problem)
	case first:
		r.mesh.log.Info("peer cannot be reached yet", "peer", r.node, "reason", problem)
	}
}

func (r *remote) stats() Stats {
	s := Stats{
		Node:          r.node,
		Alive:         r.session.Load() != nil,
		RTT:           time.Duration(r.rtt.Load()),
		Downs:         r.downs.Load(),
		SentBytes:     r.dialer.traffic.sent.Load(),
		ReceivedBytes: r.dialer.traffic.received.Load(),
	}
	_, s.DroppedMessages = r.outbox.stats()
	if problem := r.problem.Load(); problem != nil && !s.Alive {
		s.Problem = *problem
	}
	return s
}
