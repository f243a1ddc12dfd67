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
// and only a running member erases a copy that its group has replaced.
func (m *Member) mayStartBelowFloor() bool {
	freeBytes := m.node.FreeBytes()
	resumes := !m.hasRun.Load() && disk.HasDir(m.node.Disk, m.files.Dir)
	if resumes && freeBytes >= diskspace.ResumeBytes {
		return true
	}
	return freeBytes >= diskspace.EraseBytes && disk.HasDir(m.node.Disk, m.files.VolumeDir()) && m.copyIsUnwanted()
}

// copyIsUnwanted asks the primary. The answer is only a reason to start: the group's log decides what is erased.
func (m *Member) copyIsUnwanted() bool {
	record := m.record()
	said, err := status.Ask(m.ctx, m.node.Peers, record.Primary, m.ID)
	isOurs := func(each driver.MemberStatus) bool { return each.Node == m.node.Self && each.Kind == driver.Full }
	return err == nil && said.Role == status.RolePrimary && !slices.ContainsFunc(said.Group.Members, isOurs)
}
