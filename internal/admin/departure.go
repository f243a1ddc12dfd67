package admin

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/operator"
	"github.com/driftwell/driftwell/internal/control/release"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/notify"
)

// departurePatience is how long a deploy waits while no member leaves and no copy advances.
const departurePatience = time.Minute

// departure follows a service's members out of the sites that its spec has given up.
type departure struct {
	*Config
	service catalog.Service
	serving release.Release
}

// strays are the members outside a spec's sites, of a service and of its instances.
type strays struct {
	count int64
	nodes map[id.Node]bool
	// copiedBytes have arrived at the members that are to replace those of the service's own group.
	copiedBytes int64
}

// await returns once no member is left outside the release's sites.
func (d departure) await(ctx context.Context, progress func(operator.Progress)) error {
	if len(d.serving.Spec.Sites) == 0 {
		return nil
	}
	stall := operator.NewStall(departurePatience)
	var pause notify.Backoff
	for {
		left, err := d.findStrays(ctx)
		if err == nil && left.count == 0 {
			return nil
		}
		if err == nil {
			stall.Advances(operator.Progress{Phase: "leaving", Done: -left.count})
			// Each member that leaves may have a copy of its own made first.
			stall.Advances(operator.Progress{Phase: fmt.Sprint("copying for ", left.count), Done: left.copiedBytes})
			progress(operator.Progress{Phase: "leaving the sites that the spec gives up"})
		}
		switch {
		case stall.Over() && err != nil:
			return servingBut("release %d is serving, but it is not known whether its members are all within `sites`: %v. "+
				"Deploy again to see whether they are", d.serving.Number, err)
		case stall.Over():
			return servingBut("release %d is serving, but these nodes outside its `sites` still hold its data: %v. "+
				"See `driftwell status %s`, and deploy again to see whether they have left",
				d.serving.Number, slices.Sorted(maps.Keys(left.nodes)), d.service.ID.Name)
		case !notify.Sleep(ctx, pause.Next(settlePoll, 2*time.Second)):
			return context.Cause(ctx)
		}
	}
}

func (d departure) findStrays(ctx context.Context) (strays, error) {
	left := strays{nodes: map[id.Node]bool{}}
	note := func(member id.Node) {
		node, isListed := d.Catalog.Node(member)
		if isListed && !d.serving.Spec.AllowsSite(node.Site) {
			left.count++
			left.nodes[member] = true
		}
	}
	group, err := d.Host.Status(ctx, d.service.ID.Name)
	if err != nil {
		return left, err
	}
	if group.Primary.Node == "" { // Without a leader, its members may be listed as they were long ago.
		return left, errors.New("the service has no primary")
	}
	for _, member := range group.Members {
		note(member.Node)
		left.copiedBytes += member.CopiedBytes
	}
	if !hasInstances(d.service) {
		return left, nil
	}
	instances, err := d.Instances.AllReady(ctx, d.service.ID.Name)
	for _, instance := range instances {
		for _, member := range instance.Members {
			note(member)
		}
	}
	return left, err
}
