package catalog

// An etcd that was rebuilt or restored holds less than the mirrors do. A mirror only notes which
// records those are. It does not write them back, because it may be on an old disk itself, and
// would then vouch for a group's former members. Each service's leader does.

import (
	"context"
	"encoding/json"
	"errors"
	"maps"
	"slices"
	"strings"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/driftwell/driftwell/internal/id"
)

// Unstored reports whether etcd has lost the record that the mirror holds under a name.
// [Mirror.ChangedSince] names a service when that is found out.
func (m *Mirror) Unstored(name string) bool {
	record := m.record(name)
	return record != nil && record.unstored.Load()
}

// recordSet holds services' records by name.
type recordSet map[string]*packed

func (m *Mirror) snapshot() recordSet {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return maps.Clone(m.services)
}

// dropIfShown drops a service's record if the stored one is as late.
func (set recordSet) dropIfShown(stored *mvccpb.KeyValue) {
	name, isService := strings.CutPrefix(string(stored.Key), recordsPrefix+serviceKind)
	if known := set[name]; isService && known != nil && known.shownBy(stored.Value) {
		delete(set, name)
	}
}

// shownBy reports whether a stored record says all that p does.
func (p *packed) shownBy(stored []byte) bool {
	var brief struct {
		ID       id.Service `json:"id"`
		Revision uint64     `json:"revision"`
		State    State      `json:"state"`
		Primary  id.Node    `json:"primary"`
	}
	if json.Unmarshal(stored, &brief) != nil {
		return false
	}
	if p.ID == brief.ID && p.revision == brief.Revision && p.State == brief.State && p.Primary == brief.Primary && !p.contested {
		return true // saves unpacking
	}
	var shown Service
	if json.Unmarshal(stored, &shown) != nil {
		return false
	}
	_, news := shown.with(p.service())
	return !news
}

// contradicted returns the mirror's record, if one that etcd has just stored is not merely an earlier one of its history.
func (m *Mirror) contradicted(stored *mvccpb.KeyValue) recordSet {
	name, isService := strings.CutPrefix(string(stored.Key), recordsPrefix+serviceKind)
	known := m.record(name)
	if !isService || known == nil || known.shownBy(stored.Value) {
		return nil
	}
	var shown Service
	if json.Unmarshal(stored.Value, &shown) != nil || !known.contested && !shown.Abandoned && (shown.ID == known.ID && shown.related(known.service()) || known.service().follows(shown)) {
		return nil
	}
	return recordSet{name: known}
}

// claimant returns another service whose record holds a host. After a loss etcd may lack that claim,
// with the record or because an old record of the host's former holder was written back over it.
func (m *Mirror) claimant(ctx context.Context, kv clientv3.KV, claim, other string) (string, error) {
	m.mu.RLock()
	names := append([]string{claim}, m.claimants[claim]...)
	m.mu.RUnlock()
	for _, name := range names {
		record := m.record(name)
		if name == other || record == nil || record.State == Deleted {
			continue
		}
		reply, err := kv.Get(ctx, recordsPrefix+serviceKind+name) // The mirror may be behind.
		if err != nil {
			return "", err
		}
		known := record.service()
		for _, stored := range reply.Kvs {
			var shown Service
			if json.Unmarshal(stored.Value, &shown) == nil {
				known, _ = known.with(shown)
			}
		}
		if slices.Contains(m.claims(known), claim) {
			return name, nil
		}
	}
	return "", nil
}

// Claimants returns the records that hold any of some hosts beside their own names, for a peer to [Catalog.CheckLostClaims].
func (m *Mirror) Claimants(hosts []string) (records []Service) {
	holders := recordSet{}
	m.mu.RLock()
	for _, host := range hosts {
		for _, name := range m.claimants[m.claim(host)] {
			holders[name] = m.services[name]
		}
	}
	m.mu.RUnlock()
	for _, record := range holders {
		records = append(records, record.service())
	}
	return records
}

// CheckLostClaims returns an [ErrConflict] if other mirrors' records show that another service has one of the hosts, and etcd has lost that.
// The claims that etcd does have are left to the change that would take them.
func (c *Catalog) CheckLostClaims(ctx context.Context, owner id.Tenant, name string, hosts []string, told []Service) error {
	others := map[string]Service{}
	for _, s := range told {
		if s.ID.Name != name {
			others[s.ID.Name], _ = others[s.ID.Name].with(s)
		}
	}
	for other, record := range others {
		if err := c.do(ctx, func(ctx context.Context, kv *clientv3.Client) error {
			reply, err := kv.Get(ctx, recordsPrefix+serviceKind+other)
			if err != nil {
				return err
			}
			var shown Service
			for _, stored := range reply.Kvs {
				_ = json.Unmarshal(stored.Value, &shown) // what cannot be read counts as lost
			}
			all, _ := shown.with(record)
			all, _ = all.with(c.record(other).service())
			for _, host := range hosts {
				if claim := c.claim(host); slices.Contains(c.claims(all), claim) && !slices.Contains(c.claims(shown), claim) {
					return errTaken(claim, owner, all)
				}
			}
			return nil
		}); err != nil {
			return err
		}
	}
	return nil
}

func (m *Mirror) noteUnwatched(name string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.unwatched[name] = m.services[name]
}

// checkUnwatched looks for the records that are later than the bookmark, which an etcd may lack although the bookmark holds.
// Each batch has its own time, and what it has found stays found if a later one fails.
func (c *Catalog) checkUnwatched(s *session) error {
	const batch = 128 // etcd's limit on a transaction's operations
	c.mu.RLock()
	lacking := maps.Clone(c.unwatched)
	c.mu.RUnlock()
	for names := range slices.Chunk(slices.Collect(maps.Keys(lacking)), batch) {
		var gets []clientv3.Op
		for _, name := range names {
			gets = append(gets, clientv3.OpGet(recordsPrefix+serviceKind+name))
		}
		ctx, cancel := context.WithTimeout(s.ctx, loadTimeout)
		reply, err := s.client.Txn(ctx).Then(gets...).Commit()
		cancel()
		if err != nil {
			return err
		}
		for _, response := range reply.Responses {
			for _, record := range response.GetResponseRange().Kvs {
				c.take(record)
				lacking.dropIfShown(record)
			}
		}
	}
	c.markUnstored(lacking)
	return c.writeBackLeaderless(s, lacking)
}

// markUnstored marks records that etcd lacks. The mark goes when a later revision replaces the record.
func (m *Mirror) markUnstored(lacking recordSet) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for name, record := range lacking {
		record.unstored.Store(true)
		m.notifyOf(name)
	}
}

// writeBackLeaderless stores the tombstones and contested records that etcd lacks. They have no leader to do it, and vouch for nobody.
func (c *Catalog) writeBackLeaderless(s *session, lacking recordSet) error {
	for name, record := range lacking {
		if record.State != Deleted && !record.contested {
			continue
		}
		write := change{catalog: c, name: name, key: recordsPrefix + serviceKind + name}
		if err := write.restore(s, record.service()); isFull(err) {
			c.owe(owedLeaderless + name)
		} else if err != nil {
			return err
		}
	}
	return nil
}

// restore stores what a record adds to etcd's. A tombstone thus spares a service that was created after the loss.
func (c *change) restore(s *session, known Service) error {
	ctx, cancel := context.WithTimeout(s.ctx, loadTimeout)
	defer cancel()
	for {
		reply, err := s.client.Get(ctx, c.key)
		if err != nil {
			return err
		}
		var before Service
		var modified int64
		for _, stored := range reply.Kvs {
			if json.Unmarshal(stored.Value, &before) != nil {
				return nil
			}
			modified = stored.ModRevision
		}
		var news bool
		if c.result, news = before.with(known); !news {
			return nil
		}
		if err := c.swap(ctx, s.client, before, modified); errors.Is(err, ErrConflict) {
			return nil // another service has one of its hosts by now
		} else if !errors.Is(err, errRaced) {
			return err
		}
	}
}
