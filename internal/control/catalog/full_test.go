package catalog_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/controltest"
	"github.com/driftwell/driftwell/internal/peer/pki"
	"github.com/driftwell/driftwell/internal/testkit"
)

// fill leaves the catalog with more than its quota, none of which is history.
func fill(t *testing.T, cluster *controltest.Cluster) {
	client := testkit.Must(clientv3.New(clientv3.Config{
		Endpoints: []string{"https://" + cluster.Members[0].Listen}, TLS: cluster.Load("filler").CatalogTLS(), Logger: zap.NewNop(),
	}))
	defer client.Close()
	for i := range 4 {
		await(t, "the catalog takes a write", func() bool {
			_, err := client.Put(t.Context(), fmt.Sprint("filler", i), strings.Repeat("x", 512<<10))
			return err == nil
		})
	}
	setQuota(cluster, 1<<20)
	await(t, "it is full", func() bool {
		_, err := client.Put(t.Context(), "filler", "x")
		return errors.Is(err, rpctypes.ErrNoSpace)
	})
}

func setQuota(cluster *controltest.Cluster, bytes int64) {
	cluster.Stop(0)
	cluster.Members[0].QuotaBytes = bytes
	cluster.Start(0)
}

// A group whose members have all restarted must read the catalog, over a connection that has lasted for some seconds.
func TestAFullCatalogCanStillBeRead(t *testing.T) {
	t.Parallel()
	cluster := controltest.NewCluster(t, 1)
	config := cluster.Config(node("a"))
	a, stop := follow(t, config)
	shop := deploy(t, a, declare("shop")).ID
	stop()
	fill(t, cluster)

	config.Self.Version = "later"
	a, _ = follow(t, config)
	check(t, a.LearnRevocations(revocationsOf(cluster, "thief")))
	await(t, "a node that cannot register again is connected", a.Connected)
	refused := make(chan error)
	go func() {
		_, err := a.Reincarnate(t.Context(), shop, "a")
		refused <- err
	}()
	if record, err := a.FetchStored(t.Context(), "shop"); err != nil || record.ID != shop {
		t.Errorf("the catalog has %v (%v)", record.ID, err)
	}
	before := a.ConnectedFor()
	if err := <-refused; !errors.Is(err, catalog.ErrUnavailable) || !strings.Contains(err.Error(), "--quota") {
		t.Errorf("a change failed with %v", err)
	}
	if a.ConnectedFor() < before+5*time.Second {
		t.Error("a change that was refused ended the connection")
	}
}

func TestWhatAFullCatalogRefusedIsWrittenOnceItHasRoom(t *testing.T) {
	t.Parallel()
	cluster := controltest.NewCluster(t, 1)
	config := cluster.Config(node("a"))
	a, stop := follow(t, config)
	testkit.Must(a.Delete(t.Context(), deploy(t, a, declare("shop")).ID))
	stop()
	cluster.Rebuild()
	b, _ := follow(t, cluster.Config(node("b")))
	emptied, stop := follow(t, cluster.Config(node("a")))
	await(t, "both have registered", func() bool { return b.Connected() && emptied.Connected() })
	stop()
	fill(t, cluster)

	config.Self.Version = "later"
	a, _ = follow(t, config)
	check(t, a.LearnRevocations(revocationsOf(cluster, "thief")))
	await(t, "the node is connected", a.Connected)
	setQuota(cluster, 0)
	await(t, "the other node learns of all", func() bool {
		record, _ := b.Node("a")
		_, buried := b.Service("shop")
		return record.Version == "later" && buried && b.Revoked("thief")
	})
}

func revocationsOf(cluster *controltest.Cluster, name string) []pki.Revocation {
	return []pki.Revocation{testkit.Must(cluster.Authority.Issuer.Revoke(name))}
}
