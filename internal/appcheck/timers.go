package appcheck

// An app that writes on a timer hides what its reads do. A read that changes some other file can still be found.
// One that changes the timer's own files cannot, and nor can work that it leaves for the timer. So no read passes.

import (
	"fmt"
	"slices"

	"github.com/driftwell/driftwell/internal/state/capture"
)

// tryReadsBesideJob takes what a process has changed while it was left alone.
func (t *trial) tryReadsBesideJob(next *successor, idle []capture.Tampering) error {
	t.changed = nil // A job's work is data, whether or not a sample shows it.
	t.find(PureReads, t.ifReadsAreHidden(), fmt.Sprintf("With no request at all, the app %s. That hides what reads do, "+
		"so list under `writes` any GET that changes data. %s", idle[0], remedy(t.cfg.Spec, &idle[0])))
	t.find(SnapshotReaders, Failed, fmt.Sprintf("With no request at all, a second instance %s. A reader may not answer "+
		"from data that it has changed itself, so readers would be replaced over and over.", idle[0]))
	if len(t.cfg.Spec.Reads) == 0 {
		return nil
	}
	for _, read := range t.reads {
		change, err := t.changeAtEachRun(next, read, idle)
		if err != nil {
			return err
		}
		if change != nil {
			t.reportImpure(read, change)
		}
	}
	return nil
}

// ifReadsAreHidden is the outcome for an app that writes by itself. A spec with no reads does not rely on them.
func (t *trial) ifReadsAreHidden() Outcome {
	if len(t.cfg.Spec.Reads) == 0 {
		return Warned
	}
	return Untested
}

// changeAtEachRun returns a change to a file that every run of a read makes, and that the idle app did not.
func (t *trial) changeAtEachRun(next *successor, read Sample, idle []capture.Tampering) (*capture.Tampering, error) {
	const runs = 5 // A slower timer may fire during one or two.
	var common []capture.Tampering
	for run := range runs {
		changes, err := next.changesDuring(func() { t.client.send(next.App, read, 1) })
		if err != nil {
			return nil, err
		}
		common = slices.DeleteFunc(changes, func(c capture.Tampering) bool {
			return hasPath(idle, c.Path) || run > 0 && !hasPath(common, c.Path)
		})
		if len(common) == 0 {
			return nil, nil
		}
	}
	return &common[0], nil
}

func hasPath(changes []capture.Tampering, path string) bool {
	return slices.ContainsFunc(changes, func(c capture.Tampering) bool { return c.Path == path })
}
