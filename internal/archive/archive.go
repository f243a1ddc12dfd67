// Package archive keeps the history of services in a [backup.Store], so that any moment of one can be rebuilt.
// Package archiver writes it, and package restore makes a service of it.
//
// The history of one log is a [Timeline]. A base holds the whole volume at one entry of that log, a segment holds a run
// of its committed entries, and an increment holds the blocks that changed between two entries. An increment is only a
// shortcut through the segments. The objects are:
//
//	KEY/services/NAME/TIMELINE/snapshots/...  bases, increments, and the starts after gaps
//	KEY/services/NAME/TIMELINE/segments/...
//	KEY/services/NAME/TIMELINE/releases/N     a spec and its secrets
//	KEY/services/NAME/TIMELINE/records/...    its beginning, its end, and what was pruned
//	KEY/images/DIGEST                         once, for all services
//	KEY/uses/DIGEST/...                       one for each release that needs the image
//	KEY/removals/DIGEST/...                   one for each pruner that may be about to remove it
//
// The NAME of the instance shop/ada is shop+ada.
// KEY is a hash of the cluster's [Key], so clusters that share a store never touch each other's objects.
//
// It keeps these invariants:
//
//   - Writers need no lock. Committed entries never differ within a timeline, so two of them only make duplicates.
//   - An object is encrypted, and opens only under its own name. Nobody who lacks the key can forge or move one.
//   - Every cut and every snapshot is checked against the Sum that its primary had (I5, I6). So a damaged or missing
//     object fails a rebuild, and never changes its result.
//   - Times only label cuts. Nothing is pruned unless the store's clock agrees with the node's (I9).
//
// No goroutine outlives the call that started it.
package archive

import (
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"time"

	"github.com/driftwell/driftwell/internal/backup"
	"github.com/driftwell/driftwell/internal/consensus/lineage"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/notify"
)

// stallTimeout gives up on a store that makes no progress.
const stallTimeout = 30 * time.Second

var (
	// ErrDamaged reports an object that is missing, or is not what was written.
	ErrDamaged = errors.New("the archive is damaged")
	// ErrNotArchived reports a moment that the archive never had, or no longer has.
	ErrNotArchived = errors.New("that moment is not in the archive")
)

// Archive is one cluster's part of a store. It is safe for concurrent use.
type Archive struct {
	Store backup.Store
	Key   Key
}

func (a Archive) path(name string) string { return path.Join(a.Key.ID(), name) }

func (a Archive) remove(ctx context.Context, name string) error {
	ctx, cancel := context.WithTimeout(ctx, stallTimeout)
	defer cancel()
	return a.Store.Remove(ctx, a.path(name))
}

// eraseRemoved has a bucket that keeps versions erase those that are chosen. See [backup.Store].
func (a Archive) eraseRemoved(ctx context.Context, prefix string, chosen func(string, time.Time) bool) error {
	const timeout = 6 * time.Hour
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	ctx, cancel = notify.WithStallTimeout(ctx, stallTimeout)
	defer cancel()
	return a.Store.EraseRemoved(ctx, a.Key.ID()+"/"+prefix, chosen)
}

// unlessRetained lets an operator keep what has been pruned, by forbidding its erasure.
func unlessRetained(err error) error {
	if errors.Is(err, backup.ErrRetained) {
		return nil
	}
	return err
}

const servicesDir = "services"

func dirOf(name string) string { return path.Join(servicesDir, id.FileName(name)) }

// Services returns the names that have an archive, those of instances among them.
func (a Archive) Services(ctx context.Context) ([]string, error) {
	return list(ctx, a, servicesDir, func(l backup.Listed) (string, bool) { return id.NameOfFile(l.Name), l.IsDir })
}

// Instances returns the names of those that have an archive, by service.
func (a Archive) Instances(ctx context.Context) (map[string][]string, error) {
	names, err := a.Services(ctx)
	byService := map[string][]string{}
	for _, name := range names {
		if service := id.ParentOf(name); id.IsInstance(name) {
			byService[service] = append(byService[service], name)
		}
	}
	return byService, err
}

// Timeline is the archive of one history of one incarnation. A group that restarts from its disks may have gone back
// with them (I8), so each restart begins another.
type Timeline struct {
	Archive
	Service id.Service
	// Name sorts a service's timelines by age, with no help from a clock, unless all its disks have gone back.
	Name string
}

// Timeline returns that of a group with the given restarts.
func (a Archive) Timeline(service id.Service, restarts lineage.Restarts) Timeline {
	name := fmt.Sprintf(timelineFormat, uint64(service.Incarnation), restarts.Count, restarts.Latest().Digest())
	return Timeline{a, service, name}
}

const timelineFormat = "%016x-%08x-%08x"

// TimelineNamed returns a service's timeline of that [Timeline.Name].
func (a Archive) TimelineNamed(service, name string) (_ Timeline, ok bool) {
	t := Timeline{a, id.Service{Name: service}, name}
	_, err := fmt.Sscanf(name, "%16x-", &t.Service.Incarnation)
	return t, err == nil
}

// RestartsSince counts those of its group's restarts that came after the timeline. It returns zero for a timeline
// of another history.
func (t Timeline) RestartsSince(restarts lineage.Restarts) int {
	var incarnation, count uint64
	var digest uint32
	_, err := fmt.Sscanf(t.Name, timelineFormat, &incarnation, &count, &digest)
	if own, _, known := restarts.Outline(count); err != nil || !known || own != digest {
		return 0
	}
	return int(restarts.Count - count)
}

// Timelines returns those of a name, newest first.
func (a Archive) Timelines(ctx context.Context, name string) ([]Timeline, error) {
	timelines, err := list(ctx, a, dirOf(name), func(l backup.Listed) (Timeline, bool) {
		t, ok := a.TimelineNamed(name, l.Name)
		return t, l.IsDir && ok
	})
	if err == nil {
		err = putAbandonedFirst(ctx, timelines)
	}
	slices.Reverse(timelines)
	return timelines, err
}

// putAbandonedFirst takes timelines in the order of their names. Disks that have all gone back count their restarts
// again, so their timeline may sort before one that they have abandoned. It moves only if both the node's clock and
// the store's say that it began after the other's last snapshot.
func putAbandonedFirst(ctx context.Context, timelines []Timeline) error {
	first, last := map[string]Snapshot{}, map[string]Snapshot{}
	for i, t := range timelines {
		isAlone := (i == 0 || timelines[i-1].Service != t.Service) &&
			(i+1 == len(timelines) || timelines[i+1].Service != t.Service)
		if isAlone {
			continue
		}
		snapshots, err := t.snapshots(ctx)
		if err != nil {
			return err
		} else if len(snapshots) == 0 {
			continue
		}
		first[t.Name], last[t.Name] = snapshots[0], snapshots[len(snapshots)-1]
		for j := i; j > 0 && timelines[j-1].Service == t.Service; j-- {
			began, ended := first[timelines[j-1].Name], last[t.Name]
			if !began.Time.After(ended.Time) || began.Modified.Before(ended.Modified) {
				break
			}
			timelines[j-1], timelines[j] = t, timelines[j-1]
		}
	}
	return nil
}

func (t Timeline) object(names ...string) string {
	return path.Join(dirOf(t.Service.Name), t.Name, path.Join(names...))
}

// Point is a committed version that can be restored.
type Point struct {
	// Index is that of the log's entry.
	Index   id.Index   `json:"-"`
	Version id.Version `json:"version"`
	Release id.Release `json:"release"`
	// Time is when its primary proposed it. Without a stamp, it is when the node that archived it had applied it.
	Time time.Time `json:"time"`
	// Quiet says that no write was running.
	Quiet bool `json:"quiet"`
}

// FormatTime writes a time so that `restore --at` reads exactly the same one.
func FormatTime(t time.Time) string { return t.UTC().Format(time.RFC3339Nano) }
