package catalog

// Each host that a record holds also has a key in etcd, so that of two changes which race for it only one succeeds.
// The records decide who holds a host. A key that no record bears out is removed by the next change that wants it.

import (
	"context"
	"encoding/json"
	"slices"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/spec"
)

// settleClaim refuses a change that has met a claim's key, unless that is left over. Then it removes the key.
func (c *change) settleClaim(ctx context.Context, kv clientv3.KV, key *mvccpb.KeyValue) error {
	claim, holder := string(key.Key[len(claimsPrefix):]), string(key.Value)
	stored, err := get(ctx, kv, recordsPrefix+serviceKind+holder)
	if err != nil {
		return err
	}
	var record Service
	unreadable := stored.Value != nil && json.Unmarshal(stored.Value, &record) != nil
	record, _ = record.with(c.catalog.record(holder).service())
	if unreadable || slices.Contains(c.catalog.claims(record), claim) {
		if holder == c.name {
			return errRaced
		}
		return c.taken(claim, holder)
	}
	_, err = kv.Txn(ctx).If(isOpen(), unchangedSince(key), unchangedSince(stored)).
		Then(clientv3.OpDelete(string(key.Key))).Commit()
	return err
}

// claimWrites gives a record its claims, and frees those that it held and no longer wants.
func (m *Mirror) claimWrites(record Service, held []string) (writes []clientv3.Op) {
	name, wanted := record.ID.Name, m.claims(record)
	for _, claim := range wanted {
		writes = append(writes, clientv3.OpPut(claimsPrefix+claim, name))
	}
	for _, claim := range held {
		if key := claimsPrefix + claim; !slices.Contains(wanted, claim) {
			// A catalog that has gone back may have let another service claim it too.
			isOwn := clientv3.Compare(clientv3.Value(key), "=", name)
			writes = append(writes, clientv3.OpTxn([]clientv3.Cmp{isOwn}, []clientv3.Op{clientv3.OpDelete(key)}, nil))
		}
	}
	return writes
}

// claimant returns another service whose record holds a host. After a merge etcd may lack that
// claim, because an old record of the host's former holder was merged over it, and then replaced.
func (m *Mirror) claimant(ctx context.Context, kv clientv3.KV, claim, other string) (string, error) {
	m.mu.RLock()
	names := append([]string{claim}, m.claimants[claim]...)
	m.mu.RUnlock()
	for _, name := range names {
		record := m.record(name)
		if name == other || record == nil || record.State == Deleted {
			continue
		}
		stored, err := get(ctx, kv, recordsPrefix+serviceKind+name) // The mirror may be behind.
		if err != nil {
			return "", err
		}
		if known, _ := record.service().with(decodeOrZero[Service](stored.Value)); slices.Contains(m.claims(known), claim) {
			return name, nil
		}
	}
	return "", nil
}

func (c *change) taken(host, holder string) error {
	return errTaken(host, c.result.Tenant, Service{ID: id.Service{Name: holder}, Tenant: c.catalog.Owner(holder)})
}

// errTaken names a host's holder only to the operator and to its own tenant.
func errTaken(host string, asker id.Tenant, holder Service) error {
	if asker != "" && asker != holder.Tenant {
		return conflictf("%s belongs to another tenant", spec.DescribeClaim(host))
	}
	return conflictf("%s belongs to the service %q", spec.DescribeClaim(host), holder.ID.Name)
}
