package member

import (
	"slices"

	"github.com/driftwell/driftwell/internal/consensus/driver"
	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/disk"
	"github.com/driftwell/driftwell/internal/replica/diskspace"
)

// mayStartBelowFloor reports whether a run may begin on a full disk. Each run has an overdraft, so one that has had to
// leave must not keep coming back. But a restart of the node is to cost no vote that the member could have kept,
// and only a running member truncates its log, or erases a copy that its group has replaced.
func (m *Member) mayStartBelowFloor() bool {
	freeBytes := m.node.FreeBytes()
	resumes := !m.hasRun.Load() && disk.HasDir(m.node.Disk, m.files.Dir)
	if freeBytes >= diskspace.ResumeBytes && (resumes || m.takeTryAtTruncating(freeBytes)) {
		return true
	}
	return freeBytes >= diskspace.EraseBytes && disk.HasDir(m.node.Disk, m.files.VolumeDir()) && m.copyIsUnwanted()
}

// takeTryAtTruncating reports whether the member's own log has the room that it lacks, and the group has the copies
// with which to do without that log (I7). It says so once with a primary and once without, until the disk
// has had room again.
func (m *Member) takeTryAtTruncating(freeBytes int64) bool {
	logBytes := m.leftLogBytes.Load()
	if m.triedTruncating.Load() || logBytes == 0 || freeBytes+logBytes < diskspace.FloorBytes {
		return false
	}
	members, known := m.askForMembers()
	if !known { // The copies may need its vote in order to catch up.
		return !m.triedVoting.Load() && m.countRunningCopies() > m.Spec().F && !m.triedVoting.Swap(true)
	}
	lacksCopy := func(each driver.MemberStatus) bool { return !each.Up || !each.HasCopy || !each.CaughtUp }
	return len(slices.DeleteFunc(members, lacksCopy)) > m.Spec().F && !m.triedTruncating.Swap(true)
}

func (m *Member) countRunningCopies() (copies int) {
	for _, node := range m.record().Members {
		if said, err := status.Ask(m.ctx, m.node.Peers, node, m.ID); err == nil && said.Running && said.Group.HasCopy {
			copies++
		}
	}
	return copies
}

// copyIsUnwanted asks the primary. The answer is only a reason to start: the group's log decides what is erased.
func (m *Member) copyIsUnwanted() bool {
	members, known := m.askForMembers()
	isOurs := func(each driver.MemberStatus) bool { return each.Node == m.node.Self && each.Kind == driver.Full }
	return known && !slices.ContainsFunc(members, isOurs)
}

func (m *Member) askForMembers() (_ []driver.MemberStatus, known bool) {
	said, err := status.Ask(m.ctx, m.node.Peers, m.record().Primary, m.ID)
	if err != nil || said.Role != status.RolePrimary {
		return nil, false
	}
	return said.Group.Members, true
}
