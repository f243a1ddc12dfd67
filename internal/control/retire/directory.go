package retire

import (
	"context"
	"fmt"

	"github.com/driftwell/driftwell/internal/control/catalog"
)

// Directory records how far the deletion of a service with instances has come.
type Directory interface {
	// Close commits that the service gets no more instances.
	Close(ctx context.Context, service string) error
	// MarkEmptied commits that all have stopped. [Groups.Instances] then returns none.
	MarkEmptied(ctx context.Context, service string) error
}

// stopInstances has each confirm that it has stopped, wherever it is, while their directory still runs.
func (s stopper) stopInstances(ctx context.Context) error {
	name := s.Service.ID.Name
	if s.Directory == nil || s.Force || !s.Service.Spec.OnlyListsInstances(name) {
		return nil
	}
	if err := context.Cause(ctx); err != nil {
		return err
	}
	ctx = context.WithoutCancel(ctx) // Half a deletion is of no use, so it is finished even if the asker leaves.
	if err := s.Directory.Close(ctx, name); err != nil {
		return fmt.Errorf("the directory of %s did not confirm that it makes no more instances, though it may yet (%w); "+
			"try again, or use --force if its members are gone for good", name, err)
	}
	leave := func(context.Context, catalog.Service) error { return nil }
	stop := func(ctx context.Context, instance catalog.Service) error {
		if _, err := s.retire(ctx, instance); err != nil || !s.Archived {
			return err
		}
		return s.flush(ctx, instance)
	}
	err := s.eachGroup(ctx, leave, stop)
	if err == nil {
		err = s.Directory.MarkEmptied(ctx, name)
	}
	if err != nil {
		return fmt.Errorf("%s has begun to stop, but nothing is erased, since an instance may still take writes, or have "+
			"some that are not archived (%w); delete it again, with --force to lose them", name, err)
	}
	return nil
}
