package catalog

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/driftwell/driftwell/internal/notify"
	clientv3 "go.etcd.io/etcd/client/v3"
)

const (
	fileKind = "file."
	// locksPrefix is outside recordsPrefix, since no mirror needs the locks.
	locksPrefix = "/driftwell/locks/"
	// lockTTL is how long a dead holder keeps others waiting.
	lockTTL  = 20 * time.Second
	lockPoll = 500 * time.Millisecond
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
func (c *Catalog) WriteFile(ctx context.Context, path string, data []byte) error {
	if err := c.RefreshFile(ctx, path); err != nil {
		return err
	}
	key := fileKey(path)
	record := file{Path: path, Revision: c.files.get(key).Revision + 1, Data: bytes.Clone(data)}
	value, _ := json.Marshal(record) // plain data
	return c.do(ctx, func(ctx context.Context, kv *clientv3.Client) error {
		_, err := kv.Put(ctx, recordsPrefix+key, string(value))
		if err == nil && c.files.put(record) {
			c.cache.touch(key)
		}
		return err
	})
}

// Lock waits for a name, and holds it until unlock is called. It only saves work
// being done twice: a holder that is cut off loses it without being told.
func (c *Catalog) Lock(ctx context.Context, name string) (unlock func(), err error) {
	key, holder := locksPrefix+name, rand.Text()
	for {
		var lease clientv3.LeaseID
		err := c.do(ctx, func(ctx context.Context, client *clientv3.Client) (err error) {
			lease, err = tryLock(ctx, client, key, holder)
			return err
		})
		if err != nil {
			return nil, err
		}
		if lease != clientv3.NoLease {
			return c.hold(lease), nil
		}
		if !notify.Sleep(ctx, lockPoll) {
			return nil, ctx.Err()
		}
	}
}

// tryLock returns no lease if another holds the key.
func tryLock(ctx context.Context, client *clientv3.Client, key, holder string) (clientv3.LeaseID, error) {
	reply, err := client.Get(ctx, key)
	if err != nil {
		return clientv3.NoLease, err
	}
	if len(reply.Kvs) > 0 {
		if stored := reply.Kvs[0]; string(stored.Value) == holder { // an earlier try whose answer was lost
			return clientv3.LeaseID(stored.Lease), nil
		}
		return clientv3.NoLease, nil
	}
	lease, err := client.Grant(ctx, int64(lockTTL.Seconds()))
	if err != nil {
		return clientv3.NoLease, err
	}
	free := clientv3.Compare(clientv3.CreateRevision(key), "=", 0)
	put, err := client.Txn(ctx).If(free).Then(clientv3.OpPut(key, holder, clientv3.WithLease(lease.ID))).Commit()
	if err != nil || !put.Succeeded {
		return clientv3.NoLease, err
	}
	return lease.ID, nil
}

// hold keeps a lease alive until release is called. If etcd cannot be told, the lease runs out.
func (c *Catalog) hold(lease clientv3.LeaseID) (release func()) {
	tell := func(ctx context.Context, op func(context.Context, *clientv3.Client) error) {
		ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
		defer cancel()
		if s, err := c.awaitSession(ctx); err == nil {
			_ = op(ctx, s.client)
		}
	}
	held, stop := context.WithCancel(context.Background())
	go func() {
		for notify.Sleep(held, lockTTL/4) {
			tell(held, func(ctx context.Context, client *clientv3.Client) error {
				_, err := client.KeepAliveOnce(ctx, lease)
				return err
			})
		}
	}()
	return func() {
		stop()
		tell(context.Background(), func(ctx context.Context, client *clientv3.Client) error {
			_, err := client.Revoke(ctx, lease)
			return err
		})
	}
}
