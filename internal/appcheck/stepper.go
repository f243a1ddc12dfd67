package appcheck

// To find every state in which kill -9 could leave its files, the app is single-stepped through its file operations.
// The mount reports each before the call returns. The freezer then stops the app as it leaves that call, and an
// ordinary cut takes the files, with what has been stored through mmap.

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"github.com/driftwell/driftwell/internal/notify"
)

const (
	// storePoll is how often mappings are flushed. A store through mmap is no call, so it can only be sampled.
	storePoll = time.Millisecond
	// freezePatience bounds a call's wait for the freezer, which a command that is starting may hold.
	freezePatience = 5 * time.Second
)

// stepper runs a function after each of the primary's file operations, while the app is frozen.
type stepper struct {
	mu sync.Mutex
	// step is nil while the app runs freely. It calls begun once the app cannot go on, and leaves it frozen.
	step func(begun func()) error
	thaw func() error
	// begun is set from an operation until the app is thawed again.
	begun   chan struct{}
	since   time.Time
	held    time.Duration
	err     error
	running sync.WaitGroup
}

// onChange is the mount's [capture.Options.OnChange].
func (s *stepper) onChange() {
	s.mu.Lock()
	if s.step != nil && s.begun == nil {
		s.begun, s.since = make(chan struct{}), time.Now()
		step, begun := s.step, s.begun
		s.running.Go(func() { s.take(step, begun) })
	}
	begun := s.begun
	s.mu.Unlock()
	if begun != nil {
		select {
		case <-begun:
		case <-time.After(freezePatience):
		}
	}
}

func (s *stepper) take(step func(func()) error, begun chan struct{}) {
	release := sync.OnceFunc(func() { close(begun) })
	err := step(release)
	release()
	s.mu.Lock() // The app's next operation must find this step over.
	defer s.mu.Unlock()
	s.begun, s.held = nil, s.held+time.Since(s.since)
	s.err = cmp.Or(s.err, err, s.thaw())
	if s.err != nil {
		s.step = nil
	}
}

// heldFor returns for how long the app has been frozen in all. That is no part of a request's time.
func (s *stepper) heldFor() time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.begun != nil {
		return s.held + time.Since(s.since)
	}
	return s.held
}

// stepThrough runs work, and calls atEach after each of the primary's file operations meanwhile.
func (s *stage) stepThrough(ctx context.Context, work func(), atEach func() error) error {
	s.stepper.mu.Lock()
	s.stepper.thaw = s.primary.Thaw
	s.stepper.step = func(begun func()) error {
		if err := s.primary.FreezeAndNotify(begun); err != nil {
			return errors.Join(s.primary.Err(), err)
		}
		begun()
		return atEach()
	}
	s.stepper.mu.Unlock()

	working, done := context.WithCancel(ctx)
	var sampler sync.WaitGroup
	sampler.Go(func() {
		for notify.Sleep(working, storePoll) {
			_, _ = s.mount.ChangesSoFar() // the next cut reports a failure
		}
	})
	work()
	done()
	sampler.Wait()

	s.stepper.mu.Lock()
	s.stepper.step = nil
	s.stepper.mu.Unlock()
	s.stepper.running.Wait()
	return s.stepper.err
}
