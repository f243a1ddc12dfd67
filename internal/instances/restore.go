package instances

import (
	"context"
	"errors"
	"fmt"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/operator"
	"github.com/driftwell/driftwell/internal/control/release"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/replica/founding"
)

// FoundFrom makes an instance on this node, with a release and a state of its own. It fails with [catalog.ErrTaken]
// if the key has one.
func (s *Service) FoundFrom(
	ctx context.Context, name string, first release.Request,
	supply func(context.Context, catalog.Service) (founding.Material, error), progress func(operator.Progress),
) (catalog.Service, error) {
	end, _ := s.foundings.begin(name)
	for ; end == nil; end, _ = s.foundings.begin(name) {
		if !notify.Sleep(ctx, retryPause) {
			return catalog.Service{}, context.Cause(ctx)
		}
	}
	defer end()
	steady := context.WithoutCancel(ctx) // If a change were cut short, its outcome would be unknown.
	record, err := s.Catalog.CreateInstance(steady, name, s.Catalog.Owner(name), catalog.Publication{
		Release: max(1, first.Inherited), Origin: first.ID, Spec: first.Code.Spec, ImageDigest: first.Code.ImageDigest,
	})
	if err != nil {
		return record, err
	}
	var group catalog.Group
	material, err := supply(ctx, record)
	material.First = first
	if err == nil {
		group, err = s.foundGroup(ctx, record, material, progress)
	}
	if err != nil {
		_, failure := s.Catalog.Withdraw(steady, record.ID)
		return record, errors.Join(err, failure)
	}
	record, err = s.Catalog.ActivateWith(steady, record.ID, group)
	if err != nil {
		return record, err
	}
	s.tell(record.Members, record)
	if !first.Code.Spec.MayCall() {
		return record, nil
	}
	if err := s.Host.AwaitHealthy(ctx, record.ID); err != nil {
		return record, fmt.Errorf("the instance is kept, since its app may have called out, but: %w", err)
	}
	return record, nil
}
