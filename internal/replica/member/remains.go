package member

// What is left of a group that has ended: a copy, and logs that may go beyond it. Nobody
// knows which of those entries committed, so none is dropped.

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"syscall"

	"github.com/driftwell/driftwell/internal/consensus/driver"
	"github.com/driftwell/driftwell/internal/consensus/group"
	"github.com/driftwell/driftwell/internal/consensus/wal"
	"github.com/driftwell/driftwell/internal/control/operator"
	"github.com/driftwell/driftwell/internal/disk"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/replica/follow"
	"github.com/driftwell/driftwell/internal/replica/store"
	"github.com/driftwell/driftwell/internal/state/volume"
)

const (
	// readTries is how often an entry must fail to be read before it counts as lost.
	readTries      = 3
	readBatchBytes = 1 << 20
)

// SurveyLog reads the node's log of a service, to find out what can be had from it.
func (n *Node) SurveyLog(service id.Service) (operator.Remains, error) {
	r := operator.Remains{Node: n.Self, Source: service}
	logs, err := n.Logs.Get()
	if err != nil || !slices.Contains(logs.Names(), service.String()) {
		return r, err
	}
	log := logs.Log(service.String())
	r.Configuration, r.Forked = group.Saved(log.State())
	var open *operator.Stretch
	for next, end := log.First(), log.Last()+1; next < end; {
		entries := readOn(log, next, end)
		term, err := log.Term(next - 1)
		if len(entries) == 0 || err != nil {
			next, open = next+1, nil
			continue
		}
		if open == nil {
			r.Log = append(r.Log, operator.Stretch{After: group.Position{Index: next - 1, Term: term}})
			open = &r.Log[len(r.Log)-1]
		}
		for _, e := range entries {
			if last := len(open.Ends) - 1; last >= 0 && open.Ends[last].Term == e.Term {
				open.Ends = open.Ends[:last]
			}
			open.Ends = append(open.Ends, group.Position{Index: e.Index, Term: e.Term})
		}
		next += id.Index(len(entries))
	}
	r.LogEnd.Index = log.Last()
	r.LogEnd.Term, err = log.Term(r.LogEnd.Index)
	return r, errors.Join(err, logs.Err())
}

// readOn returns some entries from next on, or none if that one is lost.
func readOn(log *wal.Log, next, end id.Index) []wal.Entry {
	entries, err := log.Entries(next, end, readBatchBytes)
	for try := 0; err != nil && try < readTries; try++ {
		entries, err = log.Entries(next, next+1, readBatchBytes)
	}
	return entries
}

// SurveyCopy adds where the node's copy stands, if it has a sound one. No member may be using it.
func (n *Node) SurveyCopy(r *operator.Remains) error {
	v, err := n.Files(r.Source).Open(volume.Options{})
	if err == nil {
		_, err = locate(r, v)
		err = errors.Join(err, v.Close())
	}
	if store.IsDamage(err) || errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

func locate(r *operator.Remains, v *volume.Volume) (*follow.Follower, error) {
	follower, err := follow.New(v)
	if err != nil {
		return nil, err
	}
	r.Version = follower.Version()
	r.Copy, err = group.ParseMark(follower.Mark())
	return follower, err
}

// LegReader visits the entries of a leg, and fails unless it has visited them all.
type LegReader func(leg operator.Leg, visit func(driver.Entry) error) error

// ReadLeg is the [LegReader] for the node's own log.
func (n *Node) ReadLeg(leg operator.Leg, visit func(driver.Entry) error) error {
	logs, err := n.Logs.Get()
	if err != nil {
		return err
	}
	return driver.Replay(logs.Log(leg.Source.String()), leg.After.Mark(), leg.Through.Index, visit)
}

// Salvage makes the node's copy of an earlier incarnation this member's, with all that
// the logs can add to it. It fails if that is less than the operator has accepted.
func (m *Member) Salvage(plan operator.Recovery, logs []operator.Remains, read LegReader) error {
	n, old := m.node, m.node.Files(plan.Source)
	v, err := old.Open(m.volumeOptions())
	if err != nil {
		return err
	}
	if err := errors.Join(m.applyTail(v, plan.Source, logs, read, plan.Reach), v.Close()); err != nil {
		return err
	}
	// While the copy has its old name, its mark must be one of the old log, by which the next attempt would rank it.
	if err := n.Disk.Rename(old.Dir, m.files.Dir); err != nil {
		return err
	}
	if err := n.Disk.SyncDir(n.ServicesDir()); err != nil {
		return err
	}
	if v, err = m.files.Open(m.volumeOptions()); err != nil {
		return err
	}
	return errors.Join(follow.Found(v, driver.FoundingMark()), v.Close())
}

// applyTail takes a copy as far as the logs reach, durably.
func (m *Member) applyTail(v *volume.Volume, source id.Service, logs []operator.Remains, read LegReader, atLeast group.Position) error {
	own := operator.Remains{Node: m.node.Self, Source: source}
	for _, r := range logs {
		if r.Node == own.Node && r.Source == source {
			own = r
		}
	}
	follower, err := locate(&own, v)
	if err != nil {
		return err
	}
	legs, reach := own.Route(logs)
	if operator.CompareEnds(reach, atLeast) < 0 {
		return fmt.Errorf("the logs now reach only entry %d of %d; run `driftwell recover` again", reach.Index, atLeast.Index)
	}
	if operator.CompareEnds(reach, own.LogEnd) < 0 {
		m.Record("recovered", fmt.Sprintf("the log ends at entry %d, but is of no use past entry %d", own.LogEnd.Index, reach.Index))
	}
	for _, leg := range legs {
		var misfit error
		err := read(leg, func(e driver.Entry) error {
			_, misfit = follower.Apply(e.Term, e.Data, e.Mark)
			return misfit
		})
		if err == nil {
			continue
		}
		if misfit == nil || errors.As(misfit, new(syscall.Errno)) { // a disk or a link may work the next time
			return fmt.Errorf("apply the log of %s past version %d: %w", leg.Node, follower.Version(), err)
		}
		m.Record("recovered", fmt.Sprintf("the log is of no use past version %d: %v", follower.Version(), err))
		break
	}
	follower.Reset()
	_, err = follower.Checkpoint()
	return err
}

// SetCopyAside keeps the copy, if there is one, for an operator, with all that the log holds. It must be closed.
func (m *Member) SetCopyAside(why string) error {
	dir := m.files.VolumeDir()
	if !disk.HasDir(m.node.Disk, dir) {
		return nil
	}
	log, err := m.node.SurveyLog(m.ID)
	if err != nil {
		return fmt.Errorf("set the copy of %s aside: %w", m.ID, err)
	}
	v, err := m.files.Open(m.volumeOptions())
	if err == nil {
		err = errors.Join(m.applyTail(v, m.ID, []operator.Remains{log}, m.node.ReadLeg, group.Position{}), v.Close())
	}
	// A copy that is damaged or incomplete is kept as it is.
	if err == nil || store.IsDamage(err) && !errors.As(err, new(syscall.Errno)) || errors.Is(err, fs.ErrNotExist) {
		err = m.node.SetAside.Keep(m.ID, dir, why)
	}
	if err != nil {
		return fmt.Errorf("set the copy of %s aside: %w", m.ID, err)
	}
	return nil
}
