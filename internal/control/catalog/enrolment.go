package catalog

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"strings"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/peer/pki"
)

const (
	revocationKind = "revocation."
	// RevocationsPrefix and NodesPrefix are for etcd's members, which have no mirror.
	RevocationsPrefix = recordsPrefix + revocationKind
	NodesPrefix       = recordsPrefix + nodeKind
	// invitationsPrefix is outside recordsPrefix, since no mirror needs them.
	invitationsPrefix = "/driftwell/invitations/"
)

// Redeem gives an invitation to a holder. It fails with [ErrConflict] if another has it.
func (c *Catalog) Redeem(ctx context.Context, invitation, holder string) error {
	// Every mirror keeps the holder too, in case etcd loses it.
	key, path := invitationsPrefix+invitation, fmt.Sprintf("invitations/%x", sha256.Sum256([]byte(invitation)))
	if known := c.File(path); len(known) > 0 && string(known) != holder {
		return conflictf("the invitation has been used")
	}
	err := c.do(ctx, func(ctx context.Context, kv *clientv3.Client) error {
		unused := clientv3.Compare(clientv3.CreateRevision(key), "=", 0)
		reply, err := kv.Txn(ctx).If(unused).Then(clientv3.OpPut(key, holder)).Else(clientv3.OpGet(key)).Commit()
		if err == nil && !reply.Succeeded && string(reply.Responses[0].GetResponseRange().Kvs[0].Value) != holder {
			return conflictf("the invitation has been used")
		}
		return err
	})
	if err != nil {
		return err
	}
	// Even a sealed catalog takes this, since it may be waiting for a node that has lost its credentials.
	return c.writeFile(ctx, path, []byte(holder))
}

// LearnRevocations takes those that are genuine. Unless the disk refuses, they are
// in the cache when it returns. They go to etcd whenever that is found to lack them.
func (c *Catalog) LearnRevocations(revocations []pki.Revocation) (err error) {
	for _, r := range revocations {
		news, failure := c.putRevocation(r)
		if err = errors.Join(err, failure); news {
			c.cache.touch(revocationKind + r.Name)
		}
	}
	c.Flush()
	return err
}

func (c *Catalog) putRevocation(r pki.Revocation) (news bool, err error) {
	if _, err := c.config.Credentials.Honour(r); err != nil {
		return false, err
	}
	if news = c.dropNode(id.Node(r.Name)); news {
		c.revocationCame.Broadcast()
	}
	return news, nil
}

// dropNode takes a node out of the mirror for good, and reports whether that is news.
func (m *Mirror) dropNode(name id.Node) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	if _, known := m.dropped[name]; known {
		return false
	}
	m.dropped[name] = m.nodes[name]
	delete(m.nodes, name)
	m.notify()
	return true
}

// Revoked reports whether a node has been put out of the cluster.
func (m *Mirror) Revoked(name id.Node) bool {
	m.mu.RLock()
	defer m.mu.RUnlock()
	_, dropped := m.dropped[name]
	return dropped
}

// RevokedNodes returns those, in no order. The mirror may know only the name of one.
func (m *Mirror) RevokedNodes() (revoked []Node) {
	m.mu.RLock()
	defer m.mu.RUnlock()
	for name, n := range m.dropped {
		n.Name = name
		revoked = append(revoked, n)
	}
	return revoked
}

// nodeRecord is for the cache, which may come to save a node after it is dropped.
func (m *Mirror) nodeRecord(name id.Node) Node {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return cmp.Or(m.nodes[name], m.dropped[name])
}

// enforceRevocations keeps etcd told of them while a session lasts, and ends a
// session with a member that is itself revoked.
func (c *Catalog) enforceRevocations(s *session) {
	for s.ctx.Err() == nil {
		came := c.revocationCame.Wait()
		var err error
		if s.member.Role == pki.Node { // and not an outside etcd, whose names are its own
			err = c.config.Credentials.Refuses(s.member.Name)
		}
		if err == nil {
			ctx, cancel := context.WithTimeout(s.ctx, loadTimeout)
			err = c.publishRevocations(ctx, s.client)
			cancel()
		}
		if isFull(err) {
			notify.Sleep(s.ctx, fullPause)
			continue
		} else if err != nil {
			s.end(err)
		}
		notify.Await(s.ctx, came)
	}
}

// PublishRevocations writes to etcd all that this node knows and etcd does not.
func (c *Catalog) PublishRevocations(ctx context.Context) error {
	return c.do(ctx, c.publishRevocations)
}

func (c *Catalog) publishRevocations(ctx context.Context, kv *clientv3.Client) error {
	known := c.config.Credentials.Revocations()
	if len(known) == 0 {
		return nil
	}
	reply, err := kv.Get(ctx, RevocationsPrefix, clientv3.WithPrefix())
	if err != nil {
		return err
	}
	stored := make(map[string]bool)
	for _, record := range reply.Kvs {
		// A node that is about to be revoked could have put anything there.
		if r, err := DecodeRevocation(record); err == nil && c.config.Credentials.Genuine(r) {
			stored[r.Name] = true
		}
	}
	for _, r := range known {
		if !stored[r.Name] {
			value, _ := json.Marshal(r) // plain data
			if _, err := kv.Put(ctx, RevocationsPrefix+r.Name, string(value)); err != nil {
				return err
			}
		}
	}
	return nil
}

// DecodeRevocation reads a record under [RevocationsPrefix]. It may be forged.
func DecodeRevocation(record *mvccpb.KeyValue) (r pki.Revocation, err error) {
	if err = json.Unmarshal(record.Value, &r); err == nil && r.Name != strings.TrimPrefix(string(record.Key), RevocationsPrefix) {
		err = errors.New("the revocation is under another name's key")
	}
	return r, err
}

// Members returns the names of etcd's members.
func (c *Catalog) Members(ctx context.Context) (names []string, err error) {
	err = c.do(ctx, func(ctx context.Context, client *clientv3.Client) error {
		reply, err := client.MemberList(ctx)
		if err != nil {
			return err
		}
		for _, member := range reply.Members {
			names = append(names, member.Name)
		}
		return nil
	})
	return names, err
}
