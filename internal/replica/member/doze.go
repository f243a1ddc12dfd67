package member

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftwell/driftwell/internal/control/telemetry"
	"github.com/driftwell/driftwell/internal/fair"
	"github.com/driftwell/driftwell/internal/replica/diskspace"
	"github.com/driftwell/driftwell/internal/replica/lifecycle"
	"github.com/driftwell/driftwell/internal/replica/store"
	"github.com/driftwell/driftwell/internal/socket"
	"github.com/driftwell/driftwell/internal/threads"
)

const (
	// dozersPerCPU bounds the mounts, threads and goroutines that dozing apps keep.
	dozersPerCPU = 48
	// Each keeps about dozerDescriptors, and together they may have one in dozersDescriptorShare of the node's.
	dozerDescriptors, dozersDescriptorShare = 20, 8
	// dozersCPUShare is the part of the node's processors that their timers may use.
	dozersCPUShare = 0.02
)

// dozers is a node's account of its dozing apps.
type dozers struct {
	// turns has their starts go one at a time, and faster only while processors are idle.
	turns *fair.Pacer
	// kept has those that the last look left.
	kept atomic.Pointer[[]lifecycle.Dozer]
}

func (d *dozers) lastKept() []lifecycle.Dozer {
	if kept := d.kept.Load(); kept != nil {
		return *kept
	}
	return nil
}

// dozing is [leader.Leader.Dozing].
func (v *view) dozing() (needsCopy, isReady bool) {
	if v.lead == nil {
		return false, false
	}
	return v.lead.Dozing()
}

// countedStore returns the open copy, unless that is only for an app that dozes. Such a copy counts with its app, and
// gives way with it, so it must not cost a service that is in use its share of the node's memory.
func (v *view) countedStore() *store.Store {
	if dozes, _ := v.dozing(); dozes && !v.awake {
		return nil
	}
	return v.store
}

// takeDozeTurn waits until the node can afford a start for which nobody waits. The caller must call leave in any case.
func (m *Member) takeDozeTurn(ctx context.Context, d lifecycle.Dozer) (leave func(), isAdmitted bool) {
	n := m.node
	admits := func() bool { return ctx.Err() == nil && n.roomForDozers().Admits(n.dozers.lastKept(), d) }
	if !admits() {
		return func() {}, false
	}
	endTurn := sync.OnceFunc(n.dozers.turns.Enter(ctx, func() int64 { return int64(d.Start) }))
	m.yieldToStarts(ctx)
	lapse := time.AfterFunc(max(longestWakeTurn, 2*d.Start), endTurn) // A start that hangs holds up no other.
	return func() { lapse.Stop(); endTurn() }, admits()
}

func (n *Node) roomForDozers() lifecycle.Room {
	room := lifecycle.Room{
		Apps: min(dozersPerCPU*threads.Most(), int(socket.MaxDescriptors()/dozersDescriptorShare/dozerDescriptors)),
		CPUs: dozersCPUShare * float64(threads.Most()), FreeBytes: telemetry.FreeMemoryBytes(),
	}
	if n.MemoryBytes != nil {
		room.MemoryBytes = n.MemoryBytes()
	}
	if n.Limits.Reached() != "" || n.FreeBytes() < diskspace.ImageReserveBytes {
		room.Apps = 0
	}
	return room
}

// LimitDozing stops the dozing apps for which the node has no room. It must be called about once a second.
func (n *Node) LimitDozing(members []*Member) {
	var all []lifecycle.Dozer
	for _, m := range members {
		if lead := m.view.Load().lead; lead != nil {
			if d, dozes := lead.WeighDozer(); dozes {
				all = append(all, d)
			}
		}
	}
	n.dozers.kept.Store(&all)
	if len(all) == 0 {
		return
	}
	for _, d := range n.roomForDozers().Excess(all) {
		d.End()
	}
}

// DozingBytes returns the memory of the dozing apps. They give it up within a second when it is needed.
func (n *Node) DozingBytes() (bytes int64) {
	for _, d := range n.dozers.lastKept() {
		bytes += d.Bytes
	}
	return bytes
}
