package etcd

import (
	"context"
	"slices"
	"strings"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"github.com/driftwell/driftwell/internal/control/catalog"
)

// absentAfter is well within the time for which a node waits for a reply, and allows for a handshake across an ocean.
const absentAfter = 2 * time.Second

// reportAbsent adds [catalog.AbsentHeader] to a list of members, if the request has it.
// A node cannot ask each member itself, since it needs to know the address of only one.
func (c Config) reportAbsent(
	ctx context.Context, call any, _ *grpc.UnaryServerInfo, next grpc.UnaryHandler,
) (any, error) {
	reply, err := next(ctx, call)
	list, isList := reply.(*etcdserverpb.MemberListResponse)
	if err != nil || !isList || len(metadata.ValueFromIncomingContext(ctx, catalog.AbsentHeader)) == 0 {
		return reply, err
	}
	client, generation := c.memberClient(), types.ID(list.Header.ClusterId).String()
	absent := make([]string, len(list.Members))
	asked, cancel := context.WithTimeout(ctx, absentAfter)
	defer cancel()
	var asking sync.WaitGroup
	for i, member := range list.Members {
		if member.ID == list.Header.MemberId {
			continue
		}
		asking.Go(func() {
			address := strings.TrimPrefix(member.PeerURLs[0], "https://")
			a, err := ask(asked, client, address)
			if member.Name == "" { // It has a place, and has never taken part.
				absent[i] = address
			} else if err != nil || a.generation != generation {
				absent[i] = member.Name
			}
		})
	}
	asking.Wait()
	absent = slices.DeleteFunc(absent, func(name string) bool { return name == "" })
	return reply, grpc.SetHeader(ctx, metadata.MD{catalog.AbsentHeader: absent})
}
