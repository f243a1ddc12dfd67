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
	"google.golang.org/grpc"
	"google.golang.org/grpc/status"

	"github.com/driftwell/driftwell/internal/control/catalog"
)

// restoredFile is what an operator creates in a member's directory, after putting a backup there.
const restoredFile = "restored"

// markStart returns an interceptor for one run of a member.
func markStart() grpc.UnaryServerInterceptor {
	return beforeFirst(mayStore, func(ctx context.Context, kv etcdserverpb.KVServer) error {
		_, err := kv.Put(ctx, &etcdserverpb.PutRequest{Key: []byte(catalog.StartKey), Value: []byte(rand.Text())})
		return err
	})
}

// sealIfRestored returns an interceptor that seals the catalog before any node can read it, if an operator has
// asked for that. Otherwise a restore is found out only when a node that knows more connects.
func sealIfRestored(dir string) grpc.UnaryServerInterceptor {
	path := filepath.Join(dir, restoredFile)
	_, err := os.Lstat(path)
	restored := !errors.Is(err, fs.ErrNotExist)
	return beforeFirst(func(any) bool { return restored }, func(ctx context.Context, kv etcdserverpb.KVServer) error {
		seal := &etcdserverpb.PutRequest{Key: []byte(catalog.SealKey), Value: []byte(catalog.StateSealed)}
		if _, err := kv.Put(ctx, seal); err != nil {
			return err
		}
		return os.RemoveAll(path)
	})
}

// beforeFirst returns an interceptor that holds back the requests which match, until work has succeeded once.
func beforeFirst(
	matches func(request any) bool, work func(context.Context, etcdserverpb.KVServer) error,
) grpc.UnaryServerInterceptor {
	var marked atomic.Bool
	turn := make(chan struct{}, 1)
	mark := func(ctx context.Context, kv etcdserverpb.KVServer) error {
		select {
		case turn <- struct{}{}:
			defer func() { <-turn }()
		case <-ctx.Done():
			return status.FromContextError(ctx.Err()).Err()
		}
		if marked.Load() {
			return nil
		}
		err := work(ctx, kv)
		marked.Store(err == nil)
		return err
	}
	return func(ctx context.Context, request any, info *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
		if kv, ok := info.Server.(etcdserverpb.KVServer); ok && !marked.Load() && matches(request) {
			if err := mark(ctx, kv); err != nil {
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
