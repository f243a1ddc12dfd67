package appcheck

import (
	"context"
	"errors"
	"fmt"
	"path"
	"strings"
	"time"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/replica/reader/tamper"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/state/capture"
)

// idleWatch is how long an app is left alone, to see whether it writes unasked.
const idleWatch = 3 * time.Second

// tryReads watches a fresh process as a snapshot reader is watched.
func (t *trial) tryReads(ctx context.Context) error {
	now, err := t.cut(ctx, true)
	if err != nil {
		return err
	}
	defer now.Close()
	return t.withSuccessor(ctx, now, afterAnswer, func(next *successor) error {
		change, err := next.changeDuring(ctx, nil, func() { notify.Sleep(ctx, idleWatch) }) // Run sees the end of ctx
		if change != nil {
			t.find(PureReads, Warned, fmt.Sprintf("With no request at all, the app %s. That hides what reads do. %s", change, remedy(t.cfg.Spec, change)))
			t.find(SnapshotReaders, Failed, fmt.Sprintf("With no request at all, a second instance %s. A reader may not answer from data "+
				"that it has changed itself, so readers would be replaced over and over.", change))
		}
		if change != nil || err != nil {
			return err
		}
		for _, read := range t.reads {
			if err := t.tryRead(ctx, next, read); err != nil {
				return err
			}
		}
		if len(t.reads) == 0 {
			t.find(PureReads, Untested, "There are no sample reads.")
		}
		t.find(PureReads, Passed, fmt.Sprintf("None of %d reads changed a file.", len(t.reads)))
		return nil
	})
}

func (t *trial) tryRead(ctx context.Context, next *successor, read Sample) error {
	var changes [2]*capture.Tampering
	for i := range changes {
		var err error
		if changes[i], err = next.changeDuring(ctx, t.client.build(read, 1), func() { t.send(next.App, read, 1) }); err != nil {
			return err
		}
	}
	switch {
	case changes[1] != nil:
		t.find(SnapshotReaders, Failed, fmt.Sprintf("On %s a second instance %s, so a reader could not answer it.", read.Request, changes[1]))
		if len(t.cfg.Spec.Reads) > 0 { // otherwise the spec calls it a write
			t.find(PureReads, Failed, fmt.Sprintf("On %s the app %s, and such a change may be lost or repeated. "+
				"List the request under `writes`. %s", read.Request, changes[1], remedy(t.cfg.Spec, changes[1])))
		}
	case changes[0] != nil && len(t.cfg.Spec.Reads) > 0:
		t.find(PureReads, Warned, fmt.Sprintf("On its first %s the app %s, which costs a reader its place. "+
			"If it was opening its store, make `health` a path that does so.", read.Request, changes[0]))
	}
	return nil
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
	switch {
	case change.Verb == "":
		return fmt.Sprintf("If that file holds nothing that must survive a restart, as with a lock file, list %q under `disposable`.", path.Base(change.Path))
	case sidecar != "":
		return fmt.Sprintf("That file belongs to the sidecar %s, which cannot have `scratch`.", sidecar)
	case dir == ".":
		return "If that file is a log or a cache, have the app write it outside `state`, or in a directory of its own that `scratch` lists."
	default:
		return fmt.Sprintf("If the directory %q holds only logs or caches, list it under `scratch`.", dir)
	}
}

// changeDuring returns a change to the files while f ran, if there was one that a reader must not make.
// A store through mmap is returned ever after. The read is the one that f sends, or nil.
func (s *successor) changeDuring(ctx context.Context, read *exchange.Request, f func()) (*capture.Tampering, error) {
	if _, err := s.mount.Settle(); err != nil {
		return nil, err
	}
	f()
	err := s.watch.Check(ctx, read, time.Hour)
	if change, found := errors.AsType[tamper.Error](err); found {
		return &change.Tampering, nil
	}
	return nil, err
}
