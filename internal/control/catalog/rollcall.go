package catalog

// An etcd that was restored without notice looks like one that has only restarted. So each start of a member begins a
// roll call. A node answers once it has found nothing in its mirror that etcd lacks; if it does find something, it
// seals the catalog instead. Until most nodes have answered, no name or host is denied or given out.
//
// A deploy succeeds only once half of the nodes have saved its claims, so one of any majority would know of it. Only
// a node that has kept its disk counts towards that majority. Unlike a seal, a roll call never waits for every node.

import (
	"context"
	"slices"
	"strings"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/driftwell/driftwell/internal/id"
)

const (
	// rollCallEndKey is written when a roll call is over, so that nodes which join later do not reopen it.
	rollCallEndKey = sealPrefix + "roll-call/end"
	// presentPrefix has a key for each node that has answered one, whose value is as under answersPrefix.
	presentPrefix = sealPrefix + "roll-call/present/"
)

// rollCall is what a mirror has read of the latest one. Its times are revisions of etcd.
type rollCall struct {
	beganAt, endedAt int64
	answers          map[id.Node]*mvccpb.KeyValue
}

func (r *rollCall) take(stored *mvccpb.KeyValue) {
	node, isAnswer := strings.CutPrefix(string(stored.Key), presentPrefix)
	switch {
	case isAnswer && r.answers == nil:
		r.answers = map[id.Node]*mvccpb.KeyValue{id.Node(node): stored}
	case isAnswer:
		r.answers[id.Node(node)] = stored
	case string(stored.Key) == StartKey:
		r.beganAt = max(r.beganAt, stored.ModRevision)
	case string(stored.Key) == rollCallEndKey:
		r.endedAt = max(r.endedAt, stored.ModRevision)
	}
}

// tally returns the nodes that have not answered, and whether those that have are enough.
func (r *rollCall) tally(nodes map[id.Node]Node) (absent []id.Node, isEnough bool) {
	keptDisks := 0
	for node := range nodes {
		switch answer := r.answers[node]; {
		case answer.GetModRevision() <= r.beganAt:
			absent = append(absent, node)
		case string(answer.Value) == answerWhole:
			keptDisks++
		}
	}
	slices.Sort(absent)
	return absent, 2*keptDisks > len(nodes) || len(absent) == 0
}

// rollCallIsOn reports whether one has begun and not ended. A seal takes its place. The caller holds mu.
func (m *Mirror) rollCallIsOn() bool {
	call := &m.seal.rollCall
	return !m.seal.sealed && call.beganAt > max(call.endedAt, m.seal.revision)
}

// RollCall returns whom a catalog that has restarted waits for, and whether it does.
func (m *Mirror) RollCall() (_ Seal, isOn bool) {
	m.mu.RLock()
	defer m.mu.RUnlock()
	if !m.rollCallIsOn() {
		return Seal{}, false
	}
	absent, _ := m.seal.rollCall.tally(m.nodes)
	return Seal{Awaited: absent, HasOnlyRestarted: true}, true
}

func (m *Mirror) awaitsRollCall() bool {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return m.rollCallIsOn()
}

// learnStart has the member mark its start, as it does before its first write, and tells the mirror of that mark.
// So no session uses a member that has restarted without knowing it.
func (c *Catalog) learnStart(ctx context.Context, kv clientv3.KV) error {
	never := clientv3.Compare(clientv3.Version(StartKey), "<", 0)
	reply, err := kv.Txn(ctx).If(never).Then(clientv3.OpPut(StartKey, "")).Else(clientv3.OpGet(StartKey)).Commit()
	if isFull(err) { // It must still be read, and takes no claim.
		return nil
	} else if err != nil {
		return err
	}
	for _, start := range reply.Responses[0].GetResponseRange().Kvs {
		c.editSeal(func(s *sealState) { s.rollCall.take(start) })
	}
	return nil
}

// answerRollCall does this node's part, and ends the roll call once enough have.
func (c *Catalog) answerRollCall(s *session) error {
	c.mu.RLock()
	isOn, beganAt := c.rollCallIsOn(), c.seal.rollCall.beganAt
	var absent []id.Node
	var isEnough bool
	if isOn {
		absent, isEnough = c.seal.rollCall.tally(c.nodes)
	}
	c.mu.RUnlock()
	ctx, cancel := context.WithTimeout(s.ctx, loadTimeout)
	defer cancel()
	switch {
	case isEnough:
		return endRollCall(ctx, s.client, beganAt)
	case !slices.Contains(absent, c.config.Self.Name):
		return nil
	}
	err := c.sealIfBehind(s)
	if err != nil || c.Sealed() {
		return err
	}
	answer := clientv3.OpPut(presentPrefix+string(c.config.Self.Name), c.answer())
	_, err = s.client.Txn(ctx).If(isOpen(), startedAt(beganAt)).Then(answer).Commit()
	return err
}

func startedAt(revision int64) clientv3.Cmp {
	return clientv3.Compare(clientv3.ModRevision(StartKey), "=", revision)
}

func endRollCall(ctx context.Context, kv clientv3.KV, beganAt int64) error {
	isOn := clientv3.Compare(clientv3.ModRevision(rollCallEndKey), "<", beganAt)
	_, err := kv.Txn(ctx).If(startedAt(beganAt), isOn).Then(clientv3.OpPut(rollCallEndKey, "")).Commit()
	return err
}

// waiveRollCall ends one on an operator's word. It returns whom that was waiting for, if there was one.
func (c *Catalog) waiveRollCall(ctx context.Context) (awaited Seal, wasOn bool, err error) {
	c.mu.RLock()
	beganAt := c.seal.rollCall.beganAt
	c.mu.RUnlock()
	awaited, wasOn = c.RollCall()
	if !wasOn {
		return Seal{}, false, nil
	}
	err = c.do(ctx, func(ctx context.Context, kv *clientv3.Client) error { return endRollCall(ctx, kv, beganAt) })
	if err == nil {
		err = c.CatchUp(ctx)
	}
	if still, isOn := c.RollCall(); err == nil && isOn {
		err = still
	}
	return awaited, true, err
}
