package etcd

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"slices"
	"strings"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	grpcpeer "google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/peer/pki"
)

const rewatchPause = 100 * time.Millisecond

// forNodes are the prefixes of the methods that a node needs. The rest, which
// change etcd's members, compact its history or lock everyone out, are left to
// the members' own certificates.
var forNodes = []string{
	"/etcdserverpb.KV/Range", "/etcdserverpb.KV/Put", "/etcdserverpb.KV/DeleteRange", "/etcdserverpb.KV/Txn",
	"/etcdserverpb.Watch/", "/etcdserverpb.Lease/", "/etcdserverpb.Cluster/MemberList",
}

// guard keeps revoked machines out of etcd. It has its own file of them, because
// a node can erase any key, and because it must know them before etcd starts.
type guard struct {
	trust   *pki.Credentials
	members []string
	path    string
	logger  *slog.Logger
	revoked notify.Signal
}

func (g *guard) load() error {
	data, err := os.ReadFile(g.path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	var saved []pki.Revocation
	err = json.Unmarshal(data, &saved)
	for _, r := range saved {
		_, failure := g.trust.Honour(r)
		err = errors.Join(err, failure)
	}
	return err
}

// trustedMembers are those that may take part in etcd's own consensus.
func (g *guard) trustedMembers() []string {
	return slices.DeleteFunc(slices.Clone(g.members), func(name string) bool { return g.trust.Refuses(name) != nil })
}

// follow honours the revocations that are written to etcd, until ctx ends.
func (g *guard) follow(ctx context.Context, store *clientv3.Client) {
	for ctx.Err() == nil {
		if reply, err := store.Get(ctx, catalog.RevocationsPrefix, clientv3.WithPrefix(), clientv3.WithSerializable()); err == nil {
			for _, record := range reply.Kvs {
				g.take(record)
			}
			since := clientv3.WithRev(reply.Header.Revision + 1)
			for changes := range store.Watch(ctx, catalog.RevocationsPrefix, clientv3.WithPrefix(), since, clientv3.WithFilterDelete()) {
				for _, change := range changes.Events {
					g.take(change.Kv)
				}
			}
		}
		notify.Sleep(ctx, rewatchPause)
	}
}

func (g *guard) take(record *mvccpb.KeyValue) {
	r, err := catalog.DecodeRevocation(record)
	news := false
	if err == nil {
		news, err = g.trust.Honour(r)
	}
	if news {
		data, _ := json.Marshal(g.trust.Revocations()) // plain data
		err = pki.WriteSecret(g.path, data)
		g.logger.Info("a machine was revoked", "name", r.Name)
		g.revoked.Broadcast()
	}
	if err != nil {
		g.logger.Warn("a revocation could not be taken or saved", "key", string(record.Key), "error", err)
	}
}

func (g *guard) options(dir string, start startMark) []grpc.ServerOption {
	return []grpc.ServerOption{
		grpc.ChainUnaryInterceptor(g.guardCall, refuseDamaged, sealIfRestored(dir), start.interceptor()),
		grpc.ChainStreamInterceptor(g.guardStream),
	}
}

func (g *guard) admit(ctx context.Context, method string) error {
	var name string
	if p, ok := grpcpeer.FromContext(ctx); ok {
		info, _ := p.AuthInfo.(credentials.TLSInfo)
		name = pki.Remote(info.State).Name
	}
	if name == "" {
		return status.Error(codes.Unauthenticated, "the caller showed no certificate")
	}
	if err := g.trust.Refuses(name); err != nil {
		return status.Error(codes.PermissionDenied, err.Error())
	}
	if !slices.Contains(g.members, name) && !slices.ContainsFunc(forNodes, func(prefix string) bool { return strings.HasPrefix(method, prefix) }) {
		return status.Errorf(codes.PermissionDenied, "only the catalog's members may call %s", method)
	}
	return nil
}

func (g *guard) guardCall(ctx context.Context, request any, info *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
	if err := g.admit(ctx, info.FullMethod); err != nil {
		return nil, err
	}
	return handler(ctx, request)
}

// guardStream also ends a stream, such as a watch, when its caller is revoked.
func (g *guard) guardStream(server any, stream grpc.ServerStream, info *grpc.StreamServerInfo, handler grpc.StreamHandler) error {
	revoked := g.revoked.Wait()
	if err := g.admit(stream.Context(), info.FullMethod); err != nil {
		return err
	}
	ctx, end := context.WithCancel(stream.Context())
	defer end()
	go func() {
		for ctx.Err() == nil {
			select {
			case <-ctx.Done():
			case <-revoked:
				if revoked = g.revoked.Wait(); g.admit(ctx, info.FullMethod) != nil {
					end()
				}
			}
		}
	}()
	err := handler(server, endableStream{stream, ctx})
	if refusal := g.admit(ctx, info.FullMethod); refusal != nil {
		return refusal
	}
	return err
}

type endableStream struct {
	grpc.ServerStream
	ctx context.Context
}

func (s endableStream) Context() context.Context { return s.ctx }
