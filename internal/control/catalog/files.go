package catalog

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"maps"
	"net/url"
	"slices"
	"strings"
	"sync"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"

	"github.com/driftwell/driftwell/internal/notify"
)

const (
	fileKind = "file."
	// locksPrefix is outside recordsPrefix, since no mirror needs the locks.
	locksPrefix = "/driftwell/locks/"
	// lockTTLSeconds is how long a dead holder keeps others waiting.
	lockTTLSeconds = 20
)

// file is a small thing that every node must have even with etcd gone, such as a
// certificate for HTTPS. An empty one is a tombstone.
type file struct {
	Path     string `json:"path"`
	Revision uint64 `json:"revision"`
	Data     []byte `json:"data,omitempty"`
}

// fileKey is of a fixed length, whatever the path.
func fileKey(path string) string { return fmt.Sprintf("%s%x", fileKind, sha256.Sum256([]byte(path))) }

// files is apart from the mirror, whose followers have no use for their changes.
type files struct {
	mu    sync.RWMutex
	byKey map[string]file
}

func (f *files) get(key string) file {
	f.mu.RLock()
	defer f.mu.RUnlock()
	return f.byKey[key]
}

// put takes a record unless it has a later one, and reports whether it is news.
func (f *files) put(record file) bool {
	key := fileKey(record.Path)
	f.mu.Lock()
	defer f.mu.Unlock()
	if known := f.byKey[key]; record.Revision < known.Revision || record.Revision == known.Revision && bytes.Equal(record.Data, known.Data) {
		return false
	}
	if f.byKey == nil {
		f.byKey = make(map[string]file)
	}
	f.byKey[key] = record
	return true
}

// File returns this node's copy of a file, which must not be changed. It is empty if there is none.
func (c *Catalog) File(path string) []byte { return c.files.get(fileKey(path)).Data }

// Files returns the paths that begin with prefix, in no order.
func (c *Catalog) Files(prefix string) (paths []string) {
	c.files.mu.RLock()
	defer c.files.mu.RUnlock()
	for _, f := range c.files.byKey {
		if len(f.Data) > 0 && strings.HasPrefix(f.Path, prefix) {
			paths = append(paths, f.Path)
		}
	}
	return paths
}

// RefreshFile reads a file from etcd, ahead of the watch.
func (c *Catalog) RefreshFile(ctx context.Context, path string) error {
	return c.do(ctx, func(ctx context.Context, kv *clientv3.Client) error {
		reply, err := kv.Get(ctx, recordsPrefix+fileKey(path))
		if err == nil && len(reply.Kvs) > 0 {
			c.take(reply.Kvs[0])
		}
		return err
	})
}

// WriteFile replaces a file, or with no data removes it. Writers that could race use [Catalog.Lock].
// A sealed catalog refuses, since a file that goes with this one, such as its key, may still be on its way.
func (c *Catalog) WriteFile(ctx context.Context, path string, data []byte) error {
	if err := c.do(ctx, func(ctx context.Context, kv *clientv3.Client) error { return checkOpen(ctx, kv) }); err != nil {
		return err
	}
	return c.writeFile(ctx, path, data)
}

func (c *Catalog) writeFile(ctx context.Context, path string, data []byte) error {
	key := fileKey(path)
	return c.do(ctx, func(ctx context.Context, kv *clientv3.Client) error {
		record := file{Path: path, Data: bytes.Clone(data)}
		err := compareAndSwap(ctx, kv, recordsPrefix+key, func(stored []byte) ([]byte, error) {
			record.Revision = max(revisionOf(stored), c.files.get(key).Revision) + 1
			return json.Marshal(record)
		})
		if err == nil && c.files.put(record) {
			c.noteLearnt(key)
		}
		return err
	})
}

// revisionOf takes a record that cannot be read for one that is lost.
func revisionOf(stored []byte) uint64 {
	var shown struct{ Revision uint64 }
	_ = json.Unmarshal(stored, &shown)
	return shown.Revision
}

func (f *files) keys() []string {
	f.mu.RLock()
	defer f.mu.RUnlock()
	return slices.Collect(maps.Keys(f.byKey))
}

// Lock waits for a name, and holds it until unlock is called. It only saves work being done twice:
// a holder that loses its member of etcd loses the lock without being told.
func (c *Catalog) Lock(ctx context.Context, name string) (unlock func(), err error) {
	for {
		var holder *concurrency.Session
		err := c.do(ctx, func(ctx context.Context, client *clientv3.Client) error {
			if err := checkOpen(ctx, client); err != nil {
				return err // The work could not be stored.
			}
			lease, err := client.Grant(ctx, lockTTLSeconds)
			if err == nil {
				holder, err = concurrency.NewSession(client, concurrency.WithLease(lease.ID), concurrency.WithTTL(lockTTLSeconds))
			}
			return err
		})
		if err != nil {
			return nil, err
		}
		unlock := func() { _ = holder.Close() } // if etcd cannot be told, the lease runs out
		if concurrency.NewMutex(holder, locksPrefix+url.PathEscape(name)).Lock(ctx) == nil {
			return unlock, nil
		}
		unlock()
		if !notify.Sleep(ctx, reconnectPause) {
			return nil, ctx.Err()
		}
	}
}
