package upgrade

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/version"
)

// Status is how far an upgrade has come.
type Status struct {
	// Version is the cluster's.
	Version version.Cluster `json:"version"`
	// Newest is the version to which the answering node's program can raise it.
	Newest version.Cluster `json:"newest"`
	// Older are the nodes that are not known to run such a program.
	Older []id.Node `json:"older"`
	// Unaware are the nodes that did not confirm a finished upgrade. They learn of it when they return.
	Unaware []id.Node `json:"unaware"`
}

// Finished reports whether the cluster has reached the newest version.
func (s Status) Finished() bool { return s.Version >= s.Newest }

// Objection returns why the upgrade cannot be finished yet, or nil.
func (s Status) Objection() error {
	if len(s.Older) == 0 {
		return nil
	}
	return fmt.Errorf("the upgrade cannot finish while these nodes run an older program: %s; upgrade and start them, "+
		"or use `driftwell node revoke` on any that is gone for good", List(s.Older))
}

// List joins the names of nodes for a message.
func List(nodes []id.Node) string {
	names := make([]string, len(nodes))
	for i, node := range nodes {
		names[i] = string(node)
	}
	return strings.Join(names, ", ")
}

// Status asks the catalog for the cluster's version, and passes it on to all live nodes.
func (k *Keeper) Status(ctx context.Context, c *catalog.Catalog) (Status, error) {
	stored, err := c.StoredVersion(ctx)
	if err == nil {
		err = k.Learn(stored)
	}
	if err != nil {
		return Status{}, err
	}
	names := catalog.Names(c.Nodes())
	said := k.compare(ctx, names)
	s := Status{Version: k.Version(), Newest: version.Newest, Older: k.older(c, nil), Unaware: []id.Node{}}
	for _, node := range names {
		if s.Finished() && said[node] < s.Version {
			s.Unaware = append(s.Unaware, node)
		}
	}
	return s, nil
}

// Finish raises the cluster's version to this program's, unless some node runs an older one. It is safe to repeat.
func (k *Keeper) Finish(ctx context.Context, c *catalog.Catalog) (Status, error) {
	if s, err := k.Status(ctx, c); err != nil || s.Finished() {
		return s, err
	}
	for until := time.Now().Add(k.config.RegisterPatience); ; {
		var older []id.Node
		err := c.RaiseVersion(ctx, version.Newest, func(stored []catalog.Node) error {
			older = k.older(c, stored)
			return Status{Older: older}.Objection()
		})
		if err == nil {
			return k.Status(ctx, c)
		}
		areAllUpgraded := len(older) > 0 && len(slices.DeleteFunc(older, k.greetsAsUpgraded)) == 0
		if !areAllUpgraded || time.Now().After(until) || !notify.Sleep(ctx, registerPoll) {
			return Status{}, err
		}
	}
}

const registerPoll = 100 * time.Millisecond

func (k *Keeper) greetsAsUpgraded(node id.Node) bool {
	return k.config.Peers.Alive(node) && k.config.Peers.Speaks(node) >= version.Newest
}

// older returns the nodes that are not known to run this program or a later one. It goes by etcd's records, if it is
// given those, before the mirror's. It also counts callers that neither lists, as after a rebuild of the catalog.
func (k *Keeper) older(c *catalog.Catalog, stored []catalog.Node) []id.Node {
	peers, newest := k.config.Peers, map[id.Node]version.Cluster{}
	for _, caller := range peers.Callers() {
		newest[caller] = 0
	}
	for _, node := range slices.Concat(c.Nodes(), stored) {
		newest[node.Name] = node.Protocol
	}
	older := []id.Node{}
	for _, node := range slices.Sorted(maps.Keys(newest)) {
		// A node that was rolled back out of the catalog's reach shows that only in its greeting.
		greetsAsOlder := node != peers.Self() && peers.Alive(node) && peers.Speaks(node) < version.Newest
		if (newest[node] < version.Newest || greetsAsOlder) && !c.Revoked(node) {
			older = append(older, node)
		}
	}
	return older
}
