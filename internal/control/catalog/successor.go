package catalog

// A restore in place founds its group beside the one that serves, so a name then has two live incarnations. Requests
// go only to the record's own. Until the successor is decided anybody may drop it, and nothing has changed. After
// that its own leader stops the other group and takes over, whatever has become of the command.

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/spec"
)

// Successor is an incarnation that is to take the place of a record's own.
type Successor struct {
	Incarnation id.Incarnation `json:"incarnation"`
	Founder     id.Node        `json:"founder"`
	Group       Group          `json:"group"`
	Needs       Needs          `json:"needs"`
	// Replaces is the release from which it has its secrets and safeguards, or zero if no primary could say.
	// A group that has gone on to another refuses to stop.
	Replaces id.Release `json:"replaces,omitempty"`
	// Forced lets it take over from a group that does not confirm that it has stopped.
	Forced bool `json:"forced,omitempty"`
	// Decided is set once its app has started, and its group has spread.
	Decided   bool      `json:"decided,omitempty"`
	DecidedAt time.Time `json:"decided_at,omitzero"`
}

// Needs is what a member must know of a release before it has a copy. Two whole specs may not fit in one record.
type Needs struct {
	ImageDigest string         `json:"image_digest"`
	F           int            `json:"f"`
	Sites       []id.Site      `json:"sites,omitempty"`
	Resources   spec.Resources `json:"resources"`
	Limits      spec.Limits    `json:"limits"`
}

// NeedsOf returns those of a spec and its image.
func NeedsOf(declared spec.Spec, imageDigest string) Needs {
	return Needs{imageDigest, declared.F, declared.Sites, declared.Resources, declared.Limits}
}

// Next returns the successor, or the zero value if there is none that may run.
func (s Service) Next() id.Service {
	if s.Successor == nil || !s.Runs(s.ID) {
		return id.Service{}
	}
	return id.Service{Name: s.ID.Name, Incarnation: s.Successor.Incarnation}
}

// Awaits reports whether an incarnation is the record's successor.
func (s Service) Awaits(service id.Service) bool { return s.Successor != nil && s.Next() == service }

// Of returns the record by which the members of an incarnation go. To a successor's it is that of a first deploy.
func (s Service) Of(service id.Service) Service {
	if s.Awaits(service) {
		s.takeOver(Stop{})
		s.State = Creating
	}
	return s
}

// Stop says how the group of a replaced incarnation has stopped.
type Stop struct {
	// Reported is nil if the group did not confirm that.
	Reported *Retired
	// Archived says that the archive has all of its writes.
	Archived bool
	// Now is the clock that dates the archive. It defaults to the machine's.
	Now func() time.Time
}

func (s *Service) takeOver(stop Stop) {
	next := *s.Successor
	s.Successor, s.Displaced = nil, s.displacing()
	ending := s.handOn(*cmp.Or(stop.Reported, &Retired{}), next.Founder)
	if stop.Now == nil {
		stop.Now = time.Now
	}
	ending.At, ending.Confirmed, ending.Archived = stop.Now().UTC(), stop.Reported != nil, stop.Archived
	s.ID.Incarnation, s.ImageDigest = next.Incarnation, next.Needs.ImageDigest
	s.Primary, s.Members, s.Voting = next.Group.Primary, next.Group.Members, next.Group.Voting
	s.Spec.F, s.Spec.Sites = next.Needs.F, next.Needs.Sites
	s.Spec.Resources, s.Spec.Limits = next.Needs.Resources, next.Needs.Limits
}

// dropping returns s.Dropped with the successor, if there is one.
func (s Service) dropping() []id.Incarnation {
	if s.Successor == nil {
		return s.Dropped
	}
	return append(slices.Clone(s.Dropped[max(len(s.Dropped)+1-maxAncestors, 0):]), s.Successor.Incarnation)
}

// HasDropped reports whether an incarnation was a successor that never took over.
func (s Service) HasDropped(service id.Service) bool {
	return slices.Contains(s.Dropped, service.Incarnation) && !s.hasLiveHead(service)
}

// Edit is a change to a record. It must leave the record's slices and pointers as they are, since they are shared.
type Edit func(*Service) error

// Apply is for a record that is not in etcd.
func (e Edit) Apply(s *Service) (changed bool, err error) {
	if err = e(s); errors.Is(err, errUnchanged) {
		return false, nil
	}
	return err == nil, err
}

// EditSuccessor applies one of the edits below, and returns the record that results.
func (c *Catalog) EditSuccessor(ctx context.Context, name string, edit Edit) (Service, error) {
	return c.apply(ctx, change{name: name, needsOpen: true, edit: edit})
}

// Nominate gives a service a successor, whose incarnation it draws. That displaces one which is not yet decided.
func Nominate(old id.Service, next Successor) Edit {
	return whileLive(old, func(s *Service) error {
		if s.State != Ready {
			return conflictf("%s is %s", old.Name, s.State)
		}
		if s.Successor != nil && s.Successor.Decided && !next.Forced {
			return conflictf("an earlier restore of %s is finishing; wait for it, "+
				"or use --force if its members are gone for good", old.Name)
		}
		s.Dropped = s.dropping()
		used := slices.Concat([]id.Incarnation{old.Incarnation}, s.Displaced, s.Dropped)
		next.Incarnation = nextIncarnation(slices.Max(used))
		next.Group = Group{Primary: next.Founder, Members: []id.Node{next.Founder}}
		s.Successor = new(next)
		return nil
	})
}

// Decide commits the service to its successor, and records the group by which that can restart.
func Decide(successor id.Service, founded Group) Edit {
	return whileAwaited(successor, func(next *Successor) error {
		next.Decided, next.DecidedAt = true, time.Now().UTC()
		if founded.Voting.Index > next.Group.Voting.Index && next.Group.Voting.Admits(founded.Voting) {
			next.Group = founded
		}
		return nil
	})
}

// Drop gives up a successor, whose copies are then erased. It leaves one that is decided, unless isRefused says that
// the serving group will never stop for it.
func Drop(successor id.Service, isRefused bool) Edit {
	return func(s *Service) error {
		if !s.Awaits(successor) || s.Successor.Decided && !isRefused {
			return errUnchanged
		}
		s.Dropped, s.Successor = s.dropping(), nil
		return nil
	}
}

// TakeOver gives the name to a successor that is decided.
func TakeOver(successor id.Service, stop Stop) Edit {
	return func(s *Service) error {
		if s.ID == successor {
			return errUnchanged
		} else if !s.Awaits(successor) || !s.Successor.Decided {
			return errEnded(successor)
		}
		s.takeOver(stop)
		return nil
	}
}

// Regroup is [Catalog.PublishMembers] for a successor.
func Regroup(successor id.Service, group Group) Edit {
	return whileAwaited(successor, func(next *Successor) error {
		if !next.Group.Voting.Admits(group.Voting) {
			return conflictf("%s has had later members than these, or has two histories", successor.Name)
		}
		next.Group = group
		return nil
	})
}

func whileAwaited(successor id.Service, edit func(*Successor) error) Edit {
	return func(s *Service) error {
		if !s.Awaits(successor) {
			return errEnded(successor)
		}
		s.Successor = new(*s.Successor)
		return edit(s.Successor)
	}
}
