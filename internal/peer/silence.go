package peer

// A peer that falls silent is down at once, and the calls and streams between the two end, since a failover waits for
// that. But it may only be short of CPU, and to close everything would make it find all its peers down too, and ask
// it for handshakes. So the connections for heartbeats and messages linger, and the next pong brings it up again.

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/driftwell/driftwell/internal/id"
)

// lingerBeats is for how many beats they do. After a longer partition, TCP would wait longer to send again than a new
// connection takes.
const lingerBeats = 3 * beatsUntilDown

var errGivenUp = errors.New("it has begun a new session")

// standing is whether the peer of one session's heartbeats is up.
type standing struct {
	mu sync.Mutex
	// calls is for the present stretch in which the peer is up, or else for the next. Only it has lanes.
	calls    *session
	endCalls context.CancelCauseFunc
	isUp     bool
}

// prepareCalls makes the lanes for the next stretch. They end with it, or with the whole session.
func (p *heartbeats) prepareCalls() {
	ctx, end := context.WithCancelCause(p.session.ctx)
	p.calls, p.endCalls = &session{ctx: ctx, end: p.session.end, remote: p.session.remote, heartbeats: p}, end
	p.calls.callLane(0) // so that the first call does not wait for handshakes
}

// rise takes the peer to be up, if it was not.
func (p *heartbeats) rise(boot uint64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.isUp || p.session.ctx.Err() != nil {
		return
	}
	if p.calls == nil {
		p.prepareCalls()
	}
	p.isUp = true
	p.session.remote.lingering.Store(nil)
	p.session.remote.goUp(p.calls, boot)
}

// linger takes a silent peer to be down, and reports whether to wait another beat for its pong.
func (p *heartbeats) linger(beatsLeft int64) bool {
	// If only its pings have been coming, this connection is stuck, and a new one will do better.
	isStuck := time.Duration(p.heardAt.Load()-p.pongedAt.Load()) > beatsUntilDown*p.interval()
	if isStuck || p.pongedAt.Load() == 0 || beatsLeft < -lingerBeats {
		return false
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if r := p.session.remote; p.isUp {
		r.lingering.Store(p.session)
		r.session.Store(nil)
		p.endCalls(errSilent)
		p.isUp, p.calls = false, nil
		r.interest.markActive()
		r.report(errSilent, true)
		r.mesh.server.inbound.closeCallsFrom(r.node)
		r.goDown()
	}
	return true
}

// Lingers reports whether a node is down, but may only be late. If it comes up next, it has not restarted, and has
// lost no message but those that were unsent as it went down. If not, the callers of [Mesh.OnSuspicion] are told.
func (m *Mesh) Lingers(node id.Node) bool {
	r := m.remote(node)
	return r != nil && r.lingering.Load() != nil
}

// endLingering is for a peer that has connected anew, as after a restart. No pong will come on the old connection.
func (m *Mesh) endLingering(node id.Node) {
	if r := m.remote(node); r != nil {
		if s := r.lingering.Load(); s != nil {
			s.end(errGivenUp)
		}
	}
}
