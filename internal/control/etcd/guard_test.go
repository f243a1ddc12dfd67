package etcd_test

import (
	"crypto/tls"
	"encoding/json"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/controltest"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/testkit"
)

var check, await = testkit.Check, testkit.Await

func connect(t *testing.T, c *controltest.Cluster, name id.Node) *clientv3.Client {
	client, err := clientv3.New(clientv3.Config{Endpoints: []string{"https://" + c.Members[0].Listen}, TLS: c.Load(name).CatalogTLS(), Logger: zap.NewNop()})
	check(t, err)
	t.Cleanup(func() { _ = client.Close() })
	await(t, "the catalog answers", func() bool { return read(t, client) == nil })
	return client
}

func read(t *testing.T, client *clientv3.Client) error {
	_, err := client.Get(t.Context(), "key")
	return err
}

func revoke(t *testing.T, c *controltest.Cluster, client *clientv3.Client, name string) {
	revocation, err := c.Authority.Issuer.Revoke(name)
	check(t, err)
	value, err := json.Marshal(revocation)
	check(t, err)
	// Revoking a member restarts the others, which may lose the answer.
	await(t, "the revocation is stored", func() bool {
		_, err := client.Put(t.Context(), catalog.RevocationsPrefix+name, string(value))
		return err == nil
	})
}

func isRefusal(err error) bool {
	return err != nil && strings.Contains(err.Error(), "has been revoked")
}

// reaches reports whether a request with that TLS gets any answer.
func reaches(address string, security *tls.Config) bool {
	client := http.Client{Timeout: 10 * time.Second, Transport: &http.Transport{TLSClientConfig: security, DisableKeepAlives: true}}
	answer, err := client.Get("https://" + address + "/version")
	return err == nil && answer.Body.Close() == nil
}

func TestARevokedNodeLosesTheCatalogForGood(t *testing.T) {
	t.Parallel()
	c := controltest.NewCluster(t, 1)
	honest, thief := connect(t, c, "honest"), connect(t, c, "thief")
	watch, err := etcdserverpb.NewWatchClient(thief.ActiveConnection()).Watch(t.Context())
	check(t, err)
	check(t, watch.Send(&etcdserverpb.WatchRequest{RequestUnion: &etcdserverpb.WatchRequest_CreateRequest{CreateRequest: &etcdserverpb.WatchCreateRequest{Key: []byte("key")}}}))
	_, err = watch.Recv()
	check(t, err)

	_, err = thief.Put(t.Context(), catalog.RevocationsPrefix+"honest", `{"name": "honest", "signature": "AAAA"}`)
	check(t, err)
	revoke(t, c, honest, "thief")
	if _, err := watch.Recv(); !isRefusal(err) {
		t.Errorf("its open watch got %v", err)
	}
	_, err = honest.Delete(t.Context(), catalog.RevocationsPrefix, clientv3.WithPrefix())
	check(t, err)
	for range 2 {
		if err := read(t, thief); !isRefusal(err) {
			t.Errorf("its read got %v", err)
		}
		c.Stop(0)
		c.Start(0)
		await(t, "the catalog is back", func() bool { return read(t, honest) == nil })
	}
}

func TestOnlyMembersManageTheCatalog(t *testing.T) {
	t.Parallel()
	c := controltest.NewCluster(t, 1)
	node := connect(t, c, "node")
	_, addErr := node.MemberAddAsLearner(t.Context(), []string{"https://192.0.2.1:7403"})
	_, authErr := node.UserAdd(t.Context(), "root", "mine")
	_, compactErr := node.Compact(t.Context(), 1)
	for _, err := range []error{addErr, authErr, compactErr} {
		if err == nil || !strings.Contains(err.Error(), "only the catalog's members") {
			t.Errorf("a node got %v", err)
		}
	}
	_, err := connect(t, c, "catalog0").AlarmList(t.Context())
	check(t, err)

	anonymous := c.Load("node").CatalogTLS()
	anonymous.GetClientCertificate = nil
	member := c.Members[0]
	if reaches(member.Peer, c.Load("node").CatalogTLS()) || reaches(member.Peer, anonymous) || reaches(member.Listen, anonymous) {
		t.Error("a stranger got in")
	}
	if !reaches(member.Peer, member.Credentials.CatalogTLS()) {
		t.Error("a member was kept out")
	}
}

func TestARevokedMemberIsShutOutOfConsensus(t *testing.T) {
	t.Parallel()
	c := controltest.NewCluster(t, 3)
	node := connect(t, c, "node")
	c.Stop(2) // a thief would not run the program that stops by itself
	revoke(t, c, node, "catalog2")
	for _, member := range c.Members[:2] {
		await(t, member.Name+" refuses it", func() bool {
			return reaches(member.Peer, member.Credentials.CatalogTLS()) && !reaches(member.Peer, c.Members[2].Credentials.CatalogTLS()) &&
				reaches(member.Peer, member.Credentials.CatalogTLS())
		})
	}
	await(t, "the other two go on", func() bool { return read(t, node) == nil })
}

func TestALostMemberIsReplaced(t *testing.T) {
	t.Parallel()
	for _, successor := range []string{"catalog2", "spare"} {
		t.Run(successor, func(t *testing.T) {
			t.Parallel()
			c := controltest.NewCluster(t, 3)
			node := connect(t, c, "node")
			_, err := node.Put(t.Context(), "key", "kept")
			check(t, err)
			c.Stop(2)

			fresh := &c.Members[2]
			fresh.Name, fresh.Dir, fresh.Peer, fresh.Credentials = successor, t.TempDir(), controltest.FreeAddr(t), c.Load(id.Node(successor))
			fresh.EnterThrough = []string{c.Members[0].Listen, c.Members[1].Listen}
			cluster := map[string]string{"catalog0": c.Members[0].Peer, "catalog1": c.Members[1].Peer, successor: fresh.Peer}
			for i := range c.Members {
				c.Stop(i)
				c.Members[i].Cluster = cluster
				c.Start(i)
			}
			await(t, "it has entered", func() bool {
				list, err := node.MemberList(t.Context())
				return err == nil && len(list.Members) == 3 && slices.ContainsFunc(list.Members, func(m *etcdserverpb.Member) bool {
					return m.Name == successor && m.PeerURLs[0] == "https://"+fresh.Peer
				})
			})

			c.Stop(2)
			c.Start(2) // with the same flags, and now with data
			c.Stop(1)
			await(t, "it makes a quorum with the first", func() bool {
				reply, err := node.Get(t.Context(), "key")
				return err == nil && string(reply.Kvs[0].Value) == "kept"
			})
		})
	}
}
