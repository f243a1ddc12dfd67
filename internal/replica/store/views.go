package store

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/state/capture/locks"
	"github.com/driftwell/driftwell/internal/state/volume"
)

const (
	// pinLifetime is how long a copy keeps a version for a verification that has not asked for it.
	pinLifetime = 15 * time.Second
	// catchUpTimeout is how long a caller waits for the copy to reach a version.
	catchUpTimeout = 30 * time.Second
	// quietTimeout is how long a snapshot or an export waits for running writes to finish, before a pause and after one.
	quietTimeout = 5 * time.Second
	// longWriteTimeout takes its place after a pause that failed. With the first wait, it is the usual request_timeout.
	longWriteTimeout = 25 * time.Second
	// unansweredTimeout is how long they leave the app to finish a write that it did not answer, from when that was known.
	unansweredTimeout = quietTimeout + longWriteTimeout
)

var errBehind = errors.New("the copy is too far behind")

// Await returns nil once reached is true, which it asks after each entry.
func (s *Store) Await(ctx context.Context, reached func() bool) error {
	ctx, stop := notify.Either(ctx, s.ctx)
	defer stop()
	ctx, cancel := context.WithTimeoutCause(ctx, catchUpTimeout, errBehind)
	defer cancel()
	if err := s.committed.Until(ctx, reached); err != nil {
		return fmt.Errorf("wait for the version: %w", err)
	}
	return nil
}

// A quietView is a version at which no write was known to be running.
type quietView struct {
	*volume.View
	// unanswered says that the app had given no whole answer to some write, and had not started since.
	unanswered bool
}

// QuietView returns the committed version, if possible one that holds no part of an unfinished write,
// and reports whether it is such a one. If writes leave no gap for that, it has the primary pause them.
// Only the app's death shows that an unanswered write has ended. Waiting makes that likely, and no more.
func (s *Store) QuietView(ctx context.Context, pause func(context.Context) error) (view *volume.View, quiet bool) {
	v, quiet := s.awaitQuiet(ctx, pause)
	if left := s.leftForUnanswered(); v.unanswered && left > 0 {
		v.Close()
		waiting, cancel := context.WithTimeout(ctx, left)
		defer cancel()
		_ = s.Await(waiting, func() bool { return s.leftForUnanswered() <= 0 }) // The next view says how it ended.
		v, quiet = s.awaitQuiet(ctx, pause)
	}
	return v.View, quiet && !v.unanswered
}

// noteUnanswered takes the lock report of each committed version. The caller holds mu.
func (s *Store) noteUnanswered(lockReport []byte) {
	if mark := locks.Unanswered(lockReport); mark != s.unanswered {
		s.unanswered, s.unansweredAt = mark, time.Now()
	}
}

func (s *Store) leftForUnanswered() time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.unanswered == 0 {
		return 0
	}
	return unansweredTimeout - time.Since(s.unansweredAt)
}

func (s *Store) awaitQuiet(ctx context.Context, pause func(context.Context) error) (view quietView, quiet bool) {
	// The next entry may follow a quiet one at once, so the view is taken as that is applied.
	found := make(chan quietView, 1)
	s.mu.Lock()
	s.quietWanted = append(s.quietWanted, found)
	if s.follower.Moment().Quiet {
		s.giveQuietViews()
	}
	s.mu.Unlock()
	await := func(timeout time.Duration) bool {
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		return s.Await(ctx, func() bool { return len(found) > 0 }) == nil
	}
	switch {
	case await(quietTimeout):
	case pause(ctx) == nil:
		await(quietTimeout)
	case await(longWriteTimeout):
	case pause(ctx) == nil: // the long write may have ended amid short ones
		await(quietTimeout)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.quietWanted = slices.DeleteFunc(s.quietWanted, func(c chan quietView) bool { return c == found })
	if len(found) > 0 {
		return <-found, true
	}
	return quietView{View: s.Volume.View()}, false
}

// giveQuietViews is for a committed version that is quiet. The caller holds mu.
func (s *Store) giveQuietViews() {
	for _, found := range s.quietWanted {
		found <- quietView{s.Volume.View(), s.unanswered != 0}
	}
	s.quietWanted = nil
}

// PinnedView waits for the Verify entry of that name, and returns the version at that point in the log.
func (s *Store) PinnedView(ctx context.Context, name string) (view *volume.View, err error) {
	err = s.Await(ctx, func() bool { view = s.unpin(name); return view != nil })
	return view, err
}

// pin keeps the committed version for a while. The caller holds mu.
func (s *Store) pin(name string) {
	if s.pins[name] != nil {
		return
	}
	s.pins[name] = s.Volume.View()
	time.AfterFunc(pinLifetime, func() {
		if view := s.unpin(name); view != nil {
			view.Close()
		}
	})
}

func (s *Store) unpin(name string) *volume.View {
	s.mu.Lock()
	defer s.mu.Unlock()
	view := s.pins[name]
	delete(s.pins, name)
	return view
}
