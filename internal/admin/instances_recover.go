package admin

// `driftwell recover` for a directory of instances that works, but cannot show that a key is unused.

import (
	"cmp"
	"context"
	"fmt"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/operator"
	"github.com/driftwell/driftwell/internal/control/status"
)

// planKeys returns refusal, which says why the group itself is not to be recovered, unless the directory is unproven.
func (a instancesAPI) planKeys(ctx context.Context, parent catalog.Service, refusal error) (operator.Recovery, error) {
	ctx, cancel := context.WithTimeout(ctx, status.Timeout)
	defer cancel()
	standing, err := a.Instances.Standing(ctx, parent.ID.Name)
	if err != nil || standing.Sealed || standing.Unproven == "" && standing.Owed == 0 {
		return operator.Recovery{}, refusal
	}
	why := cmp.Or(standing.Unproven, fmt.Sprintf("a restore has yet to bring back %d", standing.Owed))
	warning := fmt.Sprintf("The directory of %s may have lost instances: %s. Every key that `driftwell instances %[1]s` "+
		"does not list would count as unused, and begin empty even if it has had acknowledged writes. "+
		"First bring back those that are archived, with `driftwell restore %[1]s/KEY --at now`.",
		parent.ID.Name, why)
	return operator.Recovery{Service: parent.ID, OnlyKeys: true, Warning: warning}, nil
}

func (a instancesAPI) recoverKeys(
	ctx context.Context, parent catalog.Service, plan operator.Recovery,
) (status.Service, error) {
	name := parent.ID.Name
	if plan.Service != parent.ID || !hasInstances(parent) {
		return status.Service{}, errReplaced(name)
	}
	if err := a.Instances.AcceptLoss(ctx, name); err != nil {
		return status.Service{}, err
	}
	a.Events.Record(name, "directory-opened", callerOf(ctx).String()+" let the keys that were not found begin empty")
	return a.Host.Status(ctx, name)
}
