package catalog

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"iter"
	"maps"
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/driftwell/driftwell/internal/control/tenant"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/spec"
)

const tenantKind = "tenant."

// Tenant returns the record of a tenant that exists.
func (m *Mirror) Tenant(name id.Tenant) (tenant.Tenant, bool) {
	t := m.tenantRecord(name)
	return t, t.Exists
}

// Tenants returns all tenants that exist, by name.
func (m *Mirror) Tenants() []tenant.Tenant {
	m.mu.RLock()
	all := slices.Collect(maps.Values(m.tenants))
	m.mu.RUnlock()
	slices.SortFunc(all, func(a, b tenant.Tenant) int { return cmp.Compare(a.Name, b.Name) })
	return slices.DeleteFunc(all, func(t tenant.Tenant) bool { return !t.Exists })
}

// AllTenants is [Mirror.Tenants] without the copying and the order. The loop's body must be quick,
// and must not use the Mirror.
func (m *Mirror) AllTenants() iter.Seq[tenant.Tenant] {
	return func(yield func(tenant.Tenant) bool) {
		m.mu.RLock()
		defer m.mu.RUnlock()
		for _, t := range m.tenants {
			if t.Exists && !yield(t) {
				return
			}
		}
	}
}

// tenantRecord may return a tombstone, which keeps the order of revisions.
func (m *Mirror) tenantRecord(name id.Tenant) tenant.Tenant {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return m.tenants[name]
}

// putTenant takes what a record adds to the one that it has, and reports whether that is anything.
func (m *Mirror) putTenant(t tenant.Tenant) (bool, error) {
	if err := spec.CheckName(string(t.Name)); err != nil {
		return false, err
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	known := m.tenants[t.Name]
	if t = known.With(t); t.Equal(known) {
		return false, nil
	}
	m.tenants[t.Name] = t
	m.changed.Broadcast()
	return true, nil
}

// LearnTenant is [Catalog.Learn] for the record of a tenant.
func (c *Catalog) LearnTenant(t tenant.Tenant) error {
	news, err := c.putTenant(t)
	if news {
		c.noteLearnt(tenantKind + string(t.Name))
	}
	c.Flush()
	return err
}

// EditTenant applies edit to the record under a name, which does not exist if it
// never did, and returns the result. edit may be called more than once, and must
// not change the record's slices in place. An error from it is returned as it is.
// A sealed catalog only revokes tokens, since a later record at a missing node would undo any other change.
func (c *Catalog) EditTenant(ctx context.Context, name id.Tenant, edit func(*tenant.Tenant) error) (tenant.Tenant, error) {
	var (
		record  tenant.Tenant
		sent    []byte // by a try that may not have learnt whether it was stored
		refusal error
	)
	err := c.do(ctx, func(ctx context.Context, kv *clientv3.Client) error {
		sealed := checkOpen(ctx, kv)
		if sealed != nil && !errors.Is(sealed, ErrSealed) {
			return sealed
		}
		key := recordsPrefix + tenantKind + string(name)
		return compareAndSwap(ctx, kv, key, func(stored []byte) (_ []byte, err error) {
			record = tenant.Tenant{Name: name}
			if stored != nil {
				if err := json.Unmarshal(stored, &record); err != nil {
					return nil, conflictf("the record of %s cannot be read: %v", name, err)
				}
				if bytes.Equal(stored, summed(key, sent)) {
					return nil, nil
				}
			}
			// An etcd that was restored must not bring a revoked token back.
			if known := c.tenantRecord(name); known.Revision > 0 {
				record = record.With(known)
			}
			before := record
			if refusal = edit(&record); refusal != nil {
				return nil, sealed
			}
			if record = record.Succeeding(before); sealed != nil {
				record.Revision = before.Revision
				if !record.Equal(before.Without(record.Revoked)) {
					return nil, sealed
				}
			}
			if sent, err = json.Marshal(record); err != nil {
				return nil, conflictf("the record of %s cannot be stored: %v", name, err)
			}
			return sent, nil
		})
	})
	if err = cmp.Or(err, refusal); err != nil {
		return tenant.Tenant{}, err
	}
	return record, c.LearnTenant(record)
}

// ChargeTenant is [Catalog.EditTenant] for an edit that counts what a deploy uses. It takes one round trip if
// the mirror is up to date, because it writes without reading. So a failed call may still take effect later.
func (c *Catalog) ChargeTenant(ctx context.Context, name id.Tenant, edit func(*tenant.Tenant) error) error {
	known, s := c.tenantRecord(name), c.session.Load()
	if record := known; s != nil && known.Exists && edit(&record) == nil {
		record = record.Succeeding(known)
		presumed, _ := json.Marshal(known) // plain data
		value, _ := json.Marshal(record)
		key := recordsPrefix + tenantKind + string(name)
		attempt, cancel := context.WithTimeout(ctx, attemptTimeout)
		defer cancel()
		put := putRecord(key, value)
		reply, err := s.client.Txn(attempt).If(isOpen(), holds(key, presumed)).Then(put).Commit()
		if err == nil && reply.Succeeded {
			return c.LearnTenant(record)
		}
	}
	_, err := c.EditTenant(ctx, name, edit) // To count the same thing twice does no harm.
	return err
}
