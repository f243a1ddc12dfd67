package catalog

// An instance has a record like any service's, which changes by the same rules. But it is stored in its service's
// directory and not in etcd, and a mirror has only those that its node holds or has lately used.

import (
	"context"
	"crypto/rand"
	"errors"
	"maps"
	"slices"
	"strings"

	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/spec"
)

// Proposal asks a directory for an instance's record, or to change it.
type Proposal struct {
	// Known is the record that the asker has. The directory first takes from it whatever it has lost.
	Known Service
	// Next, if set, is to replace the record, provided that it is then still as Known.
	Next *Service `json:",omitempty"`
	// NeedsOpen keeps a directory that is sealed from storing Next.
	NeedsOpen bool `json:",omitempty"`
	// Deliberate marks a command that names the key, and that does not begin it empty. See [Deliberately].
	Deliberate bool `json:",omitempty"`
}

type deliberateKey struct{}

// Deliberately returns a context in which a key may be taken for unused, though its directory has no proof of that.
// An operator can then restore an instance that the directory has lost, while clients are still kept from its key.
func Deliberately(ctx context.Context) context.Context {
	return context.WithValue(ctx, deliberateKey{}, true)
}

// DirectoryState is what may keep a directory from storing a proposal. [Outcome] has the meaning of each.
type DirectoryState struct{ Sealed, Unproven, Full bool }

// Outcome is a directory's committed answer to a [Proposal].
type Outcome struct {
	Record Service
	// Swapped says that Record is the proposal's Next. Lacked says that Known was news.
	Swapped, Lacked bool
	// Sealed says that the directory may have lost records, and has yet to hear from enough nodes.
	Sealed bool
	// Unproven says that it is sealed only for the keys that have no ready instance, of which this is one.
	Unproven bool `json:",omitempty"`
	// Full says that Next was refused, because it would have been one instance too many.
	Full bool
}

// NoInstance returns the record of a key that was never used in a service.
func NoInstance(name string, parent Service) Service {
	return Service{ID: id.Service{Name: name}, State: Deleted, Parent: parent.DeployedAs}
}

// Settle returns what a directory that has stored a record makes of a proposal. It is to store the outcome's record.
func (p Proposal) Settle(stored Service, directory DirectoryState) (o Outcome) {
	o.Record, o.Lacked = stored.with(p.Known)
	o.Unproven = directory.Unproven && !directory.Sealed && o.Record.State != Ready && !p.Deliberate
	o.Sealed = directory.Sealed || o.Unproven
	switch {
	case p.Next == nil, o.Sealed && p.NeedsOpen, !o.Record.sameRevision(p.Known):
	case directory.Full && o.Record.State == Deleted && p.Next.State != Deleted:
		o.Full = true
	default:
		o.Record, o.Swapped = *p.Next, true
	}
	return o
}

// sameRevision reports whether two records of a name are one. Equal numbers do not show that once a directory has
// gone back.
func (s Service) sameRevision(other Service) bool {
	_, news := other.with(s)
	return !news && s.ID == other.ID && s.State == other.State && s.Revision == other.Revision
}

type directorySealed struct{ unproven bool }

func (d directorySealed) Error() string {
	if d.unproven {
		return "the service's directory may have lost this key's instance, " +
			"so it waits for a node or for the operator, as `driftwell status` says"
	}
	return "the service's directory of instances has restarted or been restored, " +
		"and waits for all but f sites to say which they hold"
}

func (directorySealed) Is(target error) bool { return Seal{}.Is(target) }

// applyToInstance takes one trip to the directory if the mirror is right, and otherwise one more.
func (c *Catalog) applyToInstance(ctx context.Context, change change) (Service, error) {
	parent, _ := c.Service(id.ParentOf(change.name))
	if parent.State != Ready || !parent.Spec.HasInstances() {
		return Service{}, conflictf("%s is not a service that has instances", id.ParentOf(change.name))
	}
	var told *Service
	for {
		known := c.record(change.name).service()
		if known.Parent != parent.DeployedAs {
			known = NoInstance(change.name, parent)
		}
		next, proposal := known, Proposal{Known: known, NeedsOpen: change.needsOpen}
		proposal.Deliberate = ctx.Value(deliberateKey{}) != nil
		switch err := change.edit(&next); {
		case err == nil:
			next.Revision, next.Parent = next.Revision+1, known.Parent
			proposal.Next = &next
		case told == nil || !known.sameRevision(*told): // A refusal must not rest on the mirror.
		case errors.Is(err, errUnchanged):
			return known, nil
		default:
			return known, err
		}
		outcome, err := c.config.Directory(ctx, parent, proposal)
		if told = &outcome.Record; err == nil {
			err = c.remember(outcome.Record)
		}
		switch {
		case err != nil:
			return Service{}, err
		case outcome.Swapped:
			return outcome.Record.compiled()
		case outcome.Full:
			return Service{}, ErrFull
		case change.needsOpen && (outcome.Sealed || outcome.Lacked && proposal.Next == nil):
			return Service{}, directorySealed{outcome.Unproven}
		}
	}
}

var (
	// ErrFull refuses an instance beyond a spec's limit.
	ErrFull = conflictf("the service has as many instances as its `instances.max` allows")
	// ErrTaken refuses a second instance for a key.
	ErrTaken = conflictf("that key has an instance already")
)

// CreateInstance is [Catalog.Create] for an instance that this node is to found. With [ErrTaken] it returns the
// record that the key has.
func (c *Catalog) CreateInstance(
	ctx context.Context, name string, owner id.Tenant, first Publication,
) (Service, error) {
	var tried []id.Service
	return c.apply(ctx, change{name: name, needsOpen: true, edit: func(s *Service) error {
		// Nodes that race may draw the same incarnation, which is the time.
		isOwn := s.Founder == c.config.Self.Name && slices.Contains(tried, s.ID)
		if s.State == Creating && isOwn { // Only the directory's reply was lost.
			return errUnchanged
		} else if s.State != Deleted {
			return ErrTaken
		}
		if s.TokenKey == nil {
			s.TokenKey = make([]byte, tokenKeyBytes)
			_, _ = rand.Read(s.TokenKey) // it never fails
		}
		s.State, s.Tenant, s.Publication = Creating, owner, first
		s.refound(c.config.Self.Name)
		s.DeployedAs, tried = s.ID.Incarnation, append(tried, s.ID)
		return nil
	}})
}

// putInstance is [Mirror.putService] for an instance.
func (m *Mirror) putInstance(s Service) error {
	name := s.ID.Name
	parent, _ := m.Service(id.ParentOf(name))
	for {
		earlier := m.record(name)
		known := earlier.service()
		if known.Parent != s.Parent { // They are of two services that have had one name.
			if earlier != nil && s.Parent != parent.DeployedAs {
				return nil
			}
			known = Service{}
		}
		both, news := known.with(s)
		if !news {
			return nil
		}
		record, err := pack(both)
		if err != nil {
			return err
		}
		m.mu.Lock()
		isCurrent := m.instances[name] == earlier
		if isCurrent {
			m.instances[name] = record
			m.notifyOf(name)
		}
		m.mu.Unlock()
		if isCurrent {
			return nil
		}
	}
}

// underParent returns an instance's record, or a tombstone if its whole service has been deleted.
func (m *Mirror) underParent(s Service) Service {
	name := id.ParentOf(s.ID.Name)
	if parent, _ := m.Service(name); parent.ShowsDeleted(id.Service{Name: name, Incarnation: s.Parent}) {
		// Its own group has not confirmed that, and may have gone on taking writes while it was cut off.
		forced := []ForcedDeletion{{Incarnation: s.ID.Incarnation}}
		return Service{
			ID: s.ID, Ancestors: s.Ancestors, State: Deleted, Tenant: s.Tenant, Parent: s.Parent, Forced: forced,
			Dropped: s.dropping(),
		}
	}
	return s
}

// holderAbove returns the service that has an instance for each label before its hosts, if a host is one of those.
func (m *Mirror) holderAbove(host string) (*Service, bool) {
	key, above, _ := strings.Cut(host, ".")
	if spec.CheckKey(key) != nil || !strings.Contains(above, ".") { // or a service named "com" would have example.com
		return nil, false
	}
	record, err := m.lookUpExactly(above)
	return record, err == nil && record.Spec.Instances.ByHost()
}

// Instances returns the briefs of the instances that the mirror has, in no order.
func (m *Mirror) Instances() []Brief {
	m.mu.RLock()
	defer m.mu.RUnlock()
	briefs := slices.Grow([]Brief(nil), len(m.instances))
	for record := range maps.Values(m.instances) {
		briefs = append(briefs, record.Brief)
	}
	return briefs
}

// ForgetInstance drops the record of an instance of which the node holds nothing, and reports whether it has.
// It keeps one that was used in the last seconds, since the node may be about to join its group.
func (m *Mirror) ForgetInstance(name string) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	if record := m.instances[name]; record != nil && record.unpacked.Load() != nil {
		return false
	}
	delete(m.instances, name)
	return true
}
