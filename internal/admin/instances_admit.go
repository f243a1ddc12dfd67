package admin

// What a spec with instances may ask for, and how an instance is made from a backup or an archive.

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"slices"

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
func (a instancesAPI) admit(
	ctx context.Context, request Deployment, declared spec.Spec, owner id.Tenant, existing catalog.Service,
) error {
	if request.Key != "" {
		return checkInstance(request.Key, declared, existing)
	}
	if request.Import && declared.HasInstances() {
		return errorf(Invalid, "no instance of %s would have those files; give new instances files with `seed`, "+
			"or restore a backup as one with --name %[1]s/KEY", declared.Name)
	}
	err := a.Catalog.CheckShare(ctx, owner, declared, existing)
	if errors.Is(err, catalog.ErrNoRoom) {
		err = errorf(Forbidden, "%v", err)
	}
	return cmp.Or(a.checkDomains(owner, declared), err)
}

// checkInstance refuses a spec with which an instance could not run beside the others, even for a moment.
func checkInstance(key string, declared spec.Spec, parent catalog.Service) error {
	now := parent.Spec
	archivedAlike := declared.Archive == now.Archive || declared.Archive == now.ArchiveWithin(declared.Sites)
	alike := declared.F == now.F && archivedAlike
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

// checkDomains keeps a tenant's keys to the domains that are its own.
func (a instancesAPI) checkDomains(owner id.Tenant, declared spec.Spec) error {
	if owner == "" || !declared.Instances.ByHost() {
		return nil
	}
	terms, _ := a.Catalog.Tenant(owner)
	for _, host := range declared.Hosts {
		if !terms.Reserves(host) && !ownsUnder(a.Catalog.Domain(), terms, declared.Name, host) {
			return errorf(Forbidden, "`key: host` takes every name under %q, so ask the operator to reserve that domain", host)
		}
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
