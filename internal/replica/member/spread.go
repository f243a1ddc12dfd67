package member

// A group is founded with one member, which is a quorum by itself. Until it has spread to f+1 sites,
// the loss of one disk could undo a commit. It never shrinks below that again (I7).
// So nothing leaves its app until then: no response, no byte of a connection or a command, and no call or job.

import (
	"context"
	"fmt"
	"time"

	"github.com/driftwell/driftwell/internal/consensus/driver"
	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/notify"
)

// checkSpread returns why nothing may be acknowledged yet, or nil.
func (r *run) checkSpread() error {
	if r.spread.Load() {
		return nil
	}
	status := r.driver.Status()
	voters, voting, copied := 0, map[id.Site]bool{}, map[id.Site]bool{}
	for _, m := range status.Members {
		if m.Voter {
			voters, voting[m.Site] = voters+1, true
		}
		if m.Kind == driver.Full && m.Checkpointed {
			copied[m.Site] = true
		}
	}
	f, quorumSites := r.Spec().F, voters/2+1-(voters-len(voting))
	if status.Configuration != nil {
		f = status.Configuration.F
	}
	if f > 0 && (quorumSites <= f || len(copied) <= f) {
		return &exchange.Refused{Code: exchange.Starting, Reason: fmt.Sprintf("the service takes no writes, nor reads while enough sites are up, until it has copies at %d sites and voters at %d", f+1, max(f+1, 2*f))}
	}
	if !r.spread.Swap(true) {
		r.changed.Broadcast()
	}
	return nil
}

// AwaitsSpread reports whether a new service's app may not start yet. It could call out as it starts, and would give
// up on a call that had to wait for the first copies.
func (m *Member) AwaitsSpread() bool {
	isNew := m.isBeingFounded.Load() && !m.wasSuccessor.Load() && m.Sandbox.Creating()
	return isNew && m.Spec().MayCall() && !m.hasSpread()
}

// awaitLasting holds a call until the group has spread. An instance must also be ready, since any client's retry would
// make one afresh whose founding was given up. So its founder is told that it need not wait for the app's health.
func (m *Member) awaitLasting(ctx context.Context) bool {
	const firstPause, longestPause = time.Millisecond, 200 * time.Millisecond
	m.heldCalls.Add(1)
	defer m.heldCalls.Add(-1)
	for pause := new(notify.Backoff); !m.isLasting(); {
		if !notify.Sleep(ctx, pause.Next(firstPause, longestPause)) {
			return false
		}
	}
	return true
}

func (m *Member) isLasting() bool { return m.hasSpread() && !m.mayBeGivenUp() }

func (m *Member) hasSpread() bool {
	r := m.view.Load().run
	return r != nil && r.checkSpread() == nil
}

func (m *Member) mayBeGivenUp() bool {
	if !m.isBeingFounded.Load() || !id.IsInstance(m.ID.Name) {
		return false
	}
	m.record()
	return m.isBeingFounded.Load()
}

// isStartedEnough reports whether the app may get no further until its founding or its recovery is over.
func (m *Member) isStartedEnough() bool { return m.heldCalls.Load() > 0 && !m.isLasting() }

// maySpread reports whether enough sites are up. Reads then wait too, since the founder's log may have ended in a write that no
// other disk has. Otherwise more than f sites have failed, and a service that only reads is better than none.
func (r *run) maySpread() bool {
	up := map[id.Site]bool{r.node.Site: true}
	for _, node := range r.node.Catalog.Nodes() {
		if r.node.Peers.Alive(node.Name) {
			up[node.Site] = true
		}
	}
	return len(up) >= 2*r.Spec().F
}
