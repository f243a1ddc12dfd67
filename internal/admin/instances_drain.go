package admin

import (
	"context"
	"fmt"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/operator"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/notify"
)

// awaitLeaving waits for the instances that can leave a draining node. No mirror lists them all, so it goes by the
// node's disk. [Server.checkDisk] judges whatever is left there.
func (a instancesAPI) awaitLeaving(
	ctx context.Context, node id.Node, canLeave func(catalog.Service) bool, progress func(operator.Progress),
) error {
	stall := operator.NewStall(0)
	for gone := (operator.Progress{Phase: "waiting for instances to leave", Node: node, Items: true}); ; {
		k, err := callWithin[kept](ctx, a.Server, node, methodKept, struct{}{})
		if err != nil && (gone.Total == 0 || !a.Peers.Alive(node)) {
			return ctx.Err()
		}
		held := map[string][]string{}
		for _, service := range k.InPlace {
			if parent := id.ParentOf(service.Name); id.IsInstance(service.Name) {
				held[parent] = append(held[parent], service.Name)
			}
		}
		var leaving []string
		var stuck error
		for name, instances := range held {
			if parent, _ := a.Catalog.Service(name); hasInstances(parent) && canLeave(parent) {
				leaving = append(leaving, instances...)
				stall.Patience = max(stall.Patience, operator.PatienceFor(parent.Spec))
			} else if hasInstances(parent) {
				stuck = errorf(Conflict, "%s is draining, but the instances of %s cannot leave it for want of "+
					"another site; add a node, or use --undo", node, name)
			}
		}
		if err == nil && len(leaving) == 0 {
			return stuck
		} else if err == nil {
			gone.Total = max(gone.Total, int64(len(leaving)))
			gone.Done = gone.Total - int64(len(leaving))
			err = fmt.Errorf("%d are left, such as %s", len(leaving), leaving[0])
		}
		progress(gone)
		if !stall.Advances(gone) && stall.Over() {
			return errorf(Conflict, "%s is draining, but no instance has left it for %v (%v); "+
				"see `driftwell status`, and drain again to go on waiting", node, stall.Patience, err)
		}
		if !notify.Sleep(ctx, drainPoll) {
			return ctx.Err()
		}
	}
}
