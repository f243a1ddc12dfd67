package catalog

// Two rules span several records. A tenant's services share its limit on instances, and `key: host` takes every name
// under a service's hosts. The records alone say who has what, so there is nothing to fill in after an upgrade or a
// rebuild. A change that takes more is checked against the mirror, and writes a fence in etcd. It commits only if no
// change that it could conflict with has written its fence since the revision that the mirror had reached.

import (
	"context"
	"errors"
	"slices"
	"strings"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/spec"
)

// The fences are outside recordsPrefix, and only their revisions matter.
const (
	hostsFence        = "/driftwell/fences/hosts"
	keysFence         = "/driftwell/fences/keys"
	tenantFencePrefix = "/driftwell/fences/instances/"
)

// ErrNoRoom is an [ErrConflict] that refuses an `instances.max` for which its tenant has no room.
var ErrNoRoom = errors.New("the tenant has no room for that many instances")

type noRoom struct{ error }

func (n noRoom) Unwrap() []error { return []error{n.error, ErrNoRoom} }

// share is what a record takes under those rules.
type share struct {
	instances int
	// hosts are its own, and keysUnder those under which it takes every name.
	hosts, keysUnder []string
}

func (m *Mirror) shareOf(s Service) (taken share) {
	if s.State == Deleted {
		return taken
	}
	taken.instances, taken.hosts = s.Brief().MaxInstances, m.claims(s)
	add := func(instances spec.Instances, hosts []string) {
		if instances.ByHost() {
			for _, host := range append([]string{s.ID.Name}, hosts...) {
				taken.keysUnder = append(taken.keysUnder, m.inFull(host))
			}
		}
	}
	for _, head := range s.heads() {
		add(head.Spec.Instances, head.Spec.Hosts)
		add(head.ReservedInstances, head.ReservedHosts)
	}
	return taken
}

// inFull undoes [Mirror.claim].
func (m *Mirror) inFull(host string) string {
	if !strings.Contains(host, ".") {
		return host + m.domainSuffix
	}
	return host
}

// beyond returns the part of s that needs a check. Its count of instances is the whole one, or zero.
func (s share) beyond(held share) share {
	if s.instances <= held.instances {
		s.instances = 0
	}
	s.hosts = slices.DeleteFunc(slices.Clone(s.hosts), func(host string) bool {
		return strings.Count(host, ".") < 2 || slices.Contains(held.hosts, host) // No key has so short a host.
	})
	s.keysUnder = slices.DeleteFunc(slices.Clone(s.keysUnder), func(host string) bool {
		return slices.Contains(held.keysUnder, host)
	})
	return s
}

// CheckShare refuses a spec that takes more instances than its tenant has left, or names that `key: host` would make
// ambiguous. It only spares a deploy its work, since the change of the record is checked again.
func (c *Catalog) CheckShare(ctx context.Context, owner id.Tenant, declared spec.Spec, existing Service) error {
	next := Service{ID: id.Service{Name: declared.Name}, State: Creating, Tenant: owner}
	next.Spec = declared
	more := c.shareOf(next).beyond(c.shareOf(existing))
	more.instances = declared.Instances.Max // The terms may have been lowered.
	return c.checkAfresh(ctx, next, more)
}

// checkAfresh refuses only after the mirror has had the chance to catch up.
func (c *Catalog) checkAfresh(ctx context.Context, s Service, more share) error {
	if c.check(s, more) == nil {
		return nil
	}
	_ = c.CatchUp(ctx) // Otherwise the mirror's word stands.
	return c.check(s, more)
}

func (m *Mirror) check(s Service, more share) error {
	if more.instances > 0 {
		if left, all := m.instanceRoom(s); all > 0 && more.instances > left {
			return noRoom{conflictf("%s may have %d instances in all, so instances.max is at most %d here; "+
				"lower it, or ask the operator for more", s.Tenant, all, left)}
		}
	}
	for _, host := range more.hosts {
		if _, above, _ := strings.Cut(host, "."); m.hasKeysUnder(above, s.ID.Name) {
			return conflictf("the host %q belongs to an instance of the service at %s", host, above)
		}
	}
	for _, above := range more.keysUnder {
		if host := m.hostJustUnder(above, s.ID.Name); host != "" {
			return conflictf("the host %q would name an instance, but belongs to another service", host)
		}
	}
	return nil
}

// instanceRoom returns how many instances the tenant's other services leave to one, and how many it may have in all.
// Both are zero if there is no limit.
func (m *Mirror) instanceRoom(s Service) (left, all int) {
	terms, limited := m.Tenant(s.Tenant)
	if !limited {
		return 0, 0
	}
	left = terms.InstanceRoom()
	for other := range m.All() {
		if other.Tenant == s.Tenant && other.ID.Name != s.ID.Name && other.State != Deleted {
			left -= other.MaxInstances
		}
	}
	return max(left, 0), terms.InstanceRoom()
}

// hasKeysUnder reports whether any service but one takes every name under a host.
func (m *Mirror) hasKeysUnder(host, except string) bool {
	claim := m.claim(host)
	m.mu.RLock()
	names := append([]string{claim}, m.claimants[claim]...)
	m.mu.RUnlock()
	return slices.ContainsFunc(names, func(name string) bool {
		return name != except && slices.Contains(m.shareOf(m.record(name).service()).keysUnder, host)
	})
}

// hostJustUnder returns a host of any service but one that is one label below another host, or nothing.
func (m *Mirror) hostJustUnder(above, except string) string {
	isOther := func(name string) bool { return name != except }
	m.mu.RLock()
	defer m.mu.RUnlock()
	for host, names := range m.claimants {
		if _, rest, _ := strings.Cut(host, "."); rest == above && slices.ContainsFunc(names, isOther) {
			return host
		}
	}
	return ""
}

// fence is what a change adds to its transaction.
type fence struct {
	conditions []clientv3.Cmp
	writes     []clientv3.Op
}

// takeShare refuses a result that takes too much, or returns the fence that keeps racing changes from doing so.
func (c *change) takeShare(ctx context.Context, before Service, sealed bool) (f fence, _ error) {
	reached, held := c.catalog.followed.Load(), c.catalog.shareOf(before)
	held.hosts = c.catalog.held(before, c.deploys)
	granted := held
	if before.State == Ready && c.result.State == Ready {
		c.catalog.trim(&c.result, held)
		serving := c.result
		serving.ReservedHosts, serving.ReservedInstances = before.ReservedHosts, before.ReservedInstances
		granted = c.catalog.shareOf(serving)
	}
	more := c.catalog.shareOf(c.result).beyond(held)
	if c.result.Tenant == "" {
		more.instances = 0
	}
	asked := more.beyond(granted)
	if sealed && (asked.instances > 0 || len(asked.keysUnder) > 0) {
		return f, ErrSealed
	}
	add := func(needed bool, own, opposed string) {
		if needed {
			f.writes = append(f.writes, clientv3.OpPut(own, ""))
			f.conditions = append(f.conditions, clientv3.Compare(clientv3.ModRevision(opposed), "<", reached+1))
		}
	}
	ofTenant := tenantFencePrefix + string(c.result.Tenant)
	add(more.instances > 0, ofTenant, ofTenant)
	add(len(more.hosts) > 0, hostsFence, keysFence)
	add(len(more.keysUnder) > 0, keysFence, hostsFence)
	return f, c.catalog.checkAfresh(ctx, c.result, asked)
}

// trim is for a release that is serving already, and may have reserved nothing, as after a recovery or a restore. It
// cannot be refused, so it goes without what has passed to others. A directory makes no more instances than that.
func (m *Mirror) trim(s *Service, held share) {
	if wanted := s.Spec.Instances.Max; wanted > held.instances {
		if left, all := m.instanceRoom(*s); all > 0 {
			s.Spec.Instances.Max = min(wanted, max(left, held.instances))
		}
	}
	isLost := func(host string) bool {
		taken := share{hosts: []string{m.claim(host)}}
		if s.Spec.Instances.ByHost() {
			taken.keysUnder = []string{m.inFull(host)}
		}
		return m.check(*s, taken.beyond(held)) != nil
	}
	if slices.ContainsFunc(s.Spec.Hosts, isLost) {
		s.Spec.Hosts = slices.DeleteFunc(slices.Clone(s.Spec.Hosts), isLost)
	}
}
