package catalog

// An etcd that was rebuilt or restored holds less than the mirrors do. A mirror only notes which
// records those are. It does not write them back, because it may be on an old disk itself, and
// would then vouch for a group's former members. Each service's leader does.

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"maps"
	"strings"

	"go.etcd.io/etcd/api/v3/mvccpb"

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
	var shown struct {
		ID       id.Service `json:"id"`
		Revision uint64     `json:"revision"`
		State    State      `json:"state"`
		Primary  id.Node    `json:"primary"`
		TokenKey []byte     `json:"token_key"`
		Voting   Voting     `json:"voting"`
	}
	known := set[name]
	if !isService || known == nil || json.Unmarshal(stored.Value, &shown) != nil {
		return
	}
	same := known.ID == shown.ID && known.revision == shown.Revision && known.State == shown.State && known.Primary == shown.Primary // saves unpacking
	if same || !known.service().newerThan(Service{ID: shown.ID, Revision: shown.Revision, State: shown.State, TokenKey: shown.TokenKey, Voting: shown.Voting}) {
		delete(set, name)
	}
}

func (m *Mirror) noteUnwatched(name string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.unwatched[name] = m.services[name]
}

// checkUnwatched looks for the records that are later than the bookmark, which an etcd may lack although the bookmark holds.
func (c *Catalog) checkUnwatched(ctx context.Context, s *session) error {
	c.mu.RLock()
	lacking := maps.Clone(c.unwatched)
	c.mu.RUnlock()
	for name := range lacking {
		reply, err := s.client.Get(ctx, recordsPrefix+serviceKind+name)
		if err != nil {
			return err
		}
		for _, record := range reply.Kvs {
			c.take(record)
			lacking.dropIfShown(record)
		}
	}
	c.markUnstored(lacking)
	return c.writeBackTombstones(s, lacking)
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

// writeBackTombstones stores the tombstones that etcd has lost. They have no leader to do it, and vouch for nobody.
func (c *Catalog) writeBackTombstones(s *session, lacking recordSet) error {
	for name, record := range lacking {
		if record.State != Deleted {
			continue
		}
		write := change{catalog: c, name: name, key: recordsPrefix + serviceKind + name, result: record.service()}
		if err := write.restoreTombstone(s); err != nil {
			return err
		}
	}
	return nil
}

// restoreTombstone spares a record with another token key, which is of a service that was created after the loss.
func (c *change) restoreTombstone(s *session) error {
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
			if json.Unmarshal(stored.Value, &before) != nil || !bytes.Equal(before.TokenKey, c.result.TokenKey) || !c.result.newerThan(before) {
				return nil
			}
			modified = stored.ModRevision
		}
		if err := c.swap(ctx, s.client, before, modified); !errors.Is(err, errRaced) {
			return err
		}
	}
}
