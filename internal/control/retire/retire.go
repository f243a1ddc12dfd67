// Package retire stops a service for its deletion, with all its instances, and sees their last writes into the archive.
// A restore in place stops the group that it replaces in the same way.
//
// The order is flush, retire, flush. The first flush finds a store that is down while the service still runs. The
// second comes after the last write that a group will ever acknowledge. No step erases anything, and all can be
// repeated. The package's goroutines have ended when a call returns.
package retire

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/driftwell/driftwell/internal/control/catalog"
)

const (
	// groupsAtOnce bounds the sleeping instances whose copies are opened at the same time.
	groupsAtOnce = 32
	// stopTimeout allows a group to fail over.
	stopTimeout = 15 * time.Second
	// flushTimeout allows for a first base that is still being uploaded.
	flushTimeout = 10 * time.Minute
	// forcedFlushTimeout is for a deletion that goes on in any case.
	forcedFlushTimeout = 20 * time.Second
)

// ErrRefused is how [Groups.Retire] says that a group has answered, and will not stop. No force overrides it.
var ErrRefused = errors.New("the service has gone on")

// Groups reaches the groups of services and of instances.
type Groups interface {
	// Retire commits a group's tombstone.
	Retire(context.Context, catalog.Service) (catalog.Retired, error)
	// Flush succeeds once the archive can restore all that a group has committed.
	Flush(context.Context, catalog.Service) error
	// Instances returns all that may have taken a write, even if the service has been retired.
	Instances(context.Context, catalog.Service) ([]catalog.Service, error)
}

// Request asks for one service to be stopped.
type Request struct {
	Service catalog.Service
	// Directory, if set, has a service's instances stop before it does, unless Force is set too.
	Directory Directory
	// Archived says that the service has an archive.
	Archived bool
	// SetsAside says that the copies will be kept. A flush that fails is then only reported in the [Result].
	SetsAside bool
	// Force goes on after any failure, and reports that in the [Result].
	Force bool
}

// Result says how far a service that may now be erased has stopped.
type Result struct {
	// Reported is nil if the group did not confirm that it has stopped.
	Reported *catalog.Retired
	// Unarchived says why the archive may lack acknowledged writes, if it may.
	Unarchived error
}

// Stop returns no error only if the service's copies may be erased.
func Stop(ctx context.Context, groups Groups, r Request) (Result, error) {
	s, name := stopper{groups, r}, r.Service.ID.Name
	if r.Archived && !r.Force {
		if err := s.eachGroup(ctx, s.flush, s.flush); err != nil && !r.SetsAside {
			return Result{}, fmt.Errorf("nothing was changed, since the archive of %s may lack acknowledged writes (%w); "+
				"try again, or use --force to delete it and lose them", name, err)
		}
	}
	if err := s.stopInstances(ctx); err != nil {
		return Result{}, err
	}
	var result Result
	retired, err := s.retire(ctx, r.Service)
	switch {
	case errors.Is(err, ErrRefused):
		return result, err
	case err != nil && (!r.Force || ctx.Err() != nil):
		return result, fmt.Errorf("the members of %s did not confirm that they have stopped, though they may yet (%w); "+
			"try again, or use --force if they are gone for good", name, err)
	case err != nil && r.Archived:
		result.Unarchived = err
	case err == nil:
		result.Reported = &retired
		if r.Archived {
			// The service has stopped, so it is better finished even if the asker has left.
			result.Unarchived = s.eachGroup(context.WithoutCancel(ctx), s.flush, s.retireAndFlush)
		}
	}
	if result.Unarchived != nil && !r.Force && !r.SetsAside {
		return result, fmt.Errorf("%s has stopped, but nothing is erased, since its archive may lack acknowledged "+
			"writes (%w); delete it again, with --force to lose them", name, result.Unarchived)
	}
	return result, nil
}

type stopper struct {
	groups Groups
	Request
}

// eachGroup calls own for the service's group, and then ofInstance for each of its instances.
func (s stopper) eachGroup(ctx context.Context, own, ofInstance func(context.Context, catalog.Service) error) error {
	if err := own(ctx, s.Service); err != nil || !s.Service.Spec.OnlyListsInstances(s.Service.ID.Name) {
		return err
	}
	instances, err := s.groups.Instances(ctx, s.Service)
	if err != nil {
		return err
	}
	work, untilFailure := errgroup.WithContext(ctx)
	if !s.Force { // With force, one instance that is gone must not cost the others their last writes.
		ctx = untilFailure
	}
	work.SetLimit(groupsAtOnce)
	for _, instance := range instances {
		work.Go(func() error {
			if err := ofInstance(ctx, instance); err != nil {
				return fmt.Errorf("%s: %w", instance.ID.Name, err)
			}
			return nil
		})
	}
	return work.Wait()
}

func (s stopper) retire(ctx context.Context, group catalog.Service) (catalog.Retired, error) {
	ctx, cancel := context.WithTimeout(ctx, stopTimeout)
	defer cancel()
	if err := context.Cause(ctx); err != nil {
		return catalog.Retired{}, err
	}
	return s.groups.Retire(ctx, group)
}

func (s stopper) flush(ctx context.Context, group catalog.Service) error {
	timeout := flushTimeout
	if s.Force {
		timeout = forcedFlushTimeout
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return s.groups.Flush(ctx, group)
}

func (s stopper) retireAndFlush(ctx context.Context, group catalog.Service) error {
	if _, err := s.retire(ctx, group); err != nil {
		return err
	}
	return s.flush(ctx, group)
}
