package catalog

// All that a mirror holds was once in etcd. So a mirror that holds more than etcd does proves that etcd has lost
// something. Its node then seals the catalog, and every node merges its mirror into it. Records carry their own order,
// so the result is the latest that any node knows, whichever comes first, and however old some disks are.

import (
	"context"
	"encoding/json"
	"errors"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"github.com/driftwell/driftwell/internal/control/tenant"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/notify"
)

const (
	// mergePause is how often a node looks for records that etcd has not shown, and tries again after a failure.
	mergePause = time.Second
	// maxComparing is how many records are compared or merged at once, so that they share round trips.
	maxComparing = 64
)

var errBehind = errors.New("the catalog lacks something that this node has had from it")

// unshown holds the keys of the mirror's records that etcd has yet to show: those that came from a peer or
// a change ahead of the watch, and all of them when the whole catalog is read. Each mark has a number of its
// own, so that the news that etcd has a record does not clear the mark of a later one.
type unshown struct {
	mu    sync.Mutex
	marks map[string]uint64
	last  uint64
}

// mark must come after the record is in the mirror.
func (u *unshown) mark(keys ...string) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.marks == nil {
		u.marks = map[string]uint64{}
	}
	for _, key := range keys {
		u.last++
		u.marks[key] = u.last
	}
}

// markOf returns zero for a key that has none.
func (u *unshown) markOf(key string) uint64 {
	u.mu.Lock()
	defer u.mu.Unlock()
	return u.marks[key]
}

func (u *unshown) clear(key string, mark uint64) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.marks[key] == mark {
		delete(u.marks, key)
	}
}

// keys are in no order, so that nodes which merge at the same time share the work.
func (u *unshown) keys() []string {
	u.mu.Lock()
	defer u.mu.Unlock()
	return slices.Collect(maps.Keys(u.marks))
}

// keys lists the mirror's records. Revocations are left out, since nodes learn those even while etcd is down.
func (c *Catalog) keys() []string {
	keys := c.files.keys()
	c.mu.RLock()
	defer c.mu.RUnlock()
	for name := range c.services {
		keys = append(keys, serviceKind+name)
	}
	for name := range c.nodes {
		keys = append(keys, nodeKind+string(name))
	}
	for name := range c.tenants {
		keys = append(keys, tenantKind+string(name))
	}
	return keys
}

// merger returns a function that adds the mirror's record under a key, as it is now, to a stored one.
// That returns nil if there is nothing to add. A stored record that cannot be read counts as lost.
func (c *Catalog) merger(key string) func(stored []byte) any {
	if name, ok := strings.CutPrefix(key, serviceKind); ok {
		known := c.record(name)
		return func(stored []byte) any {
			return ifNews(decodeOrZero[Service](stored).with(known.service()))
		}
	} else if name, ok := strings.CutPrefix(key, nodeKind); ok {
		known, listed := c.Node(id.Node(name))
		return func(stored []byte) any {
			shown := decodeOrZero[Node](stored)
			if shown.Name == "" {
				return ifNews(known, listed)
			}
			return ifNews(shown.with(known), shown.with(known) != shown)
		}
	} else if name, ok := strings.CutPrefix(key, tenantKind); ok {
		known := c.tenantRecord(id.Tenant(name))
		return func(stored []byte) any {
			shown := decodeOrZero[tenant.Tenant](stored)
			return ifNews(shown.With(known), !shown.With(known).Equal(shown))
		}
	}
	known := c.files.get(key)
	return func(stored []byte) any { return ifNews(known, known.Revision > revisionOf(stored)) }
}

func ifNews(record any, news bool) any {
	if !news {
		return nil
	}
	return record
}

func decodeOrZero[Record any](stored []byte) (record Record) {
	if json.Unmarshal(stored, &record) != nil {
		return *new(Record)
	}
	return record
}

// noteShown clears a record's mark, if etcd has stored all that the mirror holds.
func (c *Catalog) noteShown(key string, stored []byte) {
	if mark := c.unshown.markOf(key); mark != 0 && c.merger(key)(stored) == nil {
		c.unshown.clear(key, mark)
	}
}

// compareAll reads each marked record from etcd. It merges those that etcd is behind on, or if it may not, fails with
// errBehind at the first. What it has done stays done if it fails, and the watch strikes off what other nodes merge.
func (c *Catalog) compareAll(s *session, mayMerge bool) error {
	comparing, ctx := errgroup.WithContext(s.ctx)
	comparing.SetLimit(maxComparing)
	for _, key := range c.unshown.keys() {
		comparing.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, loadTimeout)
			defer cancel()
			for {
				if err := c.compare(ctx, s.client, key, mayMerge); !errors.Is(err, errRaced) {
					return err
				}
			}
		})
	}
	return comparing.Wait()
}

func (c *Catalog) compare(ctx context.Context, kv clientv3.KV, key string, mayMerge bool) error {
	// The mirror is read first. Whatever it holds then was stored before the read below, which is linearizable.
	mark, merge := c.unshown.markOf(key), c.merger(key)
	if mark == 0 {
		return nil
	}
	stored, err := get(ctx, kv, recordsPrefix+key)
	if err != nil {
		return err
	}
	if stored.ModRevision != 0 {
		c.take(stored)
	}
	switch merged := merge(stored.Value); {
	case merged == nil:
	case !mayMerge:
		c.config.Logger.Warn("the catalog has lost a record, or some changes to it", "key", key)
		return errBehind
	default:
		value, _ := json.Marshal(merged) // plain data
		writes := []clientv3.Op{putRecord(recordsPrefix+key, value)}
		if service, ok := merged.(Service); ok {
			writes = append(writes, c.claimWrites(service, c.claims(decodeOrZero[Service](stored.Value)))...)
		}
		if err := writeUnlessChanged(ctx, kv, stored, writes...); err != nil {
			return err
		}
	}
	c.unshown.clear(key, mark)
	return nil
}

// sealIfBehind seals an open catalog that lacks anything which the mirror holds.
func (c *Catalog) sealIfBehind(s *session) error {
	_, sealed, revision := c.sealAt()
	if sealed {
		return nil
	}
	if err := c.compareAll(s, false); !errors.Is(err, errBehind) {
		return err
	}
	ctx, cancel := context.WithTimeout(s.ctx, loadTimeout)
	defer cancel()
	err := c.setSeal(ctx, s.client, revision, StateSealed)
	// If another node got in between, the watch will tell. This node takes the catalog for sealed from now on.
	c.editSeal(func(s *sealState) { s.sealed = s.sealed || err == nil && s.revision == revision })
	return err
}

// keepMerging does this node's part in sealing and opening the catalog, while a session lasts. No failure here ends the
// session, since a catalog that takes no writes still answers the reads for which restarted groups wait.
func (c *Catalog) keepMerging(s *session) {
	var said string
	for s.ctx.Err() == nil {
		changed := c.NodesChanged()
		err := errors.Join(c.stayRegistered(s), c.sealIfBehind(s), c.mergeIfSealed(s), c.answerRollCall(s))
		if err != nil {
			changed = nil
		} else if seal, sealed := c.Seal(); sealed {
			err = seal
		}
		pause, cancel := context.WithTimeout(s.ctx, mergePause)
		stillChanging := notify.Await(pause, changed)
		cancel()
		// Only a state that lasts is logged, and not each of a thousand nodes' answers.
		if now := describe(err); now != said && !stillChanging && s.ctx.Err() == nil {
			if said = now; err != nil {
				c.config.Logger.Warn("the catalog may lack records", "reason", err)
			} else {
				c.config.Logger.Info("the catalog is open")
			}
		}
	}
}

func describe(err error) string {
	if err == nil {
		return ""
	}
	return err.Error()
}

// mergeIfSealed merges the mirror into a sealed catalog, and opens that once all nodes have done so.
func (c *Catalog) mergeIfSealed(s *session) error {
	seal, sealed, revision := c.sealAt()
	if !sealed {
		return nil
	}
	if err := c.compareAll(s, true); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(s.ctx, loadTimeout)
	defer cancel()
	switch {
	case revision == 0: // It had no room for its first state.
		return c.found(ctx, s.client)
	case slices.Contains(seal.Awaited, c.config.Self.Name):
		return c.answerSeal(ctx, s.client, revision)
	case len(seal.Awaited) == 0 && !seal.NodesUnknown:
		// The watch has shown the last answer, and so also every node that any mirror has brought.
		return c.setSeal(ctx, s.client, revision, stateOpen)
	}
	return nil
}
