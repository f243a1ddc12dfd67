package member

import (
	"cmp"
	"maps"

	"github.com/driftwell/driftwell/internal/disk"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/replica/diskspace"
)

// Within watchedBytes of being short, a disk is shared again whenever it has lost lookStepBytes.
const watchedBytes, lookStepBytes = 1 << 30, 16 << 20

// headrooms are in bytes, and never change.
type headrooms struct {
	// ofFiles replaces byTenant for images, imports and scratch files.
	byTenant, ofFiles map[id.Tenant]int64
	largest           int64
	// ofState is how much earlier than a small service the node's largest is refused writes.
	ofState int64
	// outdatedBelow is the free disk at which these must be worked out again.
	outdatedBelow int64
	rations
}

// ShareDisk makes the disk look fuller to the members of tenants that have much of it, so that those give way first, however
// small each of their services is. It must be called about once a second, by one goroutine, with all of the node's members.
func (n *Node) ShareDisk(members []*Member) {
	held := map[id.Tenant]int64{}
	if n.ImageBytes != nil {
		held = n.ImageBytes()
	}
	var cachedBytes int64
	for _, m := range members {
		if tenant := m.Sandbox.Tenant; tenant != "" {
			held[tenant] += m.measureDisk()
		}
		cachedBytes += m.view.Load().cachedBytes()
	}
	n.cachedBytes.Store(cachedBytes)
	next := &headrooms{byTenant: make(map[id.Tenant]int64, len(held))}
	for tenant, bytes := range held {
		next.byTenant[tenant] = diskspace.TenantHeadroomBytes(bytes)
		next.largest = max(next.largest, next.byTenant[tenant])
	}
	for _, m := range members {
		if m.Sandbox.Tenant == "" && (len(held) > 0 || cachedBytes > 0) { // only those have to leave room for it
			m.measureDisk()
		}
		next.ofState = max(next.ofState, diskspace.HeadroomBytes(m.volumeBytes))
	}
	// Files stop well before writes do, which leaves room for others' deploys.
	freeBytes := n.FreeBytes()
	next.ofFiles = maps.Clone(next.byTenant)
	wantedBytes := retainedReserveBytes + next.largest
	for tenant := range n.filesGrowth.excess(held, freeBytes, func(id.Tenant) int64 { return wantedBytes }) {
		next.ofFiles[tenant] = max(next.ofFiles[tenant], freeBytes-stoppedBytes)
	}
	n.writeLimits.raise(next.byTenant, held, freeBytes, diskspace.WriteReserveBytes+next.ofState+next.largest)
	if len(held) > 0 {
		next.outdatedBelow = min(freeBytes-lookStepBytes, wantedBytes+watchedBytes)
	}
	next.rations = rations{Writes: n.writeLimits.rationed, Files: n.filesGrowth.rationed}
	n.headrooms.Store(next)
}

// DiskHasShrunk receives when [Node.ShareDisk] must be called at once, since a burst could fill the disk in a second.
func (n *Node) DiskHasShrunk() <-chan struct{} { return n.diskHasShrunk }

// RoomOfTenant returns how much of roomBytes a new copy of a tenant's can count on. A voter's copy
// has a smaller reserve, and so goes on where [writeLimits] may end any other.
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
	return diskspace.Room(diskspace.Stock, n.FreeBytes(), 0) - n.FileHeadroomOf(tenant)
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

// DiskBytes returns what the member's copy and log take.
func (m *Member) DiskBytes() (bytes int64) {
	v := m.view.Load()
	if v.store != nil {
		bytes = v.store.Stats().DiskBytes
	} else if v.suspended != nil {
		bytes = v.suspended.stats.DiskBytes
	}
	if v.run != nil {
		bytes += v.run.space.LogBytes()
	}
	return bytes
}

// FreeBytes returns how much of the node's disk is free for this member.
func (m *Member) FreeBytes() int64 {
	freeBytes := m.node.FreeBytes()
	if now := m.node.headrooms.Load(); now != nil && freeBytes < now.outdatedBelow {
		notify.Wake(m.node.diskHasShrunk)
	}
	return max(0, freeBytes-m.node.HeadroomOf(m.Sandbox.Tenant))
}
