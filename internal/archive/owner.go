package archive

// A name may have had several services, and after the loss of a catalog several tenants. So each timeline is listed,
// pruned and erased by the terms that its own releases and records state.

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/id"
)

// Owner is what the catalog knows of those who have had a name.
type Owner struct {
	// Record is that of the name, and may be a tombstone. That of an instance has its service's tenant.
	Record catalog.Service
	// Since is the first incarnation of the service that the catalog remembers, or zero if it knows of none.
	Since id.Incarnation
	// Account, if it is set, leaves out the timelines of other accounts that have had the tenant's name.
	Account string
}

// OwnerOf takes the record of a service.
func OwnerOf(record catalog.Service) Owner {
	if len(record.Ancestors) > 0 {
		return Owner{Record: record, Since: record.Ancestors[0]}
	}
	return Owner{Record: record, Since: record.ID.Incarnation}
}

// Instance returns the owner of one of the service's instances.
func (o Owner) Instance(record catalog.Service) Owner {
	record.Tenant = o.Record.Tenant
	return Owner{record, o.Since, o.Account}
}

// Remembers reports whether the timeline is of this catalog's time, and not of one that was lost.
func (o Owner) Remembers(t Timeline) bool { return o.Since != 0 && t.Service.Incarnation >= o.Since }

// Owns reports whether a timeline with those terms is the owner's. A catalog gives the name of a closed account to no
// other, but one that was lost may have had any account of that name.
func (o Owner) Owns(t Timeline, terms Terms) bool {
	isSameAccount := o.Account == "" || o.Account == terms.Account || o.Remembers(t)
	return terms.Tenant == o.Record.Tenant && isSameAccount
}

// Served returns the incarnations that are known to have been ready, oldest first.
func (o Owner) Served() []id.Incarnation {
	r := o.Record
	served := slices.Clone(r.Ancestors)
	if r.ID.Incarnation != 0 && r.State != catalog.Creating && !r.Abandoned {
		served = append(served, r.ID.Incarnation)
	}
	return slices.DeleteFunc(served, func(i id.Incarnation) bool { return o.ending(i).Unready })
}

func (o Owner) ending(of id.Incarnation) catalog.Ending {
	return o.Record.EndingOf(id.Service{Name: o.Record.ID.Name, Incarnation: of})
}

// kept is a timeline, with the time for which it outlasts its service.
type kept struct {
	Timeline
	keep time.Duration
	// release is the last that can be read, which has stated keep. It is zero if there is none.
	release id.Release
}

// owned returns the timelines of the owner's tenant, newest first.
func (a Archive) owned(ctx context.Context, o Owner) ([]kept, error) {
	timelines, err := a.Timelines(ctx, o.Record.ID.Name)
	if err != nil {
		return nil, err
	}
	return o.filter(ctx, timelines)
}

func (o Owner) filter(ctx context.Context, timelines []Timeline) (owned []kept, _ error) {
	for _, t := range timelines {
		r, err := t.lastSoundRelease(ctx)
		var b Beginning
		if err == nil && r.Number == 0 {
			b, err = t.Beginning(ctx)
			r.Terms = b.Terms
		}
		if err != nil {
			return nil, err
		}
		if hasTerms := r.Number != 0 || b.First != 0; hasTerms && o.Owns(t, r.Terms) || !hasTerms && o.Remembers(t) {
			owned = append(owned, kept{t, r.Keep, r.Number})
		}
	}
	return owned, nil
}

// Previous returns the owner's last timeline before this one that has begun, or else the zero Timeline.
func (t Timeline) Previous(ctx context.Context, o Owner) (Timeline, error) {
	timelines, err := t.Timelines(ctx, t.Service.Name)
	if err != nil {
		return Timeline{}, err
	}
	own := slices.IndexFunc(timelines, func(other Timeline) bool { return other.Name == t.Name })
	for _, earlier := range timelines[own+1:] {
		owned, err := o.filter(ctx, []Timeline{earlier})
		if err != nil {
			return Timeline{}, err
		} else if len(owned) == 0 || earlier.Service.Incarnation > t.Service.Incarnation {
			continue
		}
		if end, err := earlier.End(ctx); err != nil || end.Through != 0 && !end.IsRemoved {
			return earlier, err
		}
	}
	return Timeline{}, nil
}

// lives groups the owner's timelines, up to those of its record's incarnation, by the service that wrote them.
// A restart, a recovery and a restore in place go on with the same service. The newest come first.
func (a Archive) lives(ctx context.Context, o Owner) (lives [][]kept, _ error) {
	owned, err := a.owned(ctx, o)
	var later id.Incarnation
	for _, t := range owned {
		if t.Service.Incarnation > o.Record.ID.Incarnation {
			continue
		}
		if len(lives) == 0 || !o.Continues(later, t.Service.Incarnation) {
			lives = append(lives, nil)
		}
		lives[len(lives)-1], later = append(lives[len(lives)-1], t), t.Service.Incarnation
	}
	return lives, err
}

// Continues reports whether an incarnation is known to have taken over from an earlier one, with no deletion between.
func (o Owner) Continues(later, earlier id.Incarnation) bool {
	isBreak := func(e catalog.Ending) bool { return e.Incarnation > earlier && e.Incarnation < later && !e.HandedOn }
	return later == earlier || o.ending(earlier).HandedOn && !slices.ContainsFunc(o.Record.Endings, isBreak)
}

// lastSoundRelease returns the zero Release if none can be read.
func (t Timeline) lastSoundRelease(ctx context.Context) (Release, error) {
	numbers, err := t.releases(ctx)
	if err != nil {
		return Release{}, err
	}
	for _, number := range slices.Backward(numbers) {
		if r, err := t.Release(ctx, number); !errors.Is(err, ErrDamaged) {
			return r, err
		}
	}
	return Release{}, nil
}
