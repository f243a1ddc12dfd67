package catalog

// A group counts each voter at the site where it joined. If a node could take its votes to the site of
// another voter, those two would commit by themselves, and be lost together.

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/driftwell/driftwell/internal/id"
)

var errOtherSite = errors.New("the node is listed at another site")

// ConfirmSite must come before [Catalog.Run], and before the node does anything for a service. It needs etcd only if
// the cache has this node at another site. A node without a cache has no peers until it has registered.
func (c *Catalog) ConfirmSite(ctx context.Context) error {
	known, listed := c.Node(c.config.Self.Name)
	if !listed || known.Site == c.config.Self.Site {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, loadTimeout)
	defer cancel()
	s, err := c.connect(ctx)
	if err == nil {
		defer s.end(nil)
		_, err = c.register(ctx, s)
	}
	if err != nil {
		return fmt.Errorf("this node was at the site %s, and cannot start at %s unless the catalog agrees: %w", known.Site, c.config.Self.Site, err)
	}
	return nil
}

// changeSite lists this node at its new site, if no other node is there, or if it is drained and in no group.
// It does nothing if a node's record changes meanwhile.
func (c *Catalog) changeSite(ctx context.Context, kv clientv3.KV, was Node) error {
	self := c.config.Self
	reply, err := kv.Get(ctx, recordsPrefix, clientv3.WithPrefix())
	if err != nil {
		return err
	}
	// A catalog that has been rebuilt lacks records that this mirror has, or others have.
	sites, groups := map[id.Node]id.Site{}, map[string]bool{}
	for _, n := range c.Nodes() {
		sites[n.Name] = n.Site
	}
	for _, s := range c.Select(func(Brief) bool { return true }) {
		groups[s.ID.Name] = s.lists(self.Name)
	}
	for _, record := range reply.Kvs {
		var n Node
		var s Service
		switch key := strings.TrimPrefix(string(record.Key), recordsPrefix); {
		case strings.HasPrefix(key, nodeKind) && json.Unmarshal(record.Value, &n) == nil:
			sites[n.Name] = n.Site
		case strings.HasPrefix(key, serviceKind) && json.Unmarshal(record.Value, &s) == nil:
			groups[s.ID.Name] = s.lists(self.Name)
		case strings.HasPrefix(key, revocationKind):
			c.take(record)
		}
	}
	empty := was.Draining && !slices.Contains(slices.Collect(maps.Values(groups)), true)
	for other, site := range sites {
		if !empty && site == self.Site && other != self.Name && !c.Revoked(other) {
			err := conflictf("%[1]s is listed at the site %[2]s, and must hold nothing before it joins %[3]s at %[4]s: start it with --site %[2]s, "+
				"let `driftwell node drain %[1]s` finish, and then change its site", self.Name, was.Site, other, site)
			if c.config.Misplaced != nil {
				c.config.Misplaced(err)
			}
			return err
		}
	}
	self.Draining, self.Drains, self.Moves = was.Draining, was.Drains, was.Moves+1
	value, _ := json.Marshal(self) // plain data
	unchanged := clientv3.Compare(clientv3.ModRevision(NodesPrefix).WithPrefix(), "<", reply.Header.Revision+1)
	swap, err := kv.Txn(ctx).If(unchanged).Then(putRecord(NodesPrefix+string(self.Name), value)).Commit()
	if err == nil && swap.Succeeded {
		if _, err = c.putNode(self); err == nil {
			c.noteLearnt(nodeKind + string(self.Name))
			c.Flush()
		}
	}
	return err
}

func (s Service) lists(node id.Node) bool {
	member := slices.Contains(s.Members, node) || slices.Contains(s.Voting.Voters, node) || s.State == Creating && s.Founder == node
	return s.State != Deleted && member
}
