package member

import (
	"cmp"
	"maps"

	"github.com/driftwell/driftwell/internal/disk"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/replica/diskspace"
)

const (
	// graceBytes is what a tenant may add to a disk that is short.
	graceBytes = 32 << 20
	// A disk is short for tenants' writes once the node's largest service is within marginBytes of being refused.
	// That allows for their grace, and for what they add between two looks.
	marginBytes = 256 << 20
)

// headrooms are in bytes, and never change.
type headrooms struct {
	// ofFiles replaces byTenant for images, imports and scratch files.
	byTenant, ofFiles map[id.Tenant]int64
	largest           int64
	// ofState is how much earlier than a small service the node's largest is refused writes.
	ofState int64
}

// ShareDisk makes the disk look fuller to the members of tenants that have much of it, so that those give way first, however
// small each of their services is. It must be called about once a second, by one goroutine, with all of the node's members.
func (n *Node) ShareDisk(members []*Member) {
	held := map[id.Tenant]int64{}
	if n.ImageBytes != nil {
		held = n.ImageBytes()
	}
	for _, m := range members {
		if tenant := m.Sandbox.Tenant; tenant != "" {
			held[tenant] += m.measureDisk()
		}
	}
	next := &headrooms{byTenant: map[id.Tenant]int64{}}
	for tenant, bytes := range held {
		next.byTenant[tenant] = diskspace.TenantHeadroomBytes(bytes)
		next.largest = max(next.largest, next.byTenant[tenant])
	}
	for _, m := range members {
		if m.Sandbox.Tenant == "" && len(held) > 0 { // only tenants have to leave room for it
			m.measureDisk()
		}
		next.ofState = max(next.ofState, diskspace.HeadroomBytes(m.volumeBytes))
	}
	// Files stop well before writes do, which leaves room for others' deploys.
	freeBytes := n.FreeBytes()
	next.ofFiles = maps.Clone(next.byTenant)
	n.filesGrowth.stop(held, freeBytes, retainedReserveBytes+next.largest, next.ofFiles)
	n.writesGrowth.stop(held, freeBytes, diskspace.WriteReserveBytes+next.ofState+marginBytes+next.largest, next.byTenant)
	n.headrooms.Store(next)
}

// growth knows what each tenant held when the disk last had room.
type growth struct{ heldWithRoom map[id.Tenant]int64 }

// stop makes a disk with less than wantedBytes look full to each tenant that has added to it since it last had room, as package container does for scratch files.
func (g *growth) stop(held map[id.Tenant]int64, freeBytes, wantedBytes int64, headroom map[id.Tenant]int64) {
	kept := g.heldWithRoom
	g.heldWithRoom = maps.Clone(held)
	if kept == nil || freeBytes >= wantedBytes {
		return
	}
	for tenant, bytes := range held {
		g.heldWithRoom[tenant] = min(bytes, kept[tenant])
		if bytes-kept[tenant] > graceBytes {
			headroom[tenant] = max(headroom[tenant], freeBytes-diskspace.WriteReserveBytes+graceBytes)
		}
	}
}

// RoomOfTenant returns how much of roomBytes a new copy of a tenant's can count on. A voter's copy
// has a smaller reserve, and so goes on where [growth.stop] may end any other.
func (n *Node) RoomOfTenant(tenant id.Tenant, roomBytes int64, voter bool) int64 {
	ownBytes := max(0, roomBytes-n.HeadroomOf(tenant))
	if tenant == "" || voter {
		return ownBytes
	}
	// The copy may itself add an eighth of its size to what is wanted.
	return min(ownBytes, diskspace.ForCopy(max(0, roomBytes-n.WantedFreeBytes())*8/9+graceBytes))
}

// FileHeadroomOf returns how much more than [diskspace.ImageReserveBytes] a tenant's images and scratch
// files must leave free, so that they stop before the writes of any tenant that has less of the disk.
func (n *Node) FileHeadroomOf(tenant id.Tenant) int64 {
	if tenant == "" {
		return 0
	}
	now := cmp.Or(n.headrooms.Load(), &headrooms{})
	return now.ofFiles[tenant] + now.ofState
}

// FileRoomOf returns how much a tenant's scratch files may still grow. It may be negative.
func (n *Node) FileRoomOf(tenant id.Tenant) int64 {
	return n.FreeBytes() - diskspace.ImageReserveBytes - n.FileHeadroomOf(tenant)
}

// BeginUpload returns how much of [Node.FileRoomOf] an image or an import that a tenant sends must leave for others', and what to call once it has ended.
func (n *Node) BeginUpload(tenant id.Tenant) (othersBytes int64, end func()) {
	if tenant == "" {
		return 0, func() {}
	}
	return n.uploads.Begin(tenant, n.FileRoomOf(tenant))
}

// BeginImage is [Node.BeginUpload] with [Node.FileHeadroomOf] added.
func (n *Node) BeginImage(tenant id.Tenant) (headroomBytes int64, end func()) {
	othersBytes, end := n.BeginUpload(tenant)
	return n.FileHeadroomOf(tenant) + othersBytes, end
}

// HeadroomOf returns how much of the free disk a tenant's members must do without.
func (n *Node) HeadroomOf(tenant id.Tenant) int64 {
	return cmp.Or(n.headrooms.Load(), &headrooms{}).byTenant[tenant]
}

// WantedFreeBytes is the free disk that retained copies and tenants' scratch directories must leave, so that no member is refused for their sake.
func (n *Node) WantedFreeBytes() int64 {
	return retainedReserveBytes + cmp.Or(n.headrooms.Load(), &headrooms{}).largest
}

// SpareBytes returns how much more is free than that, once retained copies have given way. It may be negative.
func (n *Node) SpareBytes() int64 {
	wantedBytes := n.WantedFreeBytes()
	if n.FreeBytes() < wantedBytes {
		n.SweepRetained(wantedBytes)
	}
	return n.FreeBytes() - wantedBytes
}

// measureDisk counts the volume and the log. It looks at the files of a closed volume only once.
func (m *Member) measureDisk() int64 {
	v := m.view.Load()
	if v.store != nil {
		m.volumeBytes, m.volumeMeasured = v.store.Stats().DiskBytes, false
	} else if !m.volumeMeasured {
		m.volumeBytes, m.volumeMeasured = disk.UsedBytes(m.files.VolumeDir()), true
	}
	if v.run == nil {
		return m.volumeBytes
	}
	return m.volumeBytes + v.run.space.LogBytes()
}

// FreeBytes returns how much of the node's disk is free for this member.
func (m *Member) FreeBytes() int64 {
	return max(0, m.node.FreeBytes()-m.node.HeadroomOf(m.Sandbox.Tenant))
}
