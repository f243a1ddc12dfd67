package archive

import (
	"context"
	"fmt"
	"io"
	"slices"

	"github.com/driftwell/driftwell/internal/id"
)

// Audit finds out whether the end of a timeline can be restored. It remembers the objects that were sound, so that
// a repeat reads only those that are new. It is not safe for concurrent use.
type Audit struct {
	timeline Timeline
	sound    map[string]bool
}

// Audit returns one that has read nothing.
func (t Timeline) Audit() *Audit { return &Audit{t, map[string]bool{}} }

// IsOf reports whether the audit is of that timeline, in that store. It may be called at any time.
func (a *Audit) IsOf(t Timeline) bool {
	return a.timeline.Name == t.Name && a.timeline.Store.String() == t.Store.String()
}

// Reaches fails unless every object is sound that a restore of the timeline's end needs, through an entry.
func (a *Audit) Reaches(ctx context.Context, through id.Index) error {
	t := a.timeline
	p, err := t.Plan(ctx, t.Service.Name, Latest)
	switch {
	case err != nil:
		return err
	case p.Timeline.Name != t.Name:
		return fmt.Errorf("%w: a restore would take %s for the latest history", ErrNotArchived, p.Timeline.object())
	case p.steps[0].timeline.Name != t.Name:
		return t.lacksBase()
	case p.EndsAt < through && !p.Retired:
		return t.lacks(p.EndsAt + 1)
	}
	for _, s := range p.steps {
		if err := a.readStep(ctx, s); err != nil {
			return err
		}
	}
	return a.readRelease(ctx, p.Release)
}

func (a *Audit) readStep(ctx context.Context, s step) error {
	if err := a.read(ctx, a.timeline.snapshotObject(s.snapshot)); err != nil {
		return err
	}
	unread := slices.DeleteFunc(s.segments, func(segment Segment) bool { return a.sound[segment.name()] })
	return a.timeline.eachSegment(ctx, unread, func(segment Segment, _ content) error {
		a.sound[segment.name()] = true
		return nil
	})
}

func (a *Audit) readRelease(ctx context.Context, number id.Release) error {
	t := a.timeline
	r, err := t.Release(ctx, number)
	if err != nil {
		return err
	}
	switch has, err := t.HasImage(ctx, r.ImageDigest); {
	case err != nil:
		return err
	case !has:
		return t.damaged(imageObject(r.ImageDigest), errMissing)
	case id.IsInstance(t.Service.Name): // Thousands of them may share the image that their service reads.
		return nil
	}
	return a.read(ctx, imageObject(r.ImageDigest))
}

func (a *Audit) read(ctx context.Context, name string) (err error) {
	if !a.sound[name] {
		err = a.timeline.read(ctx, name, nil, func(io.Reader) error { return nil })
		a.sound[name] = err == nil
	}
	return err
}
