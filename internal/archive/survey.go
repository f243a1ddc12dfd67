package archive

import (
	"context"
	"errors"
	"io"
	"slices"
	"time"

	"github.com/driftwell/driftwell/internal/container/image"
	"github.com/driftwell/driftwell/internal/id"
)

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

	inventories []inventory
}

type inventory struct {
	Timeline
	snapshots []Snapshot
	segments  []Segment
}

// Survey lists a name's objects, and reads none.
func (a Archive) Survey(ctx context.Context, name string) (Survey, error) {
	survey := Survey{Store: a.Store.String(), Spans: []Span{}}
	timelines, err := a.Timelines(ctx, name)
	if err != nil {
		return survey, err
	}
	for _, t := range slices.Backward(timelines) {
		found := inventory{Timeline: t}
		// A start is stored before its segments, so this order shows no segment without its start.
		if found.segments, err = t.segments(ctx, 0, endOfLog); err != nil {
			return survey, err
		}
		if found.snapshots, err = t.snapshots(ctx); err != nil {
			return survey, err
		}
		survey.add(found)
	}
	return survey, nil
}

func (s *Survey) add(found inventory) {
	s.inventories = append(s.inventories, found)
	s.Objects += len(found.snapshots) + len(found.segments)
	var last, reach id.Index
	for _, segment := range found.segments {
		s.Bytes, last = s.Bytes+segment.Bytes, max(last, segment.Last)
	}
	for _, snapshot := range found.snapshots {
		if s.Bytes += snapshot.Bytes; snapshot.Kind != Base || snapshot.Index <= reach {
			continue
		}
		span := Span{Incarnation: found.Service.Incarnation, From: snapshot.Time, To: snapshot.Time}
		var linked []Segment
		linked, reach = chain(found.segments, snapshot.Index)
		for _, segment := range linked {
			if segment.To > span.To.UnixNano() {
				span.To = time.Unix(0, segment.To)
			}
		}
		if s.Spans = append(s.Spans, span); last > reach && !found.startsAfter(reach) {
			s.Damage = append(s.Damage, found.lacks(reach+1).Error())
		}
	}
}

// startsAfter reports whether the next segment after a break follows a start, so that the break is a recorded gap.
func (found inventory) startsAfter(reach id.Index) bool {
	next := slices.IndexFunc(found.segments, func(s Segment) bool { return s.Last > reach })
	return lastOf(found.snapshots, Start, found.segments[next].First).Index > reach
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
		for rest := found.segments; len(rest) > 0; rest = rest[min(1, len(rest)):] { // It goes on after each damaged one.
			if err := s.note(found.eachSegment(ctx, rest, func(segment Segment, c content) error {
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

// note returns the error, unless it is damage.
func (s *Survey) note(err error) error {
	if errors.Is(err, ErrDamaged) {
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
