package member

// An open copy keeps its files' names, its block lists and its newest blocks in the node's own memory, and a backup
// cannot refuse what has committed. So a copy of a tenant that has too much there stops, as it would on a full disk.

import (
	"fmt"

	"github.com/driftwell/driftwell/internal/fair"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/replica/namememory"
	"github.com/driftwell/driftwell/internal/state/volume"
)

// ShareHeap stops as many of tenants' members as must be for the rest to be within [Config.Heap], and lets those
// that fit again rejoin. It must be called about once a second, by one goroutine, with all of the node's members.
func (n *Node) ShareHeap(members []*Member) {
	if n.Heap == (fair.Share{}) {
		return
	}
	held := map[id.Tenant]map[*Member]int64{}
	for _, m := range members {
		if tenant := m.Sandbox.Tenant; tenant != "" && m.measureHeap() > 0 {
			if held[tenant] == nil {
				held[tenant] = map[*Member]int64{}
			}
			held[tenant][m] = m.heapBytes
		}
	}
	overdrawn := fair.Overdrawn(held, n.Heap)
	for _, m := range members {
		overdraft, over := overdrawn[m]
		if !over {
			m.noHeap.Store(nil)
			continue
		}
		if m.noHeap.Load() == nil { // one reason, and so one event, for as long as it lasts
			m.noHeap.Store(new(fmt.Errorf("there is no room for its copy, because %s", overdraft.Explain("memory for lists of files and blocks"))))
		}
		if r := m.view.Load().run; r != nil {
			r.fail(*m.noHeap.Load())
		}
	}
}

// measureHeap counts a member that is between runs as what it would take to open its copy again.
func (m *Member) measureHeap() int64 {
	if v := m.view.Load(); v.countedStore() != nil {
		stats := v.store.Stats()
		m.heapBytes = stats.TreeBytes + stats.MemoryBytes
	} else if v.run != nil && m.noHeap.Load() == nil {
		m.heapBytes = 0
	}
	return m.heapBytes
}

// CountNames brings the account of the copies' names up to date. It is called as [Node.ShareHeap] is.
func (n *Node) CountNames(members []*Member) {
	if n.MemoryBytes == nil {
		return
	}
	held := make(map[*namememory.Share]int64, len(members))
	for _, m := range members {
		held[m.names] = 0
		if s := m.view.Load().countedStore(); s != nil {
			held[m.names] = s.Stats().NameBytes
		}
	}
	memoryBytes := n.MemoryBytes()
	n.sleepers.recount(memoryBytes, members)
	n.names.SetMemory(memoryBytes)
	n.names.Recount(held)
}

// NameLimitBytes is [namememory.Share.LimitBytes] for a service that has no member here.
func (n *Node) NameLimitBytes() int64 { return n.names.NewShare().LimitBytes() }

// openVolume opens the member's copy, unless its names would end the node. Call end once [Node.CountNames] is about to
// see it.
func (m *Member) openVolume() (_ *volume.Volume, end func(), _ error) {
	options, load := m.volumeOptions(), m.names.BeginOpening()
	options.AdmitNames = load.Admit
	v, err := m.files.Open(options)
	var openBytes int64
	if err == nil {
		openBytes = v.Stats().NameBytes
	}
	return v, func() { load.End(openBytes) }, err
}
