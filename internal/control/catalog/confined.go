package catalog

import (
	"errors"

	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/spec"
)

// SitesOf returns the sites to which a host's service is confined, if any, even while that is being deployed.
func (m *Mirror) SitesOf(host string) []id.Site {
	record, err := m.LookupShared(host)
	if !errors.Is(err, ErrCreating) {
		return record.Spec.Sites
	}
	name := m.claim(spec.CanonicalHost(host))
	m.mu.RLock()
	if claimants := m.claimants[name]; len(claimants) > 0 {
		name = claimants[0]
	}
	m.mu.RUnlock()
	claimant, _ := m.Service(name)
	return claimant.Spec.Sites
}
