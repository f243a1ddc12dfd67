package container

// These are one container's part in the kernel's [hangUps].

import (
	"net"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cilium/ebpf"
)

// hangUpGroups returns the IDs by which the notes know a container and its sidecars, or none if no notes are taken.
func (c *Container) hangUpGroups() (ids []uint64) {
	if c.hangUps == nil {
		return nil
	}
	for _, each := range c.all() {
		id, ok := c.runtime.cgroup.Child(each.ownGroup).ID()
		if !ok {
			return nil
		}
		ids = append(ids, id)
	}
	return ids
}

// ownHangUps is a table that only one container's notes go to. A container gets it at its first connection.
type ownHangUps struct {
	made sync.Once
	// isSettled is set once open has nothing left to do.
	isSettled atomic.Bool
	cgroups   []uint64

	mu    sync.Mutex
	table *ebpf.Map
	// commands has the groups of the running ones, and pastCommands those of the last few.
	commands, pastCommands []uint64
}

// open makes the table, once. If that fails, the shared one has to do.
func (o *ownHangUps) open(h *hangUps, cgroups []uint64) {
	defer o.isSettled.Store(true)
	o.made.Do(func() {
		spec := hangUpTable()
		if processors, err := ebpf.PossibleCPU(); err == nil && h.bounded != nil {
			spec.MaxEntries += uint32(processors) * heldByProcessor // or a few connections could push each other out
		}
		table, err := ebpf.NewMap(spec)
		if err != nil {
			return
		}
		for _, id := range cgroups {
			_ = h.tables.Put(id, table)
		}
		o.mu.Lock()
		defer o.mu.Unlock()
		o.cgroups, o.table = cgroups, table
	})
}

// close waits for the kernel, for some milliseconds.
func (o *ownHangUps) close(h *hangUps) {
	o.made.Do(func() {}) // None is made from now on.
	for _, id := range o.cgroups {
		_ = h.tables.Delete(id)
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.table != nil {
		_ = o.table.Close()
		o.table = nil
	}
}

// groups returns those for which the kernel has the table.
func (o *ownHangUps) groups() []uint64 {
	o.mu.Lock()
	defer o.mu.Unlock()
	if len(o.cgroups) == 0 {
		return nil
	}
	return slices.Concat(o.cgroups, o.commands, o.pastCommands)
}

func (o *ownHangUps) lookUp(key hangUp, fate *closerFate) (found bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.table != nil && o.table.Lookup(key, fate) == nil
}

// openOwnNotes gives the container its own table, if the kernel takes notes.
func (c *Container) openOwnNotes() {
	if !c.ownNotes.isSettled.Load() {
		if groups := c.hangUpGroups(); len(groups) > 0 {
			c.ownNotes.open(c.hangUps, groups)
		}
	}
}

// closerOf returns the kernel's note on a connection that a process in one of some groups has ended.
func (c *Container) closerOf(cgroups []uint64, theirs, ours *net.TCPAddr) (fate closerFate) {
	if len(cgroups) == 0 {
		return closerUnknown
	}
	for _, id := range cgroups {
		key := hangUp{Cgroup: id, TheirPort: uint16(theirs.Port), OurPort: uint16(ours.Port)}
		if c.ownNotes.lookUp(key, &fate) || c.hangUps.connections.Lookup(key, &fate) == nil {
			return fate
		}
	}
	return closerLived
}
