package trial

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/replica/reader/tamper"
)

// idleWatch is how long an app is left alone, to see whether it writes unasked.
const idleWatch = time.Second

// tryReads watches a fresh process as a snapshot reader is watched.
func (t *trial) tryReads(ctx context.Context) error {
	now, err := t.cut(ctx, true)
	if err != nil {
		return err
	}
	defer now.Close()
	return t.withSuccessor(ctx, now, afterAnswer, func(next successor) error {
		change, err := next.changeDuring(ctx, nil, func() { notify.Sleep(ctx, idleWatch) }) // Run sees the end of ctx
		if change != "" {
			t.find(PureReads, Warned, fmt.Sprintf("With no request at all, the app %s. That hides what reads do, and has its readers "+
				"replaced over and over. If the file is a log or a cache, put it under `scratch`.", change))
		}
		if change != "" || err != nil {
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

func (t *trial) tryRead(ctx context.Context, next successor, read Sample) error {
	var changes [2]string
	for i := range changes {
		var err error
		if changes[i], err = next.changeDuring(ctx, read.build(1), func() { send(next.App, read, 1) }); err != nil {
			return err
		}
	}
	switch {
	case len(t.cfg.Spec.Reads) == 0: // no reader will ever be asked
	case changes[1] != "":
		t.find(PureReads, Failed, fmt.Sprintf("On %s the app %s, and such a change may be lost or repeated. "+
			"List the request under `writes`, or put the file under `scratch`.", read.Request, changes[1]))
	case changes[0] != "":
		t.find(PureReads, Warned, fmt.Sprintf("On its first %s the app %s, which costs a reader its place. "+
			"If it was opening its store, make `health` a path that does so.", read.Request, changes[0]))
	}
	return nil
}

// changeDuring describes a change to the files while f ran, if there was one that a reader must not make.
// A store through mmap is described ever after. The read is the one that f sends, or nil.
func (s successor) changeDuring(ctx context.Context, read *exchange.Request, f func()) (string, error) {
	if _, err := s.mount.Settle(); err != nil {
		return "", err
	}
	f()
	err := s.watch.Check(ctx, read, time.Hour)
	if change, found := errors.AsType[tamper.Error](err); found {
		return change.String(), nil
	}
	return "", err
}
