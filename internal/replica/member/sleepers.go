package member

// The loss of a node gives every group that it was in something to do, all at once. Together, the open copies of those
// that sleep can take many times the node's memory. So they get a part of it, and take turns when that is used up.
// Whatever a client or an operator waits for takes no turn.

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/replica/lifecycle"
	"github.com/driftwell/driftwell/internal/state/volume"
)

const (
	// Sleepers' open copies get one part in sleepersShare of the node's memory, which is half of what all names get.
	sleepersShare = 8
	// emptyCopyBytes is about what an open copy and its leader take, beside its files.
	emptyCopyBytes = 512 << 10
	// stuckAfter lets one more copy open if none has for so long, since those that are open may be waiting for it.
	stuckAfter = 10 * time.Second
	// A leader that has given up its turn asks for another after a quarter of the time since it first did, within these.
	leastPutOff, mostPutOff = 2 * time.Second, 30 * time.Second
)

// sleeperRoom is the memory for the open copies of a node's sleeping members. The zero sleeperRoom has no limit.
type sleeperRoom struct {
	// isCrowded is set while copies wait, or too many are open.
	isCrowded atomic.Bool

	mu                    sync.Mutex
	limitBytes, heldBytes int64
	// held has the copies that are open. opening has those that are about to be, which no count can see yet.
	held       map[*Member]int64
	opening    map[*Member]bool
	waiting    []*sleeperTurn
	admittedAt time.Time
}

type sleeperTurn struct {
	member   *Member
	bytes    int64
	leads    bool
	admitted chan struct{}
}

func openBytes(stats volume.Stats) int64 { return emptyCopyBytes + stats.TreeBytes }

// enter waits for a turn, or until ctx ends. Followers go first, since leaders elsewhere may be waiting for them.
func (r *sleeperRoom) enter(ctx context.Context, m *Member, bytes int64, leads bool) {
	turn := &sleeperTurn{m, bytes, leads, make(chan struct{})}
	r.update(func() {
		at := slices.IndexFunc(r.waiting, func(other *sleeperTurn) bool { return other.leads && !leads })
		if at < 0 {
			at = len(r.waiting)
		}
		if len(r.waiting) == 0 {
			r.admittedAt = time.Now()
		}
		r.waiting = slices.Insert(r.waiting, at, turn)
	})
	if !notify.Await(ctx, turn.admitted) {
		r.update(func() { r.waiting = slices.DeleteFunc(r.waiting, func(t *sleeperTurn) bool { return t == turn }) })
	}
}

// note takes what a member's copy holds while it sleeps, which is zero if it is closed or in use. It is for when an
// opening or a suspension has ended.
func (r *sleeperRoom) note(m *Member, bytes int64) {
	r.update(func() { delete(r.opening, m); r.set(m, bytes) })
}

func (r *sleeperRoom) set(m *Member, bytes int64) {
	r.heldBytes += bytes - r.held[m]
	r.held[m] = bytes
	if bytes == 0 {
		delete(r.held, m)
	}
}

// update makes a change, and admits those for which there then is room.
func (r *sleeperRoom) update(change func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.held == nil {
		r.held, r.opening = map[*Member]int64{}, map[*Member]bool{}
	}
	for change(); len(r.waiting) > 0; r.waiting = r.waiting[1:] {
		turn := r.waiting[0]
		if !r.fits(turn.bytes) && r.heldBytes > 0 && time.Since(r.admittedAt) < stuckAfter {
			break
		}
		r.set(turn.member, turn.bytes)
		r.opening[turn.member], r.admittedAt = true, time.Now()
		close(turn.admitted)
	}
	r.isCrowded.Store(len(r.waiting) > 0 || !r.fits(0) && len(r.held) > 1)
}

func (r *sleeperRoom) fits(bytes int64) bool {
	return r.limitBytes == 0 || r.heldBytes+bytes <= r.limitBytes
}

// recount takes the node's memory, and what each member that holds any of it holds.
func (r *sleeperRoom) recount(memoryBytes int64, members []*Member) {
	held := map[*Member]int64{}
	for _, m := range members {
		if bytes := m.view.Load().sleepingBytes(); bytes > 0 {
			held[m] = bytes
		}
	}
	r.update(func() {
		for m := range r.opening {
			held[m] = r.held[m]
		}
		r.limitBytes, r.held, r.heldBytes = memoryBytes/sleepersShare, held, 0
		for _, bytes := range held {
			r.heldBytes += bytes
		}
	})
}

// sleepingBytes leaves out the copy of an app that dozes, which [Node.LimitDozing] bounds.
func (v *view) sleepingBytes() int64 {
	if dozes, _ := v.dozing(); v.store == nil || v.awake || dozes {
		return 0
	}
	return openBytes(v.store.Stats())
}

// awaitRoomToOpen returns when a suspended copy may be opened.
func (m *Member) awaitRoomToOpen(v view) {
	ctx, cancel := context.WithCancel(m.ctx)
	defer cancel()
	m.step(func() { m.endWaitForRoom = cancel })
	defer m.step(func() { m.endWaitForRoom = nil })
	if ctx.Err() == nil {
		m.node.sleepers.enter(ctx, m, openBytes(v.suspended.stats), v.state == lifecycle.Leading)
	}
}

// putOff is the wait of a leader that was suspended before its group was at rest.
type putOff struct{ since, until time.Duration }

// noteSuspension has a leader that leaves work undone look at its group again later.
func (r *run) noteSuspension(isAtRest bool) {
	if isAtRest {
		r.putOff.Store(nil)
		return
	}
	now := r.node.Clock()
	next := &putOff{since: now}
	if last := r.putOff.Load(); last != nil && now-last.until < 2*mostPutOff {
		next.since = last.since
	}
	next.until = now + min(max((now-next.since)/4, leastPutOff), mostPutOff)
	r.putOff.Store(next)
}

func (r *run) isDueAnotherTurn(v *view) bool {
	wait := r.putOff.Load()
	return wait != nil && v.suspended != nil && v.state == lifecycle.Leading && r.node.Clock() >= wait.until
}
