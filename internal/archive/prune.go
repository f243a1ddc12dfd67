package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"path"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/driftwell/driftwell/internal/backup"
	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/id"
)

// parallelRemovals is how many segments are removed at once.
const parallelRemovals = 8

// pastEverything is a base before which all of a timeline lies.
var pastEverything = Point{Index: endOfLog, Release: math.MaxInt64}

// Prune removes all of a live service's archive that precedes the last base which is older than keep. So every moment
// since keep ago can still be restored, and so can the latest, however old it is. The archives of deleted services
// of its name expire by their own terms.
func (a Archive) Prune(ctx context.Context, o Owner, keep time.Duration, now time.Time) error {
	lives, err := a.lives(ctx, o)
	if err != nil || len(lives) == 0 || lives[0][0].Service != o.Record.ID {
		return err
	}
	return errors.Join(a.expireEach(ctx, lives[1:], now), prune(ctx, lives[0], keep, now))
}

// ExpireNamesakes is [Archive.Expire] for the deleted services whose name a live one has taken.
func (a Archive) ExpireNamesakes(ctx context.Context, o Owner, now time.Time) error {
	lives, err := a.lives(ctx, o)
	if err != nil || len(lives) == 0 || lives[0][0].Service != o.Record.ID {
		return err
	}
	return a.expireEach(ctx, lives[1:], now)
}

func (a Archive) expireEach(ctx context.Context, deleted [][]kept, now time.Time) (err error) {
	for _, life := range slices.Backward(deleted) {
		_, failure := a.expire(ctx, life, 0, now)
		err = errors.Join(err, failure)
	}
	return err
}

func prune(ctx context.Context, timelines []kept, keep time.Duration, now time.Time) error {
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
			if err := t.notePruned(ctx, s.Index); err != nil {
				return err
			}
			if err := t.removeBefore(ctx, s.Point); err != nil {
				return err
			}
			// What somebody else has removed since then can still be brought back.
			isOlder := func(_ string, stored time.Time) bool { return !stored.After(s.Modified) }
			return unlessRetained(t.eraseRemoved(ctx, dirOf(t.Service.Name)+"/", isOlder))
		}
	}
	return nil
}

func removeAll(ctx context.Context, newestFirst []kept) error {
	if len(newestFirst) == 0 {
		return nil
	}
	// A full store takes no record, and only a removal makes room. Meanwhile a survey reports damage.
	_ = unlink(ctx, newestFirst)
	for _, t := range slices.Backward(newestFirst) {
		_ = t.notePruned(ctx, endOfLog)
	}
	for _, t := range slices.Backward(newestFirst) {
		if err := t.removeBefore(ctx, pastEverything); err != nil {
			return err
		}
	}
	return unlink(ctx, newestFirst) // Another timeline may have begun meanwhile.
}

// removeBefore removes what a restore of a base, or of any later point, does not need.
func (t Timeline) removeBefore(ctx context.Context, base Point) error {
	snapshots, err := t.snapshots(ctx)
	if err != nil {
		return err
	}
	// A start that had outlived its base would look like damage.
	slices.SortStableFunc(snapshots, func(a, b Snapshot) int {
		return cmp.Or(cmp.Compare(a.Index, b.Index), cmp.Compare(b.Kind, a.Kind))
	})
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
	err = t.eachPage(removing, base.Index, func(page []Segment) (bool, error) {
		for _, s := range page {
			if s.Last <= base.Index && removing.Err() == nil {
				removals.Go(func() error { return t.remove(removing, t.object("segments", s.name())) })
			}
		}
		return true, removing.Err()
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
	if err != nil {
		return err
	}
	return t.removeRecords(ctx, base.Index)
}

// removeRelease also removes its image, if no other release uses that.
func (t Timeline) removeRelease(ctx context.Context, number id.Release) error {
	r, err := t.Release(ctx, number)
	if err == nil {
		err = t.remove(ctx, t.useObject(r))
	}
	if err == nil {
		err = t.removeUnusedImage(ctx, r.ImageDigest)
	}
	if err != nil && !errors.Is(err, ErrDamaged) { // The image of a release that cannot be read just stays.
		return err
	}
	return t.remove(ctx, t.releaseObject(number))
}

// Erase removes the owner's archives of a name, up to that of its record's incarnation.
func (a Archive) Erase(ctx context.Context, o Owner) error {
	lives, err := a.lives(ctx, o)
	if err != nil {
		return err
	}
	return a.erase(ctx, o.Record.ID.Name, slices.Concat(lives...))
}

// EraseInstances removes the owner's archives of all of a service's instances. It calls check after it has listed the
// timelines of each, and before it removes them.
func (a Archive) EraseInstances(ctx context.Context, o Owner, check func(context.Context) error) error {
	byService, err := a.Instances(ctx)
	erasing, ctx := errgroup.WithContext(ctx)
	erasing.SetLimit(4 * parallelRemovals)
	for _, name := range byService[o.Record.ID.Name] {
		erasing.Go(func() error {
			timelines, err := a.owned(ctx, o.Instance(catalog.NoInstance(name, o.Record)))
			if err = errors.Join(err, check(ctx)); err != nil {
				return err
			}
			return a.erase(ctx, name, timelines)
		})
	}
	return errors.Join(err, erasing.Wait())
}

// erase also removes the notes that no timeline needs any longer.
func (a Archive) erase(ctx context.Context, name string, timelines []kept) error {
	if err := removeAll(ctx, timelines); err != nil {
		return err
	}
	left, err := a.Timelines(ctx, name)
	if err != nil {
		return err
	}
	left = slices.DeleteFunc(left, func(t Timeline) bool { // An empty directory may stay.
		return slices.ContainsFunc(timelines, func(gone kept) bool { return gone.Name == t.Name })
	})
	notes, err := a.notes(ctx, name)
	for note := range notes {
		if !slices.ContainsFunc(left, func(t Timeline) bool { return strings.HasPrefix(note, endedPrefix(t.Service)) }) {
			err = errors.Join(err, a.remove(ctx, path.Join(dirOf(name), note)))
		}
	}
	return errors.Join(err, a.eraseRemoved(ctx, dirOf(name)+"/", func(object string, _ time.Time) bool {
		return !slices.ContainsFunc(left, func(t Timeline) bool { return strings.HasPrefix(object, t.Name+"/") })
	}))
}

func endedPrefix(service id.Service) string { return fmt.Sprintf("ended-%d-", service.Incarnation) }

// notes returns the empty objects that lie beside a name's timelines, with their times by the store's clock.
func (a Archive) notes(ctx context.Context, name string) (map[string]time.Time, error) {
	notes := map[string]time.Time{}
	return notes, a.visit(ctx, dirOf(name), func(l backup.Listed) bool {
		if !l.IsDir {
			notes[l.Name] = l.Modified
		}
		return true
	})
}

// Expire is for a name that is no longer archived here, as of its record's incarnation. The first call
// notes the time. A later one erases each service's archive once its own [Release.Keep] has passed. It reports whether
// it has erased the last of them.
func (a Archive) Expire(ctx context.Context, o Owner, now time.Time) (bool, error) {
	lives, err := a.lives(ctx, o)
	erasedAll := len(lives) > 0
	for _, life := range slices.Backward(lives) {
		var release id.Release
		if life[0].Service == o.Record.ID && o.Record.Release != 0 {
			release = life[0].release
		}
		erased, failure := a.expire(ctx, life, release, now)
		erasedAll, err = erasedAll && erased, errors.Join(err, failure)
	}
	return erasedAll, err
}

// expire takes the timelines of one service, which has left the store after a release, or for good if that is zero.
func (a Archive) expire(ctx context.Context, life []kept, release id.Release, now time.Time) (bool, error) {
	const clock = "clock"
	last, keep := life[0].Service, DefaultKeep
	if i := slices.IndexFunc(life, func(t kept) bool { return t.release != 0 || t.keep != 0 }); i >= 0 {
		keep = life[i].keep
	}
	dir, ended := dirOf(last.Name), fmt.Sprintf("%s%d", endedPrefix(last), release)
	notes, err := a.notes(ctx, last.Name)
	if err != nil {
		return false, err
	} else if notes[ended].IsZero() {
		_, err := a.put(ctx, path.Join(dir, ended), nil)
		return false, err
	} else if now.Sub(notes[ended]) < keep {
		return false, nil
	}
	if _, err = a.put(ctx, path.Join(dir, clock), nil); err != nil {
		return false, err
	}
	later, err := a.notes(ctx, last.Name)
	if err != nil || later[clock].Sub(notes[ended]) < keep {
		return false, err
	}
	return true, a.erase(ctx, last.Name, life)
}
