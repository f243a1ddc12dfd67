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

// lostSitesKey is outside recordsPrefix. It holds the sites of nodes that etcd has lost, by name. To write their
// records back would list nodes again that are gone for good.
const lostSitesKey = "/driftwell/lost-sites"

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
	lost, err := kv.Get(ctx, lostSitesKey)
	if err != nil {
		return err
	}
	// A catalog that has been rebuilt lacks records that this mirror has, or others have.
	sites, groups := map[id.Node]id.Site{}, map[string]bool{}
	for _, stored := range lost.Kvs {
		for name, former := range decodeLostSites(stored.Value) {
			sites[name] = former.Site
		}
	}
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
	swap, err := kv.Txn(ctx).If(unchanged).Then(clientv3.OpPut(NodesPrefix+string(self.Name), string(value))).Commit()
	if err == nil && swap.Succeeded {
		if _, err = c.putNode(self); err == nil {
			c.cache.touch(nodeKind + string(self.Name))
			c.Flush()
		}
	}
	return err
}

// noteLostSites stores where those of some nodes were that etcd does not list, for any that returns with a new disk.
func (c *Catalog) noteLostSites(s *session, nodes []Node) error {
	if len(nodes) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(s.ctx, loadTimeout)
	defer cancel()
	reply, err := s.client.Get(ctx, NodesPrefix, clientv3.WithPrefix(), clientv3.WithKeysOnly())
	if err != nil {
		return err
	}
	listed := map[string]bool{}
	for _, record := range reply.Kvs {
		listed[string(record.Key)] = true
	}
	if nodes = slices.DeleteFunc(nodes, func(n Node) bool { return listed[NodesPrefix+string(n.Name)] }); len(nodes) == 0 {
		return nil
	}
	err = compareAndSwap(ctx, s.client, lostSitesKey, func(stored []byte) ([]byte, error) {
		sites, news := decodeLostSites(stored), false
		for _, n := range nodes {
			if was, noted := sites[n.Name]; !noted || was.Moves < n.Moves {
				sites[n.Name], news = formerSite{n.Site, n.Moves}, true
			}
		}
		if !news {
			return nil, nil
		}
		return json.Marshal(sites)
	})
	if isFull(err) {
		return nil // each group checks its voters' sites too
	}
	return err
}

type formerSite struct {
	Site  id.Site `json:"site"`
	Moves uint64  `json:"moves,omitempty"`
}

func decodeLostSites(stored []byte) (sites map[id.Node]formerSite) {
	if json.Unmarshal(stored, &sites) != nil || sites == nil {
		return map[id.Node]formerSite{}
	}
	return sites
}

// lostSite returns what other mirrors have said of a node that etcd does not list, or the zero record.
func lostSite(ctx context.Context, kv clientv3.KV, name id.Node) (Node, error) {
	reply, err := kv.Get(ctx, lostSitesKey)
	if err != nil {
		return Node{}, err
	}
	for _, stored := range reply.Kvs {
		if was, noted := decodeLostSites(stored.Value)[name]; noted {
			return Node{Name: name, Site: was.Site, Moves: was.Moves}, nil
		}
	}
	return Node{}, nil
}

func (s Service) lists(node id.Node) bool {
	member := slices.Contains(s.Members, node) || slices.Contains(s.Voting.Voters, node) || s.State == Creating && s.Founder == node
	return s.State != Deleted && member
}
