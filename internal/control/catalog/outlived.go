package catalog

// A record outlives a tombstone that lacks its last restart, since a restore may have undone that deletion. But it may as well be the record
// that a restore has undone, and nothing in the two tells which. The nodes' disks do: after the deletion too few are left to be a group.

import (
	"context"
	"encoding/json"
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/driftwell/driftwell/internal/consensus/lineage"
	"github.com/driftwell/driftwell/internal/id"
)

// Unconfirmed returns the names of the ready services whose records etcd has not shown, in no order.
func (m *Mirror) Unconfirmed() (names []string) {
	m.mu.RLock()
	defer m.mu.RUnlock()
	for name, record := range m.services {
		if record.State == Ready && (record.unstored.Load() || record.isHearsay()) {
			names = append(names, name)
		}
	}
	return names
}

// EndIfErased makes etcd's tombstone prevail over the record that has outlived it in this mirror, if that is so, and too few nodes are left for a quorum.
// mayHold returns those of the given nodes that do not deny having a log of the service, and any other voters that they name. Whatever they have is set aside, as the tombstone's [Ending] still lacks the restart.
func (c *Catalog) EndIfErased(ctx context.Context, name string, mayHold func(context.Context, id.Service, []id.Node) []id.Node) error {
	record := c.record(name).service()
	if record.Voting.Restarts.Count == 0 || record.Contested() {
		return nil
	}
	key := recordsPrefix + serviceKind + name
	outlived := func(stored []byte) (tombstone Service, ok bool) {
		ok = json.Unmarshal(stored, &tombstone) == nil && tombstone.ID == record.ID && !tombstone.Abandoned && record.related(tombstone) && record.outlives(tombstone)
		return tombstone, ok
	}
	var found bool
	err := c.do(ctx, func(ctx context.Context, kv *clientv3.Client) error {
		reply, err := kv.Get(ctx, key)
		if err == nil && len(reply.Kvs) > 0 {
			_, found = outlived(reply.Kvs[0].Value)
		}
		return err
	})
	if err != nil || !found {
		return err
	}
	// The record may be old, so any node may be a voter by now.
	nodes := slices.DeleteFunc(slices.Concat(Names(c.Nodes()), record.Voting.Voters), c.Revoked)
	slices.Sort(nodes)
	if len(mayHold(ctx, record.ID, slices.Compact(nodes))) > min(len(record.Voting.Voters), record.Spec.Voters())/2 {
		return nil
	}
	return c.do(ctx, func(ctx context.Context, kv *clientv3.Client) error {
		return compareAndSwap(ctx, kv, key, func(stored []byte) ([]byte, error) {
			tombstone, ok := outlived(stored)
			if !ok {
				return nil, nil
			}
			kept := tombstone.GivenUp[max(len(tombstone.GivenUp)+1-lineage.MaxRestarts, 0):]
			tombstone.GivenUp, tombstone.Revision = append(kept, record.Voting.Restarts.Latest().Digest()), tombstone.Revision+1
			return json.Marshal(tombstone)
		})
	})
}
