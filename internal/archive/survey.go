package archive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/driftwell/driftwell/internal/container/image"
	"github.com/driftwell/driftwell/internal/id"
)

// maxDamage bounds [Survey.Damage].
const maxDamage = 1000

// Span is a stretch of time in which every moment can be restored.
type Span struct {
	Incarnation id.Incarnation `json:"incarnation"`
	From        time.Time      `json:"from"`
	// To is the time of its last cut.
	To time.Time `json:"to"`
}

// Survey describes the archive of one name.
type Survey struct {
	Store string `json:"store"`
	// Spans has the oldest first.
	Spans []Span `json:"spans"`
	// Objects and Bytes leave out the releases and their images.
	Objects int   `json:"objects"`
	Bytes   int64 `json:"bytes"`
	// Damage has a line for each thing that is known to be missing or damaged.
	Damage []string `json:"damage,omitempty"`
	// Gaps are the times within `keep` that never reached the archive. It is set by [Survey.Judge].
	Gaps []Gap `json:"gaps,omitempty"`

	inventories []inventory
}

type inventory struct {
	Timeline
	snapshots []Snapshot
	// runs has the segments, oldest first, with those that follow each other merged into one.
	runs      []Segment
	records   records
	beginning Beginning
	// release is the last that is sound.
	release Release
}

// Survey lists a name's objects, whoever's they are, and reads none.
func (a Archive) Survey(ctx context.Context, name string) (Survey, error) {
	timelines, err := a.Timelines(ctx, name)
	if err != nil {
		return Survey{}, err
	}
	return a.survey(ctx, timelines)
}

// SurveyOwned is [Archive.Survey] for the timelines of one tenant.
func (a Archive) SurveyOwned(ctx context.Context, o Owner) (Survey, error) {
	owned, err := a.owned(ctx, o)
	if err != nil {
		return Survey{}, err
	}
	var timelines []Timeline
	for _, t := range owned {
		timelines = append(timelines, t.Timeline)
	}
	return a.survey(ctx, timelines)
}

func (a Archive) survey(ctx context.Context, timelines []Timeline) (survey Survey, err error) {
	survey = Survey{Store: a.Store.String(), Spans: []Span{}}
	budget := maxHeld
	for _, t := range slices.Backward(timelines) {
		found := inventory{Timeline: t}
		// A start is stored before its segments, so this order shows no segment without its start.
		found.runs, err = survey.countSegments(ctx, t)
		if err != nil {
			return survey, err
		}
		found.snapshots, err = t.snapshots(ctx)
		if err != nil {
			return survey, err
		}
		if err := found.readRecords(ctx); err != nil {
			return survey, err
		}
		if budget -= len(found.runs) + len(found.snapshots) + len(found.records); budget < 0 {
			return survey, errTooMany
		}
		if !found.records.isRemoved() {
			survey.add(found)
		}
	}
	return survey, nil
}

// readRecords follows the listings, so it has the record of any pruning that those have met. It forgets what that
// pruning has yet to remove.
func (found *inventory) readRecords(ctx context.Context) (err error) {
	found.release, err = found.lastSoundRelease(ctx)
	if err != nil {
		return err
	}
	found.beginning, err = found.Beginning(ctx)
	if err != nil {
		return err
	}
	found.records, err = found.Timeline.records(ctx)
	from, _ := found.records.last(pruned)
	found.snapshots = slices.DeleteFunc(found.snapshots, func(s Snapshot) bool { return s.Index < from })
	found.runs = slices.DeleteFunc(found.runs, func(s Segment) bool { return s.Last <= from })
	return err
}

// lastEntry returns the last that any object has.
func (found inventory) lastEntry() (last id.Index) {
	for _, run := range found.runs {
		last = max(last, run.Last)
	}
	for _, snapshot := range found.snapshots {
		last = max(last, snapshot.Index)
	}
	return last
}

// countSegments returns a timeline's runs.
func (s *Survey) countSegments(ctx context.Context, t Timeline) (runs []Segment, _ error) {
	err := t.eachPage(ctx, endOfLog, func(page []Segment) (bool, error) {
		for _, run := range page {
			s.Objects, s.Bytes = s.Objects+1, s.Bytes+run.Bytes
			for ; len(runs) > 0 && runs[len(runs)-1].First <= run.Last+1; runs = runs[:len(runs)-1] {
				later := runs[len(runs)-1]
				run.Last, run.To = max(run.Last, later.Last), max(run.To, later.To)
			}
			if runs = append(runs, run); len(runs) > maxHeld {
				return false, errTooMany
			}
		}
		return true, nil
	})
	slices.Reverse(runs)
	return runs, err
}

func (s *Survey) add(found inventory) {
	s.inventories = append(s.inventories, found)
	s.Objects += len(found.snapshots)
	var reach id.Index
	last := found.lastEntry()
	s.noteLostBases(found)
	s.checkRecords(found)
	for _, snapshot := range found.snapshots {
		s.Bytes += snapshot.Bytes
		if snapshot.Kind != Base || snapshot.Index <= reach {
			continue
		}
		span := Span{Incarnation: found.Service.Incarnation, From: snapshot.Time}
		span.To, reach = found.spanFrom(snapshot)
		s.Spans = append(s.Spans, span)
		if last > reach && len(s.Damage) < maxDamage && !found.startsAfter(reach) {
			s.Damage = append(s.Damage, found.lacks(reach+1).Error())
		}
	}
}

// noteLostBases finds each start whose base is gone. An archiver that fails to store one gives the next a start too.
func (s *Survey) noteLostBases(found inventory) {
	var previous id.Index
	for _, base := range found.snapshots {
		if base.Kind != Base || len(s.Damage) >= maxDamage {
			continue
		}
		if start := lastOf(found.snapshots, Start, base.Index); start.Index > previous && start.Index < base.Index {
			why := fmt.Errorf("the base of %s is missing", FormatTime(start.Time))
			s.Damage = append(s.Damage, found.damaged(found.object("snapshots"), why).Error())
		}
		previous = base.Index
	}
}

// startsAfter reports whether what comes next after a break begins with a start, so that the break is a recorded gap.
func (found inventory) startsAfter(reach id.Index) bool {
	next := endOfLog
	if i := slices.IndexFunc(found.runs, func(s Segment) bool { return s.Last > reach }); i >= 0 {
		next = found.runs[i].First
	}
	return lastOf(found.snapshots, Start, next).Index > reach
}

// Verify reads every object that the survey has found, and every release and image, and adds to Damage.
// It tells fetched of each part of Bytes.
func (s *Survey) Verify(ctx context.Context, fetched func(bytes int)) error {
	images := map[string]bool{}
	for _, found := range s.inventories {
		needed := map[id.Release]bool{}
		for _, snapshot := range found.snapshots {
			needed[snapshot.Release] = true
			err := found.read(ctx, found.snapshotObject(snapshot), fetched, func(io.Reader) error { return nil })
			if err := s.note(err); err != nil {
				return err
			}
		}
		if len(found.runs) > 0 {
			if err := found.eachPage(ctx, found.runs[len(found.runs)-1].Last, func(page []Segment) (bool, error) {
				return true, s.verifySegments(ctx, found.Timeline, page, needed, fetched)
			}); err != nil {
				return err
			}
		}
		for number := range needed {
			if len(found.snapshots) == 0 || number < found.snapshots[0].Release { // A segment may begin before the first base.
				continue
			}
			if err := s.note(found.verifyRelease(ctx, number, images)); err != nil {
				return err
			}
		}
	}
	return nil
}

// verifySegments goes on after each damaged one. It adds their releases to needed.
func (s *Survey) verifySegments(
	ctx context.Context, t Timeline, rest []Segment, needed map[id.Release]bool, fetched func(bytes int),
) error {
	for ; len(rest) > 0; rest = rest[min(1, len(rest)):] {
		if err := s.note(t.eachSegment(ctx, rest, func(segment Segment, c content) error {
			for _, p := range c.points {
				needed[p.Release] = true
			}
			fetched(int(segment.Bytes))
			rest = rest[1:]
			return nil
		})); err != nil {
			return err
		}
	}
	return nil
}

// note returns the error, unless it is damage for which there is room.
func (s *Survey) note(err error) error {
	if errors.Is(err, ErrDamaged) && len(s.Damage) < maxDamage {
		s.Damage = append(s.Damage, err.Error())
		return nil
	}
	return err
}

func (t Timeline) verifyRelease(ctx context.Context, number id.Release, verifiedImages map[string]bool) error {
	r, err := t.Release(ctx, number)
	if err != nil || verifiedImages[r.ImageDigest] {
		return err
	}
	verifiedImages[r.ImageDigest] = true
	return t.ReadImage(ctx, r.ImageDigest, func(pack io.Reader) error { return image.CheckPack(pack, r.ImageDigest) })
}
