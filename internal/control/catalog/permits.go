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

// ErrNextInLine is the [ErrConflict] for a permit that is [placement.NextInLine]. Its place lasts for [PermitTTL].
var ErrNextInLine = conflictf("it is next in line behind other copies")

// Grant gives a permit to copy, or renews one for the same service and node,
// whoever holds it. It fails with [ErrConflict] if the permit does not fit (I11).
func (c *Catalog) Grant(ctx context.Context, p placement.Permit) error {
	hasRaced := false
	err := c.do(ctx, func(ctx context.Context, client *clientv3.Client) error {
		err := tryGrant(ctx, client, p)
		hasRaced = hasRaced || errors.Is(err, errRaced)
		return err
	})
	if err != nil && hasRaced && !errors.Is(err, ErrConflict) { // The catalog is there, and others have been quicker.
		return conflictf("too many other copies are asking for permits")
	}
	return err
}

func tryGrant(ctx context.Context, client *clientv3.Client, p placement.Permit) error {
	stored, revision, err := listPermits(ctx, client)
	if err != nil {
		return err
	}
	var own storedPermit
	var others []placement.Permit
	for _, other := range stored {
		if permitKey(other.Permit) == permitKey(p) {
			own = other
		} else {
			others = append(others, other.Permit)
		}
	}
	verdict := placement.Granted
	if own.lease == clientv3.NoLease || own.Queued {
		verdict = p.Judge(others)
	}
	if verdict == placement.Refused {
		return conflictf("other copies hold the permits for %s and %s, or the room on %s", p.From, p.To, p.Node)
	}
	p.Queued = verdict == placement.NextInLine
	// Such a place would be kept from nobody, and to store it would make others lose their races.
	if p.Queued && p.Gain == 0 {
		return ErrNextInLine
	}
	if own.lease != clientv3.NoLease && !own.Queued {
		_, err = client.KeepAliveOnce(ctx, own.lease)
	} else {
		err = putPermit(ctx, client, p, revision)
	}
	switch {
	case errors.Is(err, rpctypes.ErrLeaseNotFound):
		return errRaced
	case err == nil && p.Queued:
		return ErrNextInLine
	}
	return err
}

// putPermit stores p unless any permit has been stored since revision.
func putPermit(ctx context.Context, client *clientv3.Client, p placement.Permit, revision int64) error {
	lease, err := client.Grant(ctx, int64(PermitTTL.Seconds()))
	if err != nil {
		return err
	}
	value, _ := json.Marshal(p) // plain data
	unchanged := clientv3.Compare(clientv3.ModRevision(permitsPrefix), "<", revision+1).WithPrefix()
	put, err := client.Txn(ctx).If(unchanged).Then(putRecord(permitKey(p), value, clientv3.WithLease(lease.ID))).Commit()
	if err == nil && !put.Succeeded {
		return errRaced
	}
	return err
}

// Release gives a permit back before it runs out.
func (c *Catalog) Release(ctx context.Context, p placement.Permit) error {
	return c.do(ctx, func(ctx context.Context, kv *clientv3.Client) error {
		_, err := kv.Delete(ctx, permitKey(p))
		return err
	})
}

// Permits returns those that are held now.
func (c *Catalog) Permits(ctx context.Context) (held []placement.Permit, err error) {
	err = c.do(ctx, func(ctx context.Context, kv *clientv3.Client) error {
		stored, _, err := listPermits(ctx, kv)
		held = []placement.Permit{}
		for _, p := range stored {
			if !p.Queued {
				held = append(held, p.Permit)
			}
		}
		return err
	})
	return held, err
}

type storedPermit struct {
	placement.Permit
	lease clientv3.LeaseID
}

// listPermits includes the places in line.
func listPermits(ctx context.Context, kv clientv3.KV) (stored []storedPermit, revision int64, err error) {
	reply, err := kv.Get(ctx, permitsPrefix, clientv3.WithPrefix())
	if err != nil {
		return nil, 0, err
	}
	for _, record := range reply.Kvs {
		// One that cannot be read runs out like any other.
		if p := (placement.Permit{}); json.Unmarshal(record.Value, &p) == nil {
			stored = append(stored, storedPermit{p, clientv3.LeaseID(record.Lease)})
		}
	}
	return stored, reply.Header.Revision, nil
}
