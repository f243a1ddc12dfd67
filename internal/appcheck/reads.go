package appcheck

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/driftwell/driftwell/internal/container"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/state/capture"
	"github.com/driftwell/driftwell/internal/state/layers"
)

// idleWatch is how long an app is left alone, to see whether it writes unasked.
const idleWatch = 3 * time.Second

// asReader is the moment of a successor that gets the files as a snapshot reader would.
const asReader = "with no request running"

// tryReads watches a fresh process as a snapshot reader is watched.
func (t *trial) tryReads(ctx context.Context) error {
	now, err := t.cut(ctx, true)
	if err != nil {
		return err
	}
	defer now.Close()
	return t.withSuccessor(ctx, now, asReader, func(next *successor) error {
		t.changed, err = next.changesAtStart(now)
		if err != nil {
			return err
		}
		atStart := t.changed
		idle, err := next.changesDuring(func() { notify.Sleep(ctx, idleWatch) }) // Run sees the end of ctx
		if err != nil {
			return err
		}
		if len(idle) > 0 {
			return t.tryReadsBesideJob(next, idle)
		}
		if len(atStart) > 0 { // Beside a job, that may only have been its first turn.
			t.find(SnapshotReaders, Failed, fmt.Sprintf("As it started, a second instance %s. A reader may change only "+
				"the files that the spec calls `disposable`, so it would never answer.", atStart[0]))
		}
		outside, err := next.Written(layers.NamedLikeLog)
		if err != nil {
			return err
		}
		inLayers, err := listLayers(next.view)
		if err != nil {
			return err
		}
		hasReads := slices.ContainsFunc(t.reads, func(s Sample) bool { return !s.health })
		t.readsArePure = hasReads && t.unasked == nil && !t.hasSpentRead
		if t.unasked != nil {
			t.find(PureReads, t.ifReadsAreHidden(), fmt.Sprintf("Soon after a start, and with no request at all, the app %s. "+
				"That hides what a read does the first time.", t.unasked))
		}
		for _, read := range slices.Concat(t.reads, t.onceGets) {
			if err := t.tryRead(next, read); err != nil {
				return err
			}
		}
		if err := errors.Join(t.findFileCache(next, outside), t.noteLitter(next, inLayers)); err != nil {
			return err
		}
		if len(t.reads) == 0 {
			t.find(PureReads, Untested, "There are no sample reads.")
		}
		t.reportUnserved()
		if len(t.cfg.Spec.Reads) == 0 && !t.readsArePure {
			t.find(PureReads, Passed, "The spec has no reads, so every request is a write.")
		}
		t.find(PureReads, Passed, fmt.Sprintf("None of %d reads changed a file.", len(t.reads)))
		return nil
	})
}

func (t *trial) tryRead(next *successor, read Sample) error {
	var changes [2]*capture.Tampering
	for i := range changes {
		var err error
		changes[i], err = t.changeDuring(next, func() { t.client.send(next.App, read, 1) })
		if err != nil {
			return err
		}
	}
	change := changes[1]
	if changes[0] == nil { // So it is not that each process opens its store.
		change = cmp.Or(change, t.firstChanges[read.Request])
	}
	t.readsArePure = t.readsArePure && change == nil && changes[0] == nil
	switch {
	case change != nil:
		t.find(SnapshotReaders, Failed,
			fmt.Sprintf("On %s a second instance %s, so a reader could not answer it.", read.Request, change))
		if len(t.cfg.Spec.Reads) > 0 { // otherwise the spec calls it a write
			t.reportImpure(read, change)
		}
	case changes[0] != nil && len(t.cfg.Spec.Reads) > 0:
		t.find(PureReads, Untested, fmt.Sprintf("On its first %s each process %s, which hides whether that read also "+
			"changes data. If it was opening its store, make `health` a path that does so.", read.Request, changes[0]))
	}
	return nil
}

func (t *trial) reportImpure(read Sample, change *capture.Tampering) {
	t.find(PureReads, Failed, fmt.Sprintf("On %s the app %s, and such a change may be lost or repeated. "+
		"List the request under `writes`. %s", read.Request, change, remedy(t.cfg.Spec, change)))
}

func (t *trial) reportSpent(read Sample, s sighting) {
	seen := noise{}.differ(s.primary, s.repeats[0]).describe(read, "its first run", "every later one")
	t.hasSpentRead = true
	t.find(SnapshotReaders, Failed, seen+". So it changes data, and a reader could not answer it.")
	if len(t.cfg.Spec.Reads) > 0 { // otherwise the spec calls it a write
		t.find(PureReads, Failed, seen+". So it changes data. List the request under `writes`.")
	}
}

// reportUnserved keeps a read from passing for pure if the app has never run it.
func (t *trial) reportUnserved() {
	anyServed := false
	for i, read := range t.reads {
		anyServed = anyServed || t.covered[i].served && !read.health
	}
	for i, read := range t.reads {
		if t.covered[i].served || read.health {
			continue
		} else if t.covered[i].missing && anyServed {
			t.note("The app answered the sample read " + read.Request + " with 404 every time.")
			continue
		}
		t.readsArePure = false
		if len(t.cfg.Spec.Reads) > 0 {
			t.find(PureReads, Untested,
				fmt.Sprintf("The app turned down %s every time. List a read that it serves in its place.", read.Request))
		}
	}
}

// findFileCache looks for what the reads have left in a root that has no layer, given what was there before them.
func (t *trial) findFileCache(next *successor, before map[string]container.Stamp) error {
	left, err := next.Written(layers.NamedLikeLog)
	maps.DeleteFunc(left, func(path string, stamp container.Stamp) bool { return stamp == before[path] })
	if len(left) > 0 {
		t.find(LiveReaders, Failed, fmt.Sprintf("The sample reads wrote %s. At a live reader that would be a cache which no write reaches.",
			listPaths(slices.Collect(maps.Keys(left)))))
	}
	return err
}

// remedy says how to keep a change from counting, should the file hold nothing of value.
func remedy(s spec.Spec, change *capture.Tampering) string {
	dir, sidecar := path.Dir(change.Path), ""
	for _, replicated := range s.Directories() {
		// With several directories, a path in the volume is not the one that the spec uses.
		if below, ok := strings.CutPrefix(dir+"/", replicated.InVolume+"/"); ok && !s.SingleDirectory() {
			if dir, sidecar = path.Join(replicated.Path, below), replicated.Sidecar; below == "" {
				dir = "."
			}
			break
		}
	}
	if file, inLayer := layers.Locate(change.Path); inLayer {
		dir, sidecar = path.Dir(file.Path), file.Container
	}
	if change.Stored() {
		return "A reader may do that only to a file that holds no data, such as a lock file."
	}
	return suggestScratch(sidecar, dir)
}

// changeDuring returns a change to the files while f ran, if there was one that a reader must not make.
func (t *trial) changeDuring(next *successor, f func()) (*capture.Tampering, error) {
	changes, err := next.changesDuring(f)
	if len(changes) == 0 {
		return nil, err
	}
	for _, change := range changes {
		if change.Stored() {
			t.changed = append(t.changed, change)
		}
	}
	return &changes[0], nil
}

func (s *successor) changesDuring(f func()) ([]capture.Tampering, error) {
	if _, err := s.mount.Settle(); err != nil {
		return nil, err
	}
	f()
	return s.mount.Tamperings()
}
