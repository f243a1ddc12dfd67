package admin

import (
	"context"
	"errors"
	"strings"

	"github.com/driftwell/driftwell/internal/archive"
	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/release"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/replica/founding"
	"github.com/driftwell/driftwell/internal/state/volume"
)

// makeBlank is for a key whose instance was made after the moment to which its service is restored. A retry of one of
// its undone writes would make a new instance, and run again. So that instance is made now, with those writes' keys.
// The result has no incarnation if none was made, as for a key that has had an instance since the restore.
func (x *restoration) makeBlank(ctx context.Context) (Restored, error) {
	origin, err := x.archived(x.r, x.Moment.ArchiveSource)
	if err != nil {
		return Restored{}, err
	}
	name := origin.Name
	if !id.IsInstance(name) {
		return Restored{}, errorf(Invalid, "only an instance can be made blank")
	}
	if record, err := x.Catalog.FetchOnceOpen(ctx, name); err != nil || len(archive.OwnerOf(record).Served()) > 0 {
		return Restored{}, err
	}
	history, err := x.Host.Releases(ctx, id.ParentOf(name))
	if err != nil {
		return Restored{}, err
	}
	first := release.Inherit(history.Current())
	if self, _ := x.Catalog.Node(x.self); !first.Code.Spec.AllowsSite(self.Site) {
		return Restored{}, errorf(Invalid, "the data of %s may not be at %s", name, x.self)
	}
	carryKeys := func(head *volume.View) error {
		into, err := founding.OpenLedger(head, first.Code.Spec)
		if err != nil {
			return err
		}
		return x.excuseKeys(ctx, origin.CarryKeysAfter(ctx, x.Moment.At, callerOf(ctx).is, into, x.progress))
	}
	record, err := x.Instances.FoundFrom(ctx, name, first,
		func(context.Context, catalog.Service) (founding.Material, error) {
			return founding.Material{FillLedger: carryKeys}, nil
		}, x.progress)
	if errors.Is(err, catalog.ErrFull) { // No request can make it either.
		return Restored{Warning: "It was made after that time, and `instances.max` leaves it no room. Once there is, " +
			"restore with --missing, or a retry of one of its undone writes may run again."}, nil
	} else if err != nil {
		return Restored{}, err
	}
	x.Events.Record(name, "restored", callerOf(ctx).String()+" made it anew, with the request IDs of its undone writes")
	return Restored{Deployed: Deployed{Summary: x.summarize(record)}, Warning: strings.Join(x.warnings, " ")}, nil
}
