package tamper

import (
	"context"
	"fmt"
	"hash/crc64"
	"io"
	"math"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/replica/app"
	"github.com/driftwell/driftwell/internal/state/capture"
)

// comparedAnswers is how many answers must agree with a twin's before a release's readers need none.
const comparedAnswers = 1000

// A twin is a second instance, started on the same version as a snapshot reader, whose start-up wrote something else.
type twin struct {
	*app.App
	stop context.CancelFunc
	// difference is the first change of the reader's that the twin did not make.
	difference capture.Tampering
}

// startTwinIfNeeded follows the observation of a snapshot that has changed files while starting.
func (w *Watch) startTwinIfNeeded(ctx context.Context, recovery []capture.Tampering) (err error) {
	f := w.cfg.Findings
	known := f.areObserved(recovery)
	if known && f.toCompare.Load() <= 0 {
		return nil
	}
	if w.twin, err = w.startTwin(ctx, recovery); err != nil {
		return fmt.Errorf("start a second instance, to compare with: %w", err)
	}
	if w.twin != nil && !known && f.toCompare.Load() < comparedAnswers {
		f.toCompare.Store(comparedAnswers)
	}
	f.noteObserved(recovery)
	return nil
}

// startTwin returns nil if a second start makes each of the reader's changes too.
func (w *Watch) startTwin(ctx context.Context, recovery []capture.Tampering) (*twin, error) {
	view, err := w.cfg.Volume.ViewAt(w.cfg.View.Version())
	if err != nil {
		return nil, err
	}
	life, stop := context.WithCancel(w.ctx)
	defer context.AfterFunc(ctx, stop)()
	ready, ended := make(chan *twin), make(chan error, 1)
	w.goroutines.Go(func() {
		defer stop()
		defer view.Close()
		ended <- w.withInstance(life, "twin", view, func(started *app.App, mount *capture.Mount) error {
			changes, err := mount.Settle()
			if difference, found := capture.FirstUnrepeated(recovery, changes); err == nil && found {
				ready <- &twin{App: started, stop: stop, difference: difference}
				<-life.Done()
			}
			return err
		})
	})
	select {
	case t := <-ready:
		return t, nil
	case err := <-ended:
		return nil, err
	}
}

// Compare puts a read to the reader's twin, if it has one, and returns an [Error] if the answer
// depends on which of the two gives it. The answer may be nil. [Watch.Check] must follow, since
// the reader may be asked again: an answer that it does not repeat, such as the time, proves nothing.
func (w *Watch) Compare(reader *app.App, read *exchange.Request, answer *exchange.Answer) error {
	t, left := w.twin, &w.cfg.Findings.toCompare
	if t == nil || answer == nil {
		return nil
	} else if left.Load() <= 0 {
		t.stop()
		return nil
	}
	first, err := summarize(answer)
	if err != nil {
		return err
	}
	switch same, err := answersAlike(t.App, read, first); {
	case err != nil && left.Load() <= 0: // another read has stopped the twin
		return nil
	case err != nil:
		return fmt.Errorf("ask a second instance, to compare with: %w", err)
	case same:
		left.Add(-1)
		return nil
	}
	if repeated, err := answersAlike(reader, read, first); err != nil || !repeated {
		left.Add(-1)
		return err
	}
	left.Store(math.MaxInt64) // no reader of this release will do without a twin
	return fmt.Errorf("%w while starting, and then answered otherwise than a second instance on the same files", Error{t.difference})
}

// summary is what is compared of an answer. Headers are left out, since they often name the instance.
type summary struct {
	status int
	body   uint64
}

func summarize(answer *exchange.Answer) (summary, error) {
	digest := crc64.New(crc64.MakeTable(crc64.ECMA))
	_, err := io.Copy(digest, answer.Body.NewReader())
	return summary{answer.Status, digest.Sum64()}, err
}

func answersAlike(instance *app.App, read *exchange.Request, want summary) (bool, error) {
	answer, err := instance.Do(read)
	if err != nil {
		return false, err
	}
	defer answer.Body.Close()
	got, err := summarize(answer)
	return got == want, err
}
