package catalog

// An etcd that was rebuilt or restored knows less than the nodes' mirrors do, so its silence about a name or a host
// proves nothing. It is therefore sealed until every node has merged its mirror into it. Meanwhile services run and
// their leaders publish, but nothing is created or ended, and no host is denied.

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/driftwell/driftwell/internal/id"
)

// The seal's keys sort right after the records, so that one watch gives both in order. They are not
// under recordsPrefix, since they describe one etcd, and no mirror may carry them to another.
const (
	sealPrefix = "/driftwell/seal/"
	// SealKey says whether the catalog is open. To store [StateSealed] there seals it, and voids all earlier answers.
	SealKey = sealPrefix + "state"
	// answersPrefix has a key for each node that has merged its mirror.
	answersPrefix = sealPrefix + "answers/"
)

// The values of those keys.
const (
	stateOpen = "open"
	// StateSealed is for [SealKey].
	StateSealed = "sealed"
	// answerWhole comes from a mirror that has held all of an open catalog, and so can list the cluster's nodes.
	answerWhole   = "whole"
	answerPartial = "partial"
)

// sealPatience is how long a command waits for a seal to lift. With all nodes up, that takes about a second.
const sealPatience = 5 * time.Second

// ErrSealed is an [ErrUnavailable] for a change that was not made, or a host that cannot be denied yet.
var ErrSealed error = Seal{}

// Seal says what a sealed catalog waits for. As an error it is [ErrSealed], and tells an operator what to do.
type Seal struct {
	// Awaited are the nodes that have yet to merge their mirrors, by name.
	Awaited []id.Node
	// NodesUnknown is set until a node with a whole mirror has done so. Any number of others may be missing.
	NodesUnknown bool
	// HasOnlyRestarted is set for a roll call, which needs only some of those nodes.
	HasOnlyRestarted bool
}

func (s Seal) Error() string {
	const sealed = "the catalog has been rebuilt or restored, and is sealed until "
	switch {
	case s.HasOnlyRestarted:
		return fmt.Sprintf("the catalog has restarted, and gives out and denies no name until most nodes have confirmed "+
			"that it has lost nothing. These have not: %v. Start some of them, or run `driftwell catalog unseal` "+
			"if you know that it was not restored", s.Awaited)
	case len(s.Awaited) > 0:
		return fmt.Sprintf(sealed+"these nodes have told it what they know: %v. Start them, "+
			"and run `driftwell node revoke NODE` for any that is gone for good", s.Awaited)
	case s.NodesUnknown:
		return sealed + "it hears from a node that has kept its disk, since only such a node can list the others. " +
			"Start one. If none is left, or the cluster is new, run `driftwell catalog unseal`"
	}
	return sealed + "every node has told it what it knows; `driftwell nodes` says whom it waits for"
}

// Is matches [ErrSealed] and [ErrUnavailable].
func (Seal) Is(target error) bool {
	_, isSeal := target.(Seal)
	return isSeal || target == ErrUnavailable
}

// sealState is what a mirror has read of the seal's keys. The zero value is that of a mirror which has yet to read any.
type sealState struct {
	sealed bool
	// revision is when the catalog was last sealed or opened, or zero if etcd has no such key.
	revision int64
	answers  map[id.Node]*mvccpb.KeyValue
	rollCall rollCall
}

func isSealKey(key []byte) bool {
	return strings.HasPrefix(string(key), sealPrefix) || string(key) == StartKey
}

func (s *sealState) take(stored *mvccpb.KeyValue) {
	s.rollCall.take(stored)
	if node, isAnswer := strings.CutPrefix(string(stored.Key), answersPrefix); isAnswer {
		if s.answers == nil {
			s.answers = map[id.Node]*mvccpb.KeyValue{}
		}
		s.answers[id.Node(node)] = stored
	} else if string(stored.Key) == SealKey && stored.ModRevision > s.revision {
		s.sealed, s.revision = string(stored.Value) != stateOpen, stored.ModRevision
	}
}

func (s *sealState) answered(node id.Node) bool { return s.answers[node].GetModRevision() > s.revision }

// editSeal changes what the mirror knows of the seal.
func (m *Mirror) editSeal(edit func(*sealState)) {
	m.mu.Lock()
	defer m.mu.Unlock()
	edit(&m.seal)
	m.notify()
}

// Seal returns what the catalog waits for, and whether it was sealed when this node last heard from it.
func (m *Mirror) Seal() (_ Seal, sealed bool) {
	seal, sealed, _ := m.sealAt()
	return seal, sealed
}

// sealAt also returns the revision of [SealKey].
func (m *Mirror) sealAt() (seal Seal, sealed bool, revision int64) {
	m.mu.RLock()
	defer m.mu.RUnlock()
	if !m.seal.sealed {
		return Seal{}, false, m.seal.revision
	}
	seal.NodesUnknown = true
	for node, answer := range m.seal.answers {
		if m.seal.answered(node) && string(answer.Value) == answerWhole {
			seal.NodesUnknown = false
		}
	}
	for node := range m.nodes {
		if !m.seal.answered(node) {
			seal.Awaited = append(seal.Awaited, node)
		}
	}
	slices.Sort(seal.Awaited)
	return seal, true, m.seal.revision
}

// Sealed reports whether the catalog was sealed when this node last heard from it.
func (m *Mirror) Sealed() bool {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return m.seal.sealed
}

// AwaitOpen returns the [Seal] if the catalog is sealed, and stays so for a few seconds.
func (m *Mirror) AwaitOpen(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, sealPatience)
	defer cancel()
	_ = m.Until(ctx, func() bool { return !m.Sealed() }) // the seal says more than a timeout would
	if seal, sealed := m.Seal(); sealed {
		return seal
	}
	return nil
}

// Unseal opens the catalog on an operator's word. It returns what the catalog was waiting for, if it was sealed.
// A node that returns and does know more seals it again.
func (c *Catalog) Unseal(ctx context.Context) (seal Seal, sealed bool, err error) {
	if err := c.CatchUp(ctx); err != nil {
		return Seal{}, false, err
	}
	seal, sealed, revision := c.sealAt()
	if !sealed {
		return c.waiveRollCall(ctx)
	}
	err = c.do(ctx, func(ctx context.Context, kv *clientv3.Client) error {
		return c.setSeal(ctx, kv, revision, stateOpen)
	})
	if err == nil {
		err = c.CatchUp(ctx)
	}
	if now, stillSealed := c.Seal(); err == nil && stillSealed {
		err = now
	}
	return seal, true, err
}

// isOpen is the condition of a change that a sealed catalog refuses.
func isOpen() clientv3.Cmp { return clientv3.Compare(clientv3.Value(SealKey), "=", stateOpen) }

// checkOpen asks etcd itself, since the mirror may be behind.
func checkOpen(ctx context.Context, kv clientv3.KV) error {
	reply, err := kv.Txn(ctx).If(isOpen()).Commit()
	if err == nil && !reply.Succeeded {
		return ErrSealed
	}
	return err
}

// setSeal stores a state, unless that has changed since revision. The mirror shows a seal at once. It shows
// that the catalog is open only when the watch does, by which time it has all that was merged.
func (c *Catalog) setSeal(ctx context.Context, kv clientv3.KV, revision int64, state string) error {
	unchanged := clientv3.Compare(clientv3.ModRevision(SealKey), "=", revision)
	reply, err := kv.Txn(ctx).If(unchanged).Then(clientv3.OpPut(SealKey, state)).Commit()
	if err == nil && reply.Succeeded && state != stateOpen {
		stored := &mvccpb.KeyValue{Key: []byte(SealKey), Value: []byte(state), ModRevision: reply.Header.Revision}
		c.editSeal(func(s *sealState) { s.take(stored) })
		if c.config.Sealing != nil && revision == 0 {
			c.config.Sealing("the catalog is empty, and nothing says that the cluster is new")
		} else if c.config.Sealing != nil {
			c.config.Sealing(errBehind.Error())
		}
	}
	return err
}

// found gives an etcd its first state, before this node stores anything else there. An empty one is open only if this
// node was told that the cluster is new. One that lists nodes, and has no state, was filled before cluster version 3.
func (c *Catalog) found(ctx context.Context, kv clientv3.KV) error {
	reply, err := kv.Txn(ctx).Then(
		clientv3.OpGet(SealKey, clientv3.WithCountOnly()),
		clientv3.OpGet(NodesPrefix, clientv3.WithPrefix(), clientv3.WithCountOnly()),
	).Commit()
	if err != nil {
		return err
	}
	hasState := reply.Responses[0].GetResponseRange().Count > 0
	listsNodes := reply.Responses[1].GetResponseRange().Count > 0
	switch {
	case hasState:
		return nil
	case c.takesClusterForNew() || listsNodes:
		return c.setSeal(ctx, kv, 0, stateOpen)
	}
	return c.setSeal(ctx, kv, 0, StateSealed)
}

func (c *Catalog) takesClusterForNew() bool { return c.config.Founding && len(c.Nodes()) == 0 }

// answerSeal tells a sealed catalog that it has all that this mirror does.
func (c *Catalog) answerSeal(ctx context.Context, kv *clientv3.Client, revision int64) error {
	answer := c.answer()
	// What the mirror has given up for the catalog's later records must not come back at a restart.
	c.Flush()
	if err := c.publishRevocations(ctx, kv); err != nil {
		return err
	}
	unchanged := clientv3.Compare(clientv3.ModRevision(SealKey), "=", revision)
	_, err := kv.Txn(ctx).If(unchanged).Then(clientv3.OpPut(answersPrefix+string(c.config.Self.Name), answer)).Commit()
	return err
}

func (c *Catalog) answer() string {
	if c.whole.Load() || c.config.Founding { // Of a new cluster there is nothing to know.
		return answerWhole
	}
	return answerPartial
}
