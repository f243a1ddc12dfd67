package archive

import (
	"context"
	"errors"
	"fmt"
	"math"
	"path"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/driftwell/driftwell/internal/backup"
	"github.com/driftwell/driftwell/internal/id"
)

// parallelRemovals is how many segments are removed at once.
const parallelRemovals = 8

// pastEverything is a base before which all of a timeline lies.
var pastEverything = Point{Index: endOfLog, Release: math.MaxInt64}

// Prune removes all that precedes the last base which is older than keep. So every moment since keep ago can still
// be restored, and so can the latest, however old it is.
func (a Archive) Prune(ctx context.Context, name string, keep time.Duration, now time.Time) error {
	timelines, err := a.Timelines(ctx, name)
	if err != nil {
		return err
	}
	var storeNow time.Time // The store's clock has reached at least this.
	for i, t := range timelines {
		snapshots, err := t.snapshots(ctx)
		if err != nil {
			return err
		}
		for _, s := range slices.Backward(snapshots) {
			if s.Modified.After(storeNow) {
				storeNow = s.Modified
			}
			if s.Kind != Base || now.Sub(s.Time) < keep || storeNow.Sub(s.Modified) < keep {
				continue
			}
			// The oldest go first. A plan would otherwise take one of them for what the name had at a pruned time.
			if err := removeAll(ctx, timelines[i+1:]); err != nil {
				return err
			}
			return t.removeBefore(ctx, s.Point)
		}
	}
	return nil
}

func removeAll(ctx context.Context, newestFirst []Timeline) error {
	for _, t := range slices.Backward(newestFirst) {
		if err := t.removeBefore(ctx, pastEverything); err != nil {
			return err
		}
	}
	return nil
}

// removeBefore removes what a restore of a base, or of any later point, does not need.
func (t Timeline) removeBefore(ctx context.Context, base Point) error {
	snapshots, err := t.snapshots(ctx)
	if err != nil {
		return err
	}
	for _, s := range snapshots {
		if s.Index >= base.Index {
			break
		}
		if err := t.remove(ctx, t.snapshotObject(s)); err != nil {
			return err
		}
	}
	removals, removing := errgroup.WithContext(ctx)
	removals.SetLimit(parallelRemovals)
	err = t.visitSegments(removing, base.Index, func(s Segment) bool {
		if s.Last <= base.Index {
			removals.Go(func() error { return t.remove(removing, t.object("segments", s.name())) })
		}
		return removing.Err() == nil
	})
	if err := errors.Join(removals.Wait(), err); err != nil {
		return err
	}
	numbers, err := t.releases(ctx)
	for _, number := range numbers {
		if err == nil && number < base.Release {
			err = t.removeRelease(ctx, number)
		}
	}
	return err
}

// removeRelease also removes its image, if no other release uses that.
func (t Timeline) removeRelease(ctx context.Context, number id.Release) error {
	r, err := t.Release(ctx, number)
	if err == nil {
		err = t.remove(ctx, t.useObject(r))
	}
	used := false
	if err == nil {
		err = t.visit(ctx, usesDir(r.ImageDigest), "", func(backup.Listed) bool { used = true; return false })
	}
	if err == nil && !used {
		err = t.remove(ctx, imageObject(r.ImageDigest))
	}
	if err != nil && !errors.Is(err, ErrDamaged) { // The image of a release that cannot be read just stays.
		return err
	}
	return t.remove(ctx, t.releaseObject(number))
}

// Erase removes the archive of an incarnation, and of all that had its name before.
func (a Archive) Erase(ctx context.Context, last id.Service) error {
	timelines, err := a.Timelines(ctx, last.Name)
	if err != nil {
		return err
	}
	isLater := func(t Timeline) bool { return t.Service.Incarnation > last.Incarnation }
	return a.erase(ctx, last.Name, slices.DeleteFunc(timelines, isLater))
}

// EraseInstances removes the archives of all of a service's instances. It calls check after it has listed the
// timelines of each, and before it removes them.
func (a Archive) EraseInstances(ctx context.Context, service string, check func(context.Context) error) error {
	byService, err := a.Instances(ctx)
	erasing, ctx := errgroup.WithContext(ctx)
	erasing.SetLimit(4 * parallelRemovals)
	for _, name := range byService[service] {
		erasing.Go(func() error {
			timelines, err := a.Timelines(ctx, name)
			if err = errors.Join(err, check(ctx)); err != nil {
				return err
			}
			return a.erase(ctx, name, timelines)
		})
	}
	return errors.Join(err, erasing.Wait())
}

func (a Archive) erase(ctx context.Context, name string, timelines []Timeline) error {
	if err := removeAll(ctx, timelines); err != nil {
		return err
	}
	notes, err := a.notes(ctx, name)
	for note := range notes {
		err = errors.Join(err, a.remove(ctx, path.Join(dirOf(name), note)))
	}
	return err
}

// notes returns the empty objects that lie beside a name's timelines, with their times by the store's clock.
func (a Archive) notes(ctx context.Context, name string) (map[string]time.Time, error) {
	notes := map[string]time.Time{}
	return notes, a.visit(ctx, dirOf(name), "", func(l backup.Listed) bool {
		if !l.IsDir {
			notes[l.Name] = l.Modified
		}
		return true
	})
}

// Expire is for a name that is no longer archived here, as of one release of its last incarnation. The first call notes
// the time. A call that comes after the archive's [Release.Keep] has passed erases it, and reports that.
func (a Archive) Expire(ctx context.Context, last id.Service, release id.Release, now time.Time) (bool, error) {
	const clock = "clock"
	dir, ended := dirOf(last.Name), fmt.Sprintf("ended-%d-%d", last.Incarnation, release)
	timelines, err := a.Timelines(ctx, last.Name)
	if err != nil || len(timelines) == 0 || timelines[0].Service.Incarnation > last.Incarnation {
		return false, err // The name may be in use again.
	}
	notes, err := a.notes(ctx, last.Name)
	if err != nil {
		return false, err
	} else if notes[ended].IsZero() {
		_, err := a.put(ctx, path.Join(dir, ended), nil)
		return false, err
	}
	keep, err := lastKeep(ctx, timelines)
	if err != nil || now.Sub(notes[ended]) < keep {
		return false, err
	}
	if _, err = a.put(ctx, path.Join(dir, clock), nil); err == nil {
		notes, err = a.notes(ctx, last.Name)
	}
	if err != nil || notes[clock].Sub(notes[ended]) < keep {
		return false, err
	}
	return true, a.erase(ctx, last.Name, timelines)
}

func lastKeep(ctx context.Context, newestFirst []Timeline) (time.Duration, error) {
	for _, t := range newestFirst {
		if r, err := t.LastRelease(ctx); err != nil || r.Number != 0 {
			return r.Keep, err
		}
	}
	return DefaultKeep, nil
}
