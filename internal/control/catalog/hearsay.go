package catalog

// A service that has no leader stays out of an etcd that has lost it, so a node with a new disk can only hear of it from
// another's mirror. That one may be on an old disk. Until etcd shows as much, such a record is therefore hearsay: it is
// passed on only to stop an earlier incarnation, no host but its name leads to it, and it vouches for no list of nodes.

import (
	"errors"
	"slices"

	"github.com/driftwell/driftwell/internal/id"
)

var errHearsay = errors.New("the catalog has lost the record of the service that had this host")

// cachedService is a record as the cache holds it. In etcd none is hearsay.
type cachedService struct {
	Service
	Hearsay bool `json:"hearsay,omitempty"`
}

// UnstoredIDs returns the ready services that etcd has lost, in no order.
func (m *Mirror) UnstoredIDs() (services []id.Service) {
	m.mu.RLock()
	defer m.mu.RUnlock()
	for _, record := range m.services {
		if record.State == Ready && record.unstored.Load() && !record.isHearsay() {
			services = append(services, record.ID)
		}
	}
	return services
}

// Tell returns the record under a name for a peer to [Catalog.Hear], or the zero record.
func (m *Mirror) Tell(name string) Service {
	if record := m.record(name); !record.isHearsay() {
		return record.service()
	}
	return Service{}
}

// Misses reports whether the mirror shows neither that an incarnation is ready, nor what became of it.
func (m *Mirror) Misses(service id.Service) bool {
	if record := m.record(service.Name); record != nil && record.ID == service && record.State == Ready {
		return false // saves unpacking
	}
	known, _ := m.Service(service.Name)
	return !known.Supersedes(service) || known.ID == service && known.Abandoned
}

// Hear takes what other mirrors hold under one name. A ready service that the
// catalog has shown gives way only to an incarnation that has come from it.
func (c *Catalog) Hear(told []Service) {
	var all Service
	for _, s := range told { // first, so that a deleted service never shows
		if s.State == Ready || s.State == Deleted {
			all, _ = all.with(s)
		}
	}
	if all.ID.Incarnation == 0 {
		return
	}
	record := c.record(all.ID.Name)
	known := record.service()
	if known.State == Ready && !record.isHearsay() && (all.ID == known.ID || !all.follows(known)) {
		return
	}
	if known.State != Ready && !known.Abandoned && known.lacksAncestry() && known.related(all) && all.ID.Incarnation < known.ID.Incarnation {
		return // it may well be one of the ancestors that were dropped
	}
	if news, err := c.putService(all, all.State == Ready); err != nil {
		c.config.Logger.Warn("ignoring a peer's record", "service", all.ID, "error", err)
	} else if news {
		c.noteUnwatched(all.ID.Name)
		c.cache.touch(serviceKind + all.ID.Name)
	}
}

// confirm makes an ordinary record of hearsay, if it is shown by what etcd has stored.
func (c *Catalog) confirm(name string, stored func() []byte) {
	if record := c.record(name); record.isHearsay() && record.shownBy(stored()) {
		record.hearsay.Store(false)
		c.cache.touch(serviceKind + name)
		c.mu.Lock()
		defer c.mu.Unlock()
		c.notifyOf(name)
	}
}

func (p *packed) isHearsay() bool { return p != nil && p.hearsay.Load() }

// sureClaimants returns the claimants of a host that are not hearsay. The caller holds mu.
func (m *Mirror) sureClaimants(claim string) []string {
	isHearsay := func(name string) bool { return m.services[name].isHearsay() }
	if names := m.claimants[claim]; !slices.ContainsFunc(names, isHearsay) {
		return names
	}
	return slices.DeleteFunc(slices.Clone(m.claimants[claim]), isHearsay)
}

// Offer returns the record under a name for a peer to [Catalog.LearnEnding], or to [Catalog.HearEnding] if it is hearsay.
func (m *Mirror) Offer(name string) (_ Service, hearsay bool) {
	record := m.record(name)
	return record.service(), record.isHearsay()
}

// LearnEnding takes a peer's record if it stops the incarnation that this mirror shows, is the ready form of a deploy that
// the mirror had yet to see through, or follows the deletion that it shows. What replaces hearsay is hearsay too.
func (c *Catalog) LearnEnding(s Service) error { return c.takeEnding(s, false) }

// HearEnding is [Catalog.LearnEnding] for a record that is hearsay at the peer.
func (c *Catalog) HearEnding(s Service) error { return c.takeEnding(s, true) }

func (c *Catalog) takeEnding(s Service, hearsay bool) error {
	record := c.record(s.ID.Name)
	known := record.service()
	both, _ := known.with(s)
	stops := known.Runs(known.ID) && !both.Runs(known.ID)
	completes := known.State == Creating && known.ID == s.ID && s.State == Ready && both.State == Ready && !both.Contested()
	// Even one that does not run is taken, or another peer's earlier record would be.
	followsDeletion := known.State == Deleted && known.ID != s.ID && both.ID == s.ID && s.follows(known)
	if record == nil || !stops && !completes && !followsDeletion {
		return nil
	}
	if both.Contested() && !s.Contested() && known.related(s) && (known.lacksAncestry() || s.lacksAncestry()) {
		return nil // one may well have come from the other
	}
	// After a deletion the peer may be the one that is behind, with a service that has since been deleted too.
	hearsay = hearsay && !both.Contested() || record.isHearsay() || followsDeletion
	news, err := c.putService(s, hearsay && both.State != Deleted)
	if news {
		c.noteUnwatched(s.ID.Name)
		c.cache.touch(serviceKind + s.ID.Name)
		c.Flush()
	}
	return err
}
