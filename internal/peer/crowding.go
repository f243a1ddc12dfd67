package peer

// A link that is full drops heartbeats, or holds them in its queue, while it carries all else. So a peer whose pong is
// overdue is alive as long as other bytes move and the heartbeats' own do not. Both halves matter. The kernel of a
// frozen process acknowledges all, pings included, and a peer that cannot hear this node sends all, pings included.
// Neither is given any more time than a dead one. See journal/full-links.md.

import "time"

// tendEvery is long enough for a narrow link to show its rate.
const tendEvery = 500 * time.Millisecond

// crowding is what the heartbeats know of the other connections to their peer.
type crowding struct {
	// progress is [socket.Path.TakeProgress] for all of them.
	progress func() (arrived, delivered bool)
	// arePingsHeldUp is about this node's pings, and arePingsComing about the peer's.
	arePingsHeldUp, arePingsComing func() bool
	// isWatching says that progress was asked at the last beat.
	isWatching bool
}

func (p *heartbeats) watchCrowding(conn heldUpConn) {
	r := p.session.remote
	from := r.mesh.server.sender(r.node)
	p.crowding = crowding{
		progress: func() (bool, bool) {
			arrived, delivered := r.dialer.path.TakeProgress()
			alsoArrived, alsoDelivered := from.path.TakeProgress()
			return arrived || alsoArrived, delivered || alsoDelivered
		},
		arePingsHeldUp: conn.IsHeldUp,
		arePingsComing: func() bool { return r.mesh.clock()-time.Duration(from.pingedAt.Load()) < p.interval()*3/2 },
	}
}

// tendRecoveries looks after the connections that have overrun the link.
func (p *heartbeats) tendRecoveries() {
	if r := p.session.remote; time.Since(p.tendedAt) >= tendEvery {
		p.tendedAt = time.Now()
		r.dialer.path.TendRecoveries(stalledAfter)
		r.mesh.server.sender(r.node).path.TendRecoveries(stalledAfter)
	}
}

type heldUpConn interface{ IsHeldUp() bool }

// isCrowdedOut is asked at each beat, and reports whether the link's other traffic explains why no pong has come.
func (c *crowding) isCrowdedOut(isOverdue bool) bool {
	wasWatching := c.isWatching
	c.isWatching = isOverdue
	if !isOverdue {
		return false
	}
	arrived, delivered := c.progress()
	return wasWatching && (arrived && !c.arePingsComing() || delivered && c.arePingsHeldUp())
}

// heedCrowding gives the peer its whole timeout again if a full link hides its pongs, but not for ever: a connection
// that is stuck for good must end. Such a link is not steady.
func (p *heartbeats) heedCrowding() {
	r, pongedAt := p.session.remote, time.Duration(p.pongedAt.Load())
	silence := time.Since(p.start) - pongedAt
	isOverdue := pongedAt > 0 && silence > p.interval() && silence < stalledAfter && r.lingering.Load() == nil
	if p.crowding.isCrowdedOut(isOverdue) {
		// TCP doubles its wait at each loss, so it may stay silent for as long again once the link is free.
		backoff := min(silence, stalledAfter-silence)
		p.beatsLeft.Store(max(p.beatsLeft.Load(), beatsUntilDown+int64(backoff/p.interval())))
		r.pongsUntilSteady.Store(pongsAfterSilence)
		r.doubted.Store(false)
		r.setSuspected(false)
	}
}
