package member

// The member of a restore's group, before that has taken the place of the one that serves. See [catalog.Successor].

import (
	"context"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/id"
)

// record returns the mirror's record of the name, as this member's incarnation must see it.
func (m *Member) record() catalog.Service {
	record, _ := m.catalog().Service(m.ID.Name)
	if m.isBeingFounded.Load() && record.ID == m.ID && record.State == catalog.Ready {
		m.isBeingFounded.Store(false)
	}
	return record
}

// Collect asks the members of this one's incarnation for their reports.
func (m *Member) Collect(ctx context.Context) (*status.Reports, error) {
	return status.Collect(ctx, m.node.Peers, m.catalog(), m.node.Self, m.ID.Name)
}

// IsSuccessor reports whether the member's incarnation has yet to be given its name.
func (m *Member) IsSuccessor() bool {
	if !m.wasSuccessor.Load() {
		return false
	}
	if record, _ := m.node.Catalog.Service(m.ID.Name); record.ID != m.ID {
		return true
	}
	if r := m.view.Load().run; r != nil { // before the caller can answer a request
		r.archiver.NoteName()
	}
	m.wasSuccessor.Store(false)
	return false
}

// ExpectName is for a successor's leader that is about to take over. It need not be the founder.
func (m *Member) ExpectName() {
	if v := m.view.Load(); v.run != nil && v.lead != nil && m.IsSuccessor() {
		v.run.archiver.Found()
	}
}

// afterTakeOver calls run once the incarnation has its name, unless ctx ends first.
func (m *Member) afterTakeOver(ctx context.Context, run func()) {
	if m.changed.Until(ctx, func() bool { return !m.IsSuccessor() }) == nil {
		run()
	}
}

func (m *Member) catalog() ownCatalog { return ownCatalog{m.node.Catalog, m.ID} }

// ownCatalog is the catalog as one incarnation sees it. A successor publishes its members there, but no release.
type ownCatalog struct {
	Catalog
	own id.Service
}

func (c ownCatalog) isAwaited() bool {
	record, _ := c.Catalog.Service(c.own.Name)
	return record.Awaits(c.own)
}

func (c ownCatalog) Service(name string) (catalog.Service, bool) {
	record, known := c.Catalog.Service(name)
	return record.Of(c.own), known
}

func (c ownCatalog) PublishRelease(ctx context.Context, service id.Service, p catalog.Publication) error {
	if c.isAwaited() {
		return nil
	}
	return c.Catalog.PublishRelease(ctx, service, p)
}

func (c ownCatalog) PublishGroup(
	ctx context.Context, service id.Service, primary id.Node, members []id.Node, v catalog.Voting, p catalog.Publication,
) error {
	if !c.isAwaited() {
		return c.Catalog.PublishGroup(ctx, service, primary, members, v, p)
	}
	group := catalog.Group{Primary: primary, Members: members, Voting: v}
	_, err := c.EditSuccessor(ctx, service.Name, catalog.Regroup(service, group))
	return err
}
