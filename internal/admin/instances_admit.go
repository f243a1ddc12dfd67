package admin

// What a spec with instances may ask for, and how an instance is made from a backup or an archive.

import (
	"cmp"
	"net/http"
	"slices"
	"strings"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/operator"
	"github.com/driftwell/driftwell/internal/control/release"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/spec"
)

// target returns the name of what a deployment makes or replaces.
func (d Deployment) target(declared spec.Spec) string {
	if d.Key == "" {
		return declared.Name
	}
	return id.InstanceOf(declared.Name, d.Key)
}

// admit is the part of [Server.admit] that concerns instances. The record is that of the spec's name.
func (a instancesAPI) admit(request Deployment, declared spec.Spec, owner id.Tenant, existing catalog.Service) error {
	if request.Key != "" {
		return checkInstance(request.Key, declared, existing)
	}
	if request.Import && declared.HasInstances() {
		return errorf(Invalid, "no instance of %s would have those files; give new instances files with `seed`, "+
			"or restore a backup as one with --name %[1]s/KEY", declared.Name)
	}
	return cmp.Or(a.checkHosts(owner, declared, existing.Spec), a.checkRoom(owner, declared))
}

// checkInstance refuses a spec with which an instance could not run beside the others, even for a moment.
func checkInstance(key string, declared spec.Spec, parent catalog.Service) error {
	now := parent.Spec
	alike := declared.F == now.F && declared.Archive == now.Archive
	switch err := spec.CheckKey(key); {
	case err != nil:
		return errorf(Invalid, "%v", err)
	case parent.State != catalog.Ready || !now.HasInstances():
		return errorf(Conflict, "there is no service %s with `instances`; deploy or restore that first, "+
			"or make an ordinary service of this data with --name", declared.Name)
	case !declared.HasInstances() || !alike || len(now.Sites) > 0 && !slices.Equal(declared.Sites, now.Sites):
		return errorf(Conflict, "that spec differs from the one of %s in `instances`, `f`, `sites` or `archive`; "+
			"give the service's with --spec", declared.Name)
	}
	return nil
}

// checkHosts keeps the hosts of keys apart from those of other services. It refuses no keys that the serving spec has.
func (a instancesAPI) checkHosts(owner id.Tenant, declared, serving spec.Spec) error {
	domain := a.Catalog.Domain()
	isKeyOf := func(s *spec.Spec, host string) bool {
		_, above, _ := strings.Cut(host, ".")
		isPublic := above != s.Name+spec.InternalSuffix // Calls between services do not go by any claim.
		return isPublic && s.Instances.ByHost() && s.IsAbove(host, domain)
	}
	for _, host := range declared.Hosts {
		_, above, _ := strings.Cut(host, ".")
		if other, _ := a.Catalog.LookupShared(above); other.ID.Name != declared.Name && isKeyOf(&other.Spec, host) {
			return errorf(Conflict, "the host %q belongs to an instance of the service at %s", host, above)
		}
	}
	if !declared.Instances.ByHost() {
		return nil
	}
	terms, _ := a.Catalog.Tenant(owner)
	for _, host := range declared.Hosts {
		if owner != "" && !terms.Reserves(host) && !ownsUnder(domain, terms, declared.Name, host) {
			return errorf(Forbidden, "`key: host` takes every name under %q, so ask the operator to reserve that domain", host)
		}
	}
	for _, other := range a.Catalog.Select(func(b catalog.Brief) bool { return b.ID.Name != declared.Name }) {
		for _, host := range other.Spec.Hosts {
			if isKeyOf(&declared, host) && !isKeyOf(&serving, host) {
				return errorf(Conflict, "the host %q would name an instance, but belongs to another service", host)
			}
		}
	}
	return nil
}

// checkRoom holds the `instances.max` of all of a tenant's services to its terms.
func (a instancesAPI) checkRoom(owner id.Tenant, declared spec.Spec) error {
	terms, limited := a.Catalog.Tenant(owner)
	if !limited || !declared.HasInstances() {
		return nil
	}
	left := terms.InstanceRoom()
	isOther := func(b catalog.Brief) bool { return b.Tenant == owner && b.ID.Name != declared.Name }
	for _, other := range a.Catalog.Select(isOther) {
		left -= other.Spec.Instances.Max
	}
	if declared.Instances.Max > left {
		return errorf(Forbidden, "%s may have %d instances in all, so instances.max is at most %d here; "+
			"lower it, or ask the operator for more", owner, terms.InstanceRoom(), max(left, 0))
	}
	return nil
}

// found is [Server.deployFirst] for an instance. It begins with its state's own release (I12), and the service's sweep
// then brings it the current one.
func (a instancesAPI) found(
	r *http.Request, name string, first release.Request, progress func(operator.Progress), supply supply,
) (Deployed, error) {
	if _, running := a.deploying.LoadOrStore(name, true); running {
		return Deployed{}, errDeploying
	}
	defer a.deploying.Delete(name)
	parent, err := a.Catalog.Fetch(r.Context(), id.ParentOf(name))
	if err != nil {
		return Deployed{}, err
	}
	first.Code.Spec.Stopped = parent.Spec.Stopped
	record, err := a.Instances.FoundFrom(catalog.Deliberately(r.Context()), name, first, supply, progress)
	if err != nil {
		return Deployed{}, err
	}
	a.Events.Record(name, "restored", callerOf(r.Context()).String()+" made the instance by a "+first.Reason)
	return Deployed{Summary: a.summarize(record)}, nil
}
