package member

// A node that is only late is down for a moment, while its connections linger (peer/silence.go). Each of its sleeping
// groups would then elect a leader, open copies, tell the catalog and end its doze, and so make more nodes late. So a
// member that sleeps excuses a node for as long as it lingers, and its group never hears of one that comes back.
//
// No promise rests on who is taken for alive. But a group repeats lost messages only when it hears of a change. So a
// member excuses nobody once its group has sent anything, and then tells it all that it has kept back.

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftwell/driftwell/internal/id"
)

// quietAfter is longer than a message can wait unsent for a peer that is not yet down.
const quietAfter = 5 * time.Second

type excuses struct {
	// isStirred is set when the group sends or receives a message, or finds a node down. The next tick moves that to
	// stirredAt, so that no message has to read the clock.
	isStirred atomic.Bool
	stirredAt atomic.Int64
	// count is that of nodes, for those who take no lock.
	count atomic.Int32
	mu    sync.Mutex
	nodes map[id.Node]bool
}

func (e *excuses) tick(now time.Duration) {
	if e.isStirred.Load() {
		e.stirredAt.Store(int64(now))
		e.isStirred.Store(false)
	}
}

func (e *excuses) has(node id.Node) bool {
	if e.count.Load() == 0 {
		return false
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.nodes[node]
}

// set reports whether the node was excused before.
func (e *excuses) set(node id.Node, isExcused bool) (was bool) {
	e.mu.Lock()
	defer e.mu.Unlock()
	was = e.nodes[node]
	delete(e.nodes, node)
	if isExcused && e.nodes == nil {
		e.nodes = map[id.Node]bool{node: true}
	} else if isExcused {
		e.nodes[node] = true
	}
	e.count.Store(int32(len(e.nodes)))
	return was
}

// isAtRest reports whether nothing waits for the member, and no message of its group can be on its way.
func (m *Member) isAtRest() bool {
	v := m.view.Load()
	isQuiet := !m.excuses.isStirred.Load() && m.node.Clock()-time.Duration(m.excuses.stirredAt.Load()) >= quietAfter
	return !v.awake && v.standing.leader.Node != "" && isQuiet
}

// keepsBack reports whether the group need not hear that a node has gone down or come up.
func (m *Member) keepsBack(node id.Node) bool {
	if m.node.Peers.Lingers(node) {
		m.excuses.set(node, true) // first, so that whoever stirs the member from now on finds it
		if m.isAtRest() {
			return true
		}
	}
	wasExcused := m.excuses.set(node, false)
	return wasExcused && m.node.Peers.Alive(node) && m.isAtRest()
}

// stir notes that the group is at work. It never blocks.
func (m *Member) stir() {
	if !m.excuses.isStirred.Load() {
		m.excuses.isStirred.Store(true)
	}
	m.endExcuses()
}

// endExcuses never blocks, and may be called under any lock.
func (m *Member) endExcuses() {
	if m.excuses.count.Load() == 0 {
		return
	}
	m.excuses.mu.Lock()
	defer m.excuses.mu.Unlock()
	for node := range m.excuses.nodes {
		go m.tellOfLiveness(node)
	}
	m.excuses.nodes = nil
	m.excuses.count.Store(0)
}
