package archiver

// A cut has its time in the log. This file is for those that have none, as at cluster version 3.
// Only the member that led when a cut committed has dated it before its writes were acknowledged. Any other member's
// date may be late by any amount, so a plan must be able to tell the two apart. See [archive.Timeline.PutSegment].

import (
	"cmp"
	"slices"

	"github.com/driftwell/driftwell/internal/archive"
	"github.com/driftwell/driftwell/internal/consensus/group"
	"github.com/driftwell/driftwell/internal/id"
)

// Past these numbers of points that wait, every other one of the older half is forgotten.
const maxLeadersPoints, maxFollowersPoints = 1 << 16, 1 << 12

// source says how a member came by a point's time.
type source uint8

const (
	whileLeading source = iota
	whileFollowing
	// onTakeover dates no cut, but the state with which the member began to lead. That makes it restorable even if the
	// cuts before it have no dates.
	onTakeover
)

type dated struct {
	archive.Point
	source source
}

// dates has the points that wait to be shipped, in order.
type dates struct {
	points []dated
	// undated is the state at the last entry, if that entry has no point and lies between two cuts.
	undated archive.Point
	// owesTakeover is set until a member that has begun to lead has made a point.
	owesTakeover bool
}

// Applied reports a committed entry. If it has ended a cut, the point has a time. Inside a cut it has only an index.
func (a *Archiver) Applied(p archive.Point) {
	a.NoteName()
	a.mu.Lock()
	defer a.mu.Unlock()
	a.version = max(a.version, p.Version)
	a.applied, a.dates.undated = p.Index, p
	if a.leading {
		a.owe()
	}
	switch isCut := !p.Time.IsZero(); {
	case isCut && a.leading:
		a.addPoint(dated{p, whileLeading})
	case isCut:
		a.addPoint(dated{p, whileFollowing})
	case a.leading && a.dates.owesTakeover:
		a.takeOver()
	}
}

// Retired stands in for [Archiver.Applied] from the group's tombstone on. No later entry is shipped: a cut that was
// on its way has a stamp, but takes no effect.
func (a *Archiver) Retired(index id.Index) {
	a.retiredAt.CompareAndSwap(0, uint64(index))
	if a.retiredAt.Load() == uint64(index) {
		a.Applied(archive.Point{Index: index})
	}
}

// takeOver dates the present state, or else leaves that to the next entry. It needs mu.
func (a *Archiver) takeOver() {
	a.dates.owesTakeover = true
	if p := a.dates.undated; p.Release != 0 {
		p.Time = a.cfg.Now()
		a.addPoint(dated{p, onTakeover})
	}
}

// addPoint needs mu.
func (a *Archiver) addPoint(p dated) {
	d, limit := &a.dates, maxFollowersPoints
	d.undated, d.owesTakeover = (archive.Point{}), false
	if !a.enabled() {
		return
	}
	if a.leading || a.owes() {
		limit = maxLeadersPoints
	}
	if len(d.points) >= limit {
		kept := d.points[:0]
		for i, old := range d.points {
			if i%2 == 1 || i >= len(d.points)/2 {
				kept = append(kept, old)
			}
		}
		d.points = kept
	}
	d.points = append(d.points, p)
}

// among returns the points of consecutive entries.
func (d *dates) among(entries []group.Entry) []dated {
	byIndex := func(p dated, index id.Index) int { return cmp.Compare(p.Index, index) }
	from, _ := slices.BinarySearchFunc(d.points, entries[0].Index, byIndex)
	to, _ := slices.BinarySearchFunc(d.points, entries[len(entries)-1].Index+1, byIndex)
	return d.points[from:to]
}

// throughOwnTerm ends consecutive entries with the first term that this member led, so that its dates count as proof.
func (a *Archiver) throughOwnTerm(entries []group.Entry) []group.Entry {
	a.mu.Lock()
	defer a.mu.Unlock()
	points := a.dates.among(entries)
	if own := slices.IndexFunc(points, func(p dated) bool { return p.source == whileLeading }); own >= 0 {
		term := entries[points[own].Index-entries[0].Index].Term
		if later := slices.IndexFunc(entries, func(e group.Entry) bool { return e.Term > term }); later >= 0 {
			return entries[:later]
		}
	}
	return entries
}

// labels are the points of one segment.
type labels struct {
	points []archive.Point
	hasCut bool
	// thinned is set if points were left out, which a segment that ended in a later term could have had.
	thinned bool
}

// labelsOf returns the points of consecutive entries. A follower's dates of the last term among them would pass for
// the leader's. So it keeps only those that follow an undated version, by which a plan can prove nothing.
func (a *Archiver) labelsOf(entries []group.Entry) (l labels) {
	a.mu.Lock()
	defer a.mu.Unlock()
	first, last := entries[0], entries[len(entries)-1]
	points := slices.DeleteFunc(slices.Clone(a.dates.among(entries)), func(p dated) bool {
		_, isStamped := archive.StampOf(entries[p.Index-first.Index])
		return isStamped
	})
	for _, p := range points {
		previous := points[0].Version
		if len(l.points) > 0 {
			previous = l.points[len(l.points)-1].Version
		}
		misleads := p.source == whileFollowing && entries[p.Index-first.Index].Term == last.Term
		l.hasCut = l.hasCut || p.source != onTakeover
		if misleads && p.Version < previous+2 {
			l.thinned = true
		} else {
			l.points = append(l.points, p.Point)
		}
	}
	for _, e := range entries {
		if p, isStamped := archive.StampOf(e); isStamped {
			l.points, l.hasCut = append(l.points, p), true
		}
	}
	slices.SortFunc(l.points, func(a, b archive.Point) int { return cmp.Compare(a.Index, b.Index) })
	return l
}
