package catalog

import (
	"context"
	"encoding/json"
	"fmt"
	"strconv"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/driftwell/driftwell/internal/version"
)

// versionKey holds the cluster's version, which only ever rises. A catalog without it, or with a lower one,
// counts as at [version.Oldest]. That is never stored, so one node that is upgraded too far ends none of the others.
const versionKey = "/driftwell/version"

// reachedPrefix has a key for each version that has been stored, from markedSince on. It stands in for a checksum,
// which an older program could not pass over in a number.
const reachedPrefix, markedSince = "/driftwell/reached/", 6

// VersionKeeper is a node's own memory of the cluster's version, which makes up for a catalog that has gone back.
type VersionKeeper interface {
	Version() version.Cluster
	// Learn takes a version that the cluster has reached. It fails if this program is too old for that.
	Learn(version.Cluster) error
}

// exchangeVersion leaves etcd and this node at the higher of their versions. It comes before the node registers.
func (c *Catalog) exchangeVersion(ctx context.Context, kv clientv3.KV) error {
	keeper := c.config.Version
	if keeper == nil {
		return nil
	}
	stored, err := readVersion(ctx, kv)
	if err != nil {
		return err
	}
	wanted := keeper.Version()
	var ifNew []clientv3.Cmp
	if c.takesClusterForNew() && wanted < version.Newest {
		// It has no older program to wait for, unless one has registered. Nodes of this one that came first have sealed it.
		state, err := get(ctx, kv, SealKey)
		if err != nil {
			return err
		}
		wanted, ifNew = version.Newest, []clientv3.Cmp{nodesUnchangedSince(0)}
		if neverOpen := state.Version == 1 && string(state.Value) != stateOpen; neverOpen {
			ifNew = nil
		}
	}
	if stored < wanted {
		if stored, err = raiseVersion(ctx, kv, wanted, ifNew...); isFull(err) {
			return nil // The node remembers it, and a full catalog must still be read.
		} else if err != nil {
			return err
		}
	}
	return keeper.Learn(stored)
}

// StoredVersion returns the cluster's version as etcd has it.
func (c *Catalog) StoredVersion(ctx context.Context) (stored version.Cluster, _ error) {
	err := c.do(ctx, func(ctx context.Context, kv *clientv3.Client) (err error) {
		stored, err = readVersion(ctx, kv)
		return err
	})
	return stored, err
}

// RaiseVersion raises the cluster's version, unless object has a reason against it, which is then an [ErrConflict].
// It gives object the nodes that etcd lists at the very moment of the change, revoked ones too.
func (c *Catalog) RaiseVersion(ctx context.Context, to version.Cluster, object func(listed []Node) error) error {
	return c.do(ctx, func(ctx context.Context, kv *clientv3.Client) error {
		for {
			reply, err := kv.Get(ctx, recordsPrefix+nodeKind, clientv3.WithPrefix())
			if err != nil {
				return err
			}
			listed := make([]Node, len(reply.Kvs))
			for i, record := range reply.Kvs {
				if err := json.Unmarshal(record.Value, &listed[i]); err != nil {
					return conflictf("the catalog's record %s cannot be read; restart that node: %v", record.Key, err)
				}
			}
			if err := object(listed); err != nil {
				return conflictf("%v", err)
			}
			if err := checkOpen(ctx, kv); err != nil {
				return err // It may not list all nodes.
			}
			stored, err := raiseVersion(ctx, kv, to, nodesUnchangedSince(reply.Header.Revision))
			if err != nil || stored >= to {
				return err
			}
		}
	})
}

func nodesUnchangedSince(revision int64) clientv3.Cmp {
	return clientv3.Compare(clientv3.ModRevision(recordsPrefix+nodeKind).WithPrefix(), "<", revision+1)
}

// raiseVersion stores a version if it is higher and the conditions hold. It returns the version that etcd then has.
func raiseVersion(
	ctx context.Context, kv clientv3.KV, to version.Cluster, conditions ...clientv3.Cmp,
) (version.Cluster, error) {
	text := fmt.Sprintf("%04d", to) // so that etcd's order of values is that of versions
	puts := []clientv3.Op{clientv3.OpPut(versionKey, text), clientv3.OpPut(reachedPrefix+text, "")}
	isAbsent := clientv3.Compare(clientv3.CreateRevision(versionKey), "=", 0)
	isLower := clientv3.Compare(clientv3.Value(versionKey), "<", text)
	_, err := kv.Txn(ctx).If(conditions...).Then(clientv3.OpTxn(
		[]clientv3.Cmp{isAbsent}, puts,
		[]clientv3.Op{clientv3.OpTxn([]clientv3.Cmp{isLower}, puts, nil)},
	)).Commit()
	if err != nil {
		return 0, err
	}
	return readVersion(ctx, kv)
}

func readVersion(ctx context.Context, kv clientv3.KV, options ...clientv3.OpOption) (version.Cluster, error) {
	reply, err := kv.Get(ctx, versionKey, options...)
	if err != nil || len(reply.Kvs) == 0 {
		return version.Oldest, err
	}
	text := string(reply.Kvs[0].Value)
	stored, err := strconv.Atoi(text)
	isSound := err == nil
	if stored >= markedSince {
		reached, err := kv.Get(ctx, reachedPrefix+text, options...)
		if err != nil {
			return 0, err
		}
		isSound = len(reached.Kvs) > 0
	}
	if !isSound {
		return 0, fmt.Errorf("%w: the cluster has never had the version %.20q", ErrDamaged, text)
	}
	return max(version.Cluster(stored), version.Oldest), nil
}
