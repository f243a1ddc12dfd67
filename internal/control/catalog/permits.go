package catalog

import (
	"context"
	"encoding/json"
	"errors"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/driftwell/driftwell/internal/control/placement"
)

// permitsPrefix is outside recordsPrefix, since no mirror needs the permits.
const permitsPrefix = "/driftwell/permits/"

// PermitTTL is how long a permit outlives its last grant, and so how long a dead
// holder keeps others from copying.
const PermitTTL = 15 * time.Second

func permitKey(p placement.Permit) string {
	return permitsPrefix + p.Service.String() + "/" + string(p.Node)
}

// Grant gives a permit to copy, or renews one for the same service and node,
// whoever holds it. It fails with [ErrConflict] if the permit does not fit (I11).
func (c *Catalog) Grant(ctx context.Context, p placement.Permit) error {
	return c.withClient(ctx, func(ctx context.Context, client *clientv3.Client) error {
		for {
			if done, err := tryGrant(ctx, client, p); done || err != nil {
				return err
			}
		}
	})
}

// tryGrant reports false if the permits changed meanwhile.
func tryGrant(ctx context.Context, client *clientv3.Client, p placement.Permit) (done bool, err error) {
	held, reply, err := listPermits(ctx, client)
	if err != nil {
		return false, err
	}
	for _, stored := range reply.Kvs {
		if string(stored.Key) == permitKey(p) {
			_, err := client.KeepAliveOnce(ctx, clientv3.LeaseID(stored.Lease))
			if errors.Is(err, rpctypes.ErrLeaseNotFound) {
				return false, nil
			}
			return true, err
		}
	}
	if !p.Fits(held) {
		return false, conflictf("other copies hold the permits for %s and %s", p.From, p.To)
	}
	lease, err := client.Grant(ctx, int64(PermitTTL.Seconds()))
	if err != nil {
		return false, err
	}
	value, _ := json.Marshal(p) // plain data
	unchanged := clientv3.Compare(clientv3.ModRevision(permitsPrefix), "<", reply.Header.Revision+1).WithPrefix()
	put, err := client.Txn(ctx).If(unchanged).Then(clientv3.OpPut(permitKey(p), string(value), clientv3.WithLease(lease.ID))).Commit()
	return err == nil && put.Succeeded, err
}

// Release gives a permit back before it runs out.
func (c *Catalog) Release(ctx context.Context, p placement.Permit) error {
	return c.do(ctx, func(ctx context.Context, kv clientv3.KV) error {
		_, err := kv.Delete(ctx, permitKey(p))
		return err
	})
}

// Permits returns those that are held now.
func (c *Catalog) Permits(ctx context.Context) (held []placement.Permit, err error) {
	err = c.do(ctx, func(ctx context.Context, kv clientv3.KV) error {
		held, _, err = listPermits(ctx, kv)
		return err
	})
	return held, err
}

func listPermits(ctx context.Context, kv clientv3.KV) ([]placement.Permit, *clientv3.GetResponse, error) {
	reply, err := kv.Get(ctx, permitsPrefix, clientv3.WithPrefix())
	if err != nil {
		return nil, nil, err
	}
	held := []placement.Permit{}
	for _, stored := range reply.Kvs {
		// One that cannot be read runs out like any other.
		if p := (placement.Permit{}); json.Unmarshal(stored.Value, &p) == nil {
			held = append(held, p)
		}
	}
	return held, reply, nil
}
