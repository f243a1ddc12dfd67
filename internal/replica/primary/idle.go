package primary

// An app that cannot start may need a file removed or repaired. So a stopped service takes commands too, in
// containers that are made as for the app, and in which nothing else runs.

import (
	"context"
	"fmt"
)

// idleContainer is shared by the commands that run at one time. The supervisor's lock guards it.
type idleContainer struct {
	users   int
	current *run
	// failure is why the last could not be made. It stands until its users have left.
	failure error
}

// borrowIdle returns the container once there is one. The caller must call giveBack in any case.
func (s *supervisor) borrowIdle(ctx context.Context) (current *run, giveBack func(), err error) {
	s.editIdle(func(idle *idleContainer) { idle.users++ })
	giveBack = func() { s.editIdle(func(idle *idleContainer) { idle.users-- }) }
	var now idleContainer
	err = s.changed.Until(ctx, func() bool { now = s.idleNow(); return now.current != nil || now.failure != nil })
	if err == nil && now.failure != nil {
		err = fmt.Errorf("make a container: %w", now.failure)
	}
	return now.current, giveBack, err
}

// lendIdle keeps a container for as long as it has users, until ctx ends.
func (s *supervisor) lendIdle(ctx context.Context, create func() (App, error)) {
	for s.changed.Until(ctx, func() bool { return s.idleNow().users > 0 }) == nil && ctx.Err() == nil {
		s.launching.Lock()
		created, err := create()
		var current *run
		if err == nil {
			s.container, current = created, &run{App: created, dead: make(chan struct{})}
		}
		s.launching.Unlock()
		s.editIdle(func(idle *idleContainer) { idle.current, idle.failure = current, err })
		_ = s.changed.Until(ctx, s.retireIdle) // It goes in either case.
		if current != nil {
			s.cleanUp(current)
		}
	}
}

// retireIdle takes the container out of use, unless it has users.
func (s *supervisor) retireIdle() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.idle.users == 0 {
		s.idle = idleContainer{}
	}
	return s.idle.users == 0
}

func (s *supervisor) idleNow() idleContainer {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.idle
}

func (s *supervisor) editIdle(edit func(*idleContainer)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	edit(&s.idle)
	s.changed.Broadcast()
}
