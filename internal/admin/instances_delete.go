package admin

import (
	"context"
	"slices"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/id"
)

// checkNoQuorumAmong returns an error if some nodes could go on running an instance of a service by themselves.
// One that has kept an earlier release may be at sites which the service has given up.
func (a instancesAPI) checkNoQuorumAmong(ctx context.Context, unaware []id.Node, service catalog.Service) error {
	nodes := slices.DeleteFunc(a.Catalog.Nodes(), func(n catalog.Node) bool { return !slices.Contains(unaware, n.Name) })
	if !hasInstances(service) || len(sitesOf(nodes)) <= service.Spec.F {
		return nil
	}
	if all, err := a.Instances.AllReady(ctx, service.ID.Name); err == nil { // Otherwise any node may hold one.
		holders := map[id.Node]bool{}
		for _, instance := range all {
			for _, node := range instance.Members {
				holders[node] = true
			}
		}
		holdsNone := func(n catalog.Node) bool { return !holders[n.Name] && !service.Spec.AllowsSite(n.Site) }
		nodes = slices.DeleteFunc(nodes, holdsNone)
	}
	if len(sitesOf(nodes)) <= service.Spec.F {
		return nil
	}
	return errorf(Unavailable, "%v cannot be reached, and may go on running instances of %s until they can",
		catalog.Names(nodes), service.ID.Name)
}
