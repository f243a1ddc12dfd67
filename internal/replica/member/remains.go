package member

// What is left of a group that has ended: a copy, and logs that may go beyond it. Nobody
// knows which of those entries committed, so none is dropped.

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"github.com/driftwell/driftwell/internal/consensus/driver"
	"github.com/driftwell/driftwell/internal/consensus/group"
	"github.com/driftwell/driftwell/internal/consensus/wal"
	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/operator"
	"github.com/driftwell/driftwell/internal/disk"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/replica/store"
	"github.com/driftwell/driftwell/internal/replica/tail"
	"github.com/driftwell/driftwell/internal/state/volume"
)

const (
	// readTries is how often an entry must fail to be read before it counts as lost.
	readTries      = 3
	readBatchBytes = 1 << 20
)

// SurveyLog reads the node's log of a service, to find out what can be had from it.
func (n *Node) SurveyLog(service id.Service) (operator.Remains, error) {
	r, _, err := n.surveyLog(service)
	return r, err
}

// surveyLog also reports whether it has left out an entry that a later read may yet return.
func (n *Node) surveyLog(service id.Service) (r operator.Remains, unsure bool, _ error) {
	r = operator.Remains{Node: n.Self, Source: service, DeadEnd: n.deadEnd(service)}
	log, unread, done, err := n.Logs.furthest(service.String())
	if err != nil {
		return r, false, err
	}
	if !disk.LacksDir(n.Disk, n.Files(service).Dir) { // or else it was no member
		r.Unread = unread
	}
	if log == nil {
		return r, false, done()
	}
	unsure, err = describeLog(&r, log)
	if logs, err := n.Logs.Get(); err == nil && !r.Forked { // The node may have heard of it since a log was set aside.
		_, r.Forked = group.Saved(logs.State(service.String()))
	}
	return r, unsure, errors.Join(err, done())
}

// describeLog adds to r what can be read of a log.
func describeLog(r *operator.Remains, log *wal.Log) (unsure bool, err error) {
	r.Configuration, r.Forked = group.Saved(log.State())
	var open *operator.Stretch
	for next, end := log.First(), log.Last()+1; next < end; {
		entries, err := readOn(log, next, end)
		unsure = unsure || errors.Is(err, wal.ErrUnreadable)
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
	return unsure, err
}

func (n *Node) deadEnd(service id.Service) group.Position {
	stored, _ := n.deadEnds.Load(service)
	at, _ := stored.(group.Position)
	return at
}

// readOn returns some entries from next on, or none if that one is lost.
func readOn(log *wal.Log, next, end id.Index) ([]wal.Entry, error) {
	entries, err := log.Entries(next, end, readBatchBytes)
	for try := 0; err != nil && try < readTries; try++ {
		entries, err = log.Entries(next, next+1, readBatchBytes)
	}
	return entries, err
}

// SurveyCopy adds where the node's copy stands, if it has a sound one. No member may be using it.
func (n *Node) SurveyCopy(r *operator.Remains) error {
	v, err := n.Files(r.Source).Open(volume.Options{})
	if err == nil {
		_, err = tail.Locate(r, v)
		history, _ := historyOf(v) // The plan says what it cannot tell.
		r.Release = history.Current().Number
		err = errors.Join(err, v.Close())
	}
	if store.IsDamage(err) || errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// ReadLeg is the [tail.LegReader] for the node's own log.
func (n *Node) ReadLeg(leg operator.Leg, visit func(driver.Entry) error) error {
	log, _, done, err := n.Logs.furthest(leg.Source.String())
	if err != nil {
		return err
	}
	defer func() { _ = done() }() // What has been read is sound.
	if log == nil {
		return fmt.Errorf("%s has no log of %s", n.Self, leg.Source)
	}
	return driver.Replay(log, leg.After.Mark(), leg.Through.Index, visit)
}

// Salvage makes the node's copy of an earlier incarnation this member's, with all that
// the logs can add to it. It fails if that is less than the operator has accepted.
// recorded is what the catalog last heard of the service's releases.
func (m *Member) Salvage(
	plan operator.Recovery, recorded catalog.Publication, logs []operator.Remains, read tail.LegReader,
) error {
	n, old := m.node, m.node.Files(plan.Source)
	v, err := old.Open(m.volumeOptions())
	if err != nil {
		return err
	}
	if err := errors.Join(m.applyTail(v, plan, logs, read), v.Close()); err != nil {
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
	if err = m.keepSafeguards(v, recorded); err == nil {
		err = tail.Refound(v)
	}
	return errors.Join(err, v.Close())
}

// applyTail takes a copy as far as the logs reach, durably. If it cannot, the next plan will say so.
func (m *Member) applyTail(v *volume.Volume, plan operator.Recovery, logs []operator.Remains, read tail.LegReader) error {
	n := m.node
	own := operator.Remains{Node: n.Self, Source: plan.Source, DeadEnd: n.deadEnd(plan.Source)}
	for _, r := range logs {
		if r.Node == own.Node && r.Source == own.Source {
			own = r
		}
	}
	follower, err := tail.Locate(&own, v)
	if err != nil {
		return err
	}
	_, reach := own.Route(logs)
	if operator.CompareEnds(reach, plan.Reach) < 0 {
		return fmt.Errorf("the logs now reach only entry %d of %d; run `driftwell recover` again", reach.Index, plan.Reach.Index)
	}
	if err = tail.Apply(follower, own, logs, read); errors.Is(err, tail.ErrMisfit) {
		if mark, err := follower.Checkpoint(); err == nil {
			own.Copy, _ = group.ParseMark(mark) // it is the log's own
		}
		n.deadEnds.Store(own.Source, own.Copy)
		return fmt.Errorf("%w; run `driftwell recover` again, which will choose another copy or say what would be lost", err)
	} else if err != nil {
		return err
	}
	if _, err := follower.Checkpoint(); err != nil {
		return err
	}
	// The copy is about to leave the old incarnation's directory, so the log would not be set aside with it.
	unused := filepath.Join(n.Files(own.Source).Dir, "unused")
	if err := n.Disk.RemoveAll(unused); err != nil { // An earlier try may have left half of it.
		return err
	}
	if slices.ContainsFunc(logs, func(r operator.Remains) bool { return r.Unread != "" }) {
		if err := n.duplicateCopy(own.Source, unused); err != nil {
			return err
		}
	} else if operator.CompareEnds(reach, own.LogEnd) >= 0 {
		return nil
	}
	return n.keep(own, n.ReadLeg, unused, "a recovery has gone on without the end of a log")
}

// SetCopyAside keeps the copy and the log for an operator, whichever of them the member has. It must be closed.
func (m *Member) SetCopyAside(why string) error {
	if disk.LacksDir(m.node.Disk, m.files.Dir) {
		return nil // it had left its group, which had f+1 others with all that it had (I7), or a recovery has used its files
	}
	log, unsure, err := m.node.surveyLog(m.ID)
	if err == nil && unsure {
		err = wal.ErrUnreadable
	}
	if err == nil {
		err = m.node.keep(log, m.node.ReadLeg, m.files.VolumeDir(), why)
	}
	if err != nil {
		return fmt.Errorf("set the copy of %s aside: %w", m.ID, err)
	}
	return nil
}

// keep sets a directory aside, once it has put the log in it. A witness's log may be all that is left of acknowledged writes.
func (n *Node) keep(log operator.Remains, read tail.LegReader, dir, why string) error {
	// An earlier try may have failed only after it had moved the directory.
	saved := slices.ContainsFunc(n.SetAside.Dirs(log.Source), func(kept string) bool { return tail.IsSaved(n.Disk, kept, log) })
	hasLog := len(log.Log) > 0 || log.Unread != ""
	if (saved || !hasLog) && disk.LacksDir(n.Disk, dir) {
		return nil
	}
	if hasLog {
		if err := tail.Save(n.Disk, dir, log, read); err != nil {
			return err
		}
	}
	return n.SetAside.Keep(log.Source, dir, why)
}
