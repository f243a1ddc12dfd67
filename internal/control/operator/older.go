package operator

// A release is judged by its primary. One of the previous release lets its calls out before it is healthy, gives its
// sidecars no probation, tries nothing in a stopped service, and may not notice that it ignores the data.

import (
	"context"
	"slices"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/release"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/version"
)

// checkJudges returns a [release.Refusal] if such a primary would be given new code or secrets that are not forced.
func (cl *Client) checkJudges(ctx context.Context, record catalog.Service, primary id.Node, r release.Request) error {
	if r.Power != "" || r.Forced || r.Inherited != 0 || cl.Peers.Gate().Version() == version.Newest {
		return nil
	}
	older := slices.DeleteFunc(cl.Catalog.Nodes(), func(n catalog.Node) bool {
		judges := n.Name == primary || record.Spec.HasInstances()
		return !judges || n.Name == cl.Self || n.Protocol != version.Oldest && cl.Peers.Speaks(n.Name) != version.Oldest
	})
	if len(older) == 0 {
		return nil
	}
	// An earlier try may have been recorded.
	known, err := cl.historyAt(ctx, primary, record.ID)
	if err != nil || slices.ContainsFunc(known.History, func(had release.Release) bool { return had.Request == r.ID }) {
		return err
	}
	remedy := "Upgrade that node, or move the primary to an upgraded one"
	if record.Spec.HasInstances() {
		remedy = "Any node may run an instance, so upgrade all"
	}
	return release.Refusef("nothing was done: %v still run the previous release, which would not try the new secrets "+
		"or code of %s as this one does. %s. --force goes ahead without those checks",
		catalog.Names(older), record.ID.Name, remedy)
}
