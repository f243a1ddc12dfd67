package etcd

// A catalog that is restored counts its revisions again from an earlier one, and may come to store the same record at the same
// revision. A restore restarts every member, so each stores a random record before its first write, and mirrors compare that too.

import (
	"context"
	"crypto/rand"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/status"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/notify"
)

// restoredFile is what an operator creates in a member's directory, after putting a backup there.
const restoredFile = "restored"

// startMark is that record, for one run of a member.
type startMark struct{ stored *firstTask }

func (m startMark) interceptor() grpc.UnaryServerInterceptor {
	return m.stored.before(mayStore, func(ctx context.Context, kv etcdserverpb.KVServer) error {
		_, err := kv.Put(ctx, &etcdserverpb.PutRequest{Key: []byte(catalog.StartKey), Value: []byte(rand.Text())})
		return err
	})
}

// storeSoon does not wait for a write. The record begins a roll call, which should not be left until the day when
// nodes turn to this member because of an outage.
func (m startMark) storeSoon(ctx context.Context, kv clientv3.KV, hasLeader func() bool) {
	put := func() error {
		ctx, cancel := context.WithTimeout(ctx, longestElection) // Requests wait behind it.
		defer cancel()
		_, err := kv.Put(ctx, catalog.StartKey, rand.Text())
		return err
	}
	for notify.Sleep(ctx, uptimePoll) {
		if hasLeader() && m.stored.do(ctx, put) == nil {
			return
		}
	}
}

// sealIfRestored returns an interceptor that seals the catalog before any node can read it, if an operator has
// asked for that. Otherwise a restore is found out only when a node that knows more connects.
func sealIfRestored(dir string) grpc.UnaryServerInterceptor {
	path := filepath.Join(dir, restoredFile)
	_, err := os.Lstat(path)
	restored := !errors.Is(err, fs.ErrNotExist)
	isRestored := func(any) bool { return restored }
	return newFirstTask().before(isRestored, func(ctx context.Context, kv etcdserverpb.KVServer) error {
		seal := &etcdserverpb.PutRequest{Key: []byte(catalog.SealKey), Value: []byte(catalog.StateSealed)}
		if _, err := kv.Put(ctx, seal); err != nil {
			return err
		}
		return os.RemoveAll(path)
	})
}

// firstTask is work that is tried until it has succeeded once.
type firstTask struct {
	isDone atomic.Bool
	turn   chan struct{}
}

func newFirstTask() *firstTask { return &firstTask{turn: make(chan struct{}, 1)} }

func (t *firstTask) do(ctx context.Context, work func() error) error {
	select {
	case t.turn <- struct{}{}:
		defer func() { <-t.turn }()
	case <-ctx.Done():
		return status.FromContextError(ctx.Err()).Err()
	}
	if t.isDone.Load() {
		return nil
	}
	err := work()
	t.isDone.Store(err == nil)
	return err
}

// before returns an interceptor that holds back the requests which match, until the task is done.
func (t *firstTask) before(
	matches func(request any) bool, work func(context.Context, etcdserverpb.KVServer) error,
) grpc.UnaryServerInterceptor {
	return func(ctx context.Context, request any, info *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
		if kv, ok := info.Server.(etcdserverpb.KVServer); ok && !t.isDone.Load() && matches(request) {
			err := t.do(ctx, func() error { return work(ctx, kv) })
			if err != nil {
				return nil, err
			}
		}
		return handler(ctx, request)
	}
}

// mayStore is false of reads and deletions, which an etcd that is full must still answer.
func mayStore(request any) bool {
	if txn, ok := request.(*etcdserverpb.TxnRequest); ok {
		return slices.ContainsFunc(slices.Concat(txn.Success, txn.Failure), func(op *etcdserverpb.RequestOp) bool {
			return op.GetRequestPut() != nil || op.GetRequestTxn() != nil && mayStore(op.GetRequestTxn())
		})
	}
	_, ok := request.(*etcdserverpb.PutRequest)
	return ok
}
