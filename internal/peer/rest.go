package peer

// Quick heartbeats between all pairs would be most of what an idle node does, and
// would grow with the cluster. So they are quick only while a peer matters: while
// messages or calls go to it, while someone monitors it, and when its heartbeat is
// overdue. Otherwise they rest, for longer the more peers there are.

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/notify"
)

const (
	// restPerPeer makes a node's resting heartbeats 20 a second, to all peers together.
	restPerPeer = 50 * time.Millisecond
	// A rest of fewer than minRestBeats saves too little to be worth the delay.
	minRestBeats = 3
	// MonitorFor is how long [Mesh.Monitor] lasts.
	MonitorFor = 3 * time.Second
	// minAlarmGap bounds what a node spends on alarms if its links are bad.
	minAlarmGap = time.Second
)

// interest is whether a peer's heartbeats are wanted.
type interest struct {
	// active asks for one heartbeat, and hurry ends a rest for it.
	active atomic.Bool
	hurry  chan struct{}
	// alarmed has a peer that rests sent its next heartbeat at once.
	alarmed chan struct{}
	// monitoredUntil is on the mesh's clock.
	monitoredUntil atomic.Int64
}

// markActive is cheap enough for every message.
func (i *interest) markActive() {
	if !i.active.Load() && !i.active.Swap(true) {
		notify.Wake(i.hurry)
	}
}

// take reports whether a heartbeat is wanted now.
func (i *interest) take(now time.Duration) bool {
	return i.active.Swap(false) || now < time.Duration(i.monitoredUntil.Load())
}

// Monitor has the loss of node noticed within [Config.DownAfter], for the next
// [MonitorFor]. Sending to a node does the same for that moment. Otherwise a loss
// can take 50 ms longer for each node in the cluster.
func (m *Mesh) Monitor(node id.Node) {
	if r := m.remote(node); r != nil {
		r.interest.monitoredUntil.Store(int64(m.clock() + MonitorFor))
		r.interest.markActive()
	}
}

// Answers is [Mesh.Alive], but for a peer that is suspected, or that has left the first
// heartbeat after a rest unanswered for half the time that would take it down.
func (m *Mesh) Answers(node id.Node) bool {
	r := m.remote(node)
	return r != nil && r.session.Load() != nil && !r.doubted.Load() && !r.suspected.Load()
}

func (m *Mesh) clock() time.Duration { return time.Since(m.started) }

// restTime is zero in a cluster too small for rests.
func (m *Mesh) restTime() time.Duration {
	m.mu.RLock()
	defer m.mu.RUnlock()
	if rest := time.Duration(len(m.remotes)-1) * restPerPeer; rest >= minRestBeats*m.downAfter/beatsUntilDown {
		return rest
	}
	return 0
}

// alarm asks after every peer, because one that is overdue is seldom alone: its
// site may be lost, or this node cut off. It asks each only once. Quick heartbeats to all
// would fill a congested network further, and so raise the next alarm.
func (m *Mesh) alarm() {
	now, last, rest := m.clock(), m.alarmedAt.Load(), m.restTime()
	if rest == 0 || now-time.Duration(last) < max(minAlarmGap, rest/4) || !m.alarmedAt.CompareAndSwap(last, int64(now)) {
		return
	}
	m.mu.RLock()
	defer m.mu.RUnlock()
	for _, r := range m.remotes {
		notify.Wake(r.interest.alarmed)
	}
}

// rest sends a heartbeat now and then, until the peer matters again or one is
// overdue. It returns how many beats the peer then has left to answer.
func (p *heartbeats) rest(interval time.Duration) (beatsLeft int64, err error) {
	r := p.session.remote
	timer := time.NewTimer(0)
	defer timer.Stop()
	// Many rests may begin at once, as after an alarm, and the next heartbeats must not come in a burst.
	for pause := rand.N(r.mesh.restTime() + 1); ; {
		rtt := time.Duration(r.rtt.Load())
		timer.Reset(max(pause, interval))
		select {
		case <-timer.C:
			pause = r.mesh.restTime()
		case <-r.interest.alarmed:
			pause = rand.N(r.mesh.restTime() + 1)
		case <-r.interest.hurry:
			return beatsUntilDown + int64(rtt/interval), context.Cause(p.session.ctx)
		case <-p.session.ctx.Done():
			return 0, context.Cause(p.session.ctx)
		}
		sent, err := p.ping()
		if err != nil {
			return 0, err
		}
		for timer.Reset(rtt + interval); !p.hasAnswered(sent); {
			if p.await(timer, p.ponged) || p.session.ctx.Err() != nil {
				r.mesh.alarm()
				return beatsUntilDown, context.Cause(p.session.ctx)
			}
		}
	}
}

// await reports whether the timer came before the other signal and the session's end.
func (p *heartbeats) await(timer *time.Timer, other <-chan struct{}) bool {
	select {
	case <-timer.C:
		return true
	case <-other:
	case <-p.session.ctx.Done():
	}
	return false
}
