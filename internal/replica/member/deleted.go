package member

// What a node may erase of a service whose deletion it has only read of. No clock has a say in that.

import (
	"fmt"

	"github.com/driftwell/driftwell/internal/consensus/driver"
	"github.com/driftwell/driftwell/internal/consensus/group"
	"github.com/driftwell/driftwell/internal/consensus/wal"
	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/operator"
	"github.com/driftwell/driftwell/internal/disk"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/replica/entry"
)

// PrecedesDeletion reports whether all that the node has in place of a deleted incarnation is known to have come before
// the tombstone in its group's log. That holds for a member that was merely behind. It does not if the group never
// committed a tombstone, or if the member's history has parted from the deleted one, as after a restore.
func (n *Node) PrecedesDeletion(record catalog.Service, service id.Service) bool {
	files := n.Files(service)
	if files.NeverServed() || record.EndingOf(service).Unready {
		return true // It has taken no write.
	}
	// A tombstone of cluster version 1 does not say which history it ended.
	confirmed := !record.DeletedByForce(service) && record.EndingOf(service).Incarnation != 0
	log, unread, done, err := n.Logs.furthest(service.String())
	if err != nil {
		return false
	}
	defer func() { _ = done() }() // What has been read is sound.
	saved := savedConfiguration(log)
	if saved == nil || unread != "" || n.Logs.isDamaged(service.String()) { // Nothing says of which history it is.
		return confirmed && saved == nil && disk.LacksDir(n.Disk, files.VolumeDir())
	}
	return confirmed && record.EndedAfter(service, saved.Lineage()) || hasTombstone(log)
}

// SetLateCopyAside is [Member.SetCopyAside] for a service that was deleted.
func (m *Member) SetLateCopyAside(why string) error {
	n, dir := m.node, m.files.VolumeDir()
	// The member may have left its group, or an earlier try may have failed only after it had moved the directory.
	if disk.LacksDir(n.Disk, m.files.Dir) || disk.LacksDir(n.Disk, dir) && n.SetAside.HasLate(m.ID) {
		return nil
	}
	if err := n.SetAside.MarkLate(dir); err != nil {
		return fmt.Errorf("set the copy of %s aside: %w", m.ID, err)
	}
	return m.SetCopyAside(why)
}

func savedConfiguration(log *wal.Log) *group.Configuration {
	if log == nil {
		return nil
	}
	return group.SavedConfiguration(log.State())
}

// hasTombstone need not ask whether that has committed. Either way, no later write in this log has taken effect.
func hasTombstone(log *wal.Log) (found bool) {
	var r operator.Remains
	_, _ = describeLog(&r, log)
	for _, stretch := range r.Log {
		_ = driver.Replay(log, stretch.After.Mark(), stretch.Ends[len(stretch.Ends)-1].Index, func(e driver.Entry) error {
			decoded, err := entry.Decode(e.Data)
			found = found || err == nil && decoded.Kind == entry.Tombstone
			return nil
		})
	}
	return found
}
