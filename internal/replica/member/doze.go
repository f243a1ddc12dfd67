package member

import (
	"github.com/driftwell/driftwell/internal/control/telemetry"
	"github.com/driftwell/driftwell/internal/replica/lifecycle"
	"github.com/driftwell/driftwell/internal/threads"
)

// dozersPerCPU bounds the descriptors, goroutines and timers that dozing apps keep.
const dozersPerCPU = 32

func (v *view) dozer() (_ lifecycle.Dozer, dozes bool) {
	if v.lead == nil {
		return lifecycle.Dozer{}, false
	}
	return v.lead.Dozer()
}

// LimitDozing has the apps sleep for which the node has no room. It must be called about once a second.
func (n *Node) LimitDozing(members []*Member) {
	var dozers []lifecycle.Dozer
	for _, m := range members {
		if d, dozes := m.view.Load().dozer(); dozes {
			dozers = append(dozers, d)
		}
	}
	if len(dozers) == 0 {
		return
	}
	room := lifecycle.Room{Apps: dozersPerCPU * threads.Most(), FreeBytes: telemetry.FreeMemoryBytes()}
	if n.MemoryBytes != nil {
		room.MemoryBytes = n.MemoryBytes()
	}
	if n.Limits.Reached() != "" {
		room.Apps = 0
	}
	for _, d := range room.Excess(dozers) {
		d.End()
	}
}
