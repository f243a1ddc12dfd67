package catalog

import (
	"context"
	"slices"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
)

// AbsentHeader asks a member of the catalog which of the others it cannot reach, or finds without their data.
// The reply has their names. An outside etcd gives none.
const AbsentHeader = "driftwell-absent"

// AbsentMembers returns the names of etcd's members that take no part in it.
func (c *Catalog) AbsentMembers(ctx context.Context) (names []string, err error) {
	err = c.do(ctx, func(ctx context.Context, client *clientv3.Client) error {
		var header metadata.MD
		ctx = metadata.AppendToOutgoingContext(ctx, AbsentHeader, "?")
		request := &etcdserverpb.MemberListRequest{Linearizable: true}
		_, err := etcdserverpb.NewClusterClient(client.ActiveConnection()).MemberList(ctx, request, grpc.Header(&header))
		names = slices.Sorted(slices.Values(header.Get(AbsentHeader)))
		return err
	})
	return names, err
}
