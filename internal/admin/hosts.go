package admin

// Which host names a tenant may take.

import (
	"regexp"
	"slices"
	"strings"

	"github.com/driftwell/driftwell/internal/control/tenant"
	"github.com/driftwell/driftwell/internal/spec"
)

// numberPattern matches a host that browsers read as an IPv4 address.
var numberPattern = regexp.MustCompile(`\.([0-9]+|0x[0-9a-f]*)$`)

// checkHosts returns an error if a spec claims a host that is not its tenant's to claim.
func (s *Server) checkHosts(owner tenant.Tenant, declared spec.Spec) error {
	domain := spec.CanonicalHost(s.Domain)
	var nodes []string
	for _, n := range s.Catalog.Nodes() {
		nodes = append(nodes, spec.CanonicalHost(n.Addr), spec.CanonicalHost(n.Admin), spec.CanonicalHost(n.Gateway))
	}
	var others tenant.Terms // with the domains of all other tenants
	for t := range s.Catalog.AllTenants() {
		if t.Name != owner.Name {
			others.Domains = append(others.Domains, t.Domains...)
		}
	}
	own := declared.Name + "." + domain
	// A name that is the tenant's already stays so.
	if s.Catalog.Owner(declared.Name) != owner.Name && slices.Contains(others.Domains, own) {
		return errorf(Forbidden, "the name %q is reserved for another tenant", declared.Name)
	}
	for _, host := range declared.Hosts {
		var why string
		switch {
		// A deleted service holds no host, but its name is still its tenant's.
		case !strings.Contains(strings.TrimSuffix(host, "."+domain), "."):
			why = "is of the kind that is kept for the names of services"
		case host == domain || strings.HasSuffix(host, "."+domain) && !ownsUnder(domain, owner, declared.Name, host):
			why = "is in the cluster's domain, and not under this service's own name"
		case numberPattern.MatchString(host) || slices.Contains(nodes, host):
			why = "is an IP address or a node's name"
		case others.Reserves(host):
			why = "is in a domain that is reserved for another tenant"
		default:
			continue
		}
		return errorf(Forbidden, "the host %q %s", host, why)
	}
	if !declared.Instances.ByHost() {
		return nil
	}
	if declared.Name == spec.NameServersLabel {
		return errorf(Forbidden, "`key: host` takes every name under %s, and those are the name servers'", own)
	}
	return checkKeysAvoid(slices.Concat(nodes, others.Domains, []string{domain}), append([]string{own}, declared.Hosts...))
}

// checkKeysAvoid returns an error if a key under one of the parents would have a host that is taken.
func checkKeysAvoid(taken, parents []string) error {
	for _, host := range taken {
		if _, above, _ := strings.Cut(host, "."); slices.Contains(parents, above) {
			return errorf(Forbidden, "`key: host` takes every name under %s, and one of those is the cluster's, "+
				"or is reserved for another tenant; use another name or host", above)
		}
	}
	return nil
}

// ownsUnder reports whether a host in the cluster's domain lies under the service's own
// name, or in a part of that domain that the operator has reserved for its tenant.
func ownsUnder(domain string, owner tenant.Tenant, service, host string) bool {
	isOutside := func(part string) bool { return !strings.HasSuffix(part, "."+domain) }
	parts := slices.DeleteFunc(slices.Clone(owner.Domains), isOutside)
	if service != spec.NameServersLabel {
		parts = append(parts, service+"."+domain)
	}
	return tenant.Terms{Domains: parts}.Reserves(host)
}
