package catalog_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/controltest"
)

func TestAMirrorMissesNothingAcrossARestartOrARebuildOfEtcd(t *testing.T) {
	t.Parallel()
	cluster := controltest.NewCluster(t, 1)
	a, _ := follow(t, cluster.Config(node("a")))
	deploy(t, a, declare("shop"))
	for round, rebuilt := range []bool{false, true} {
		cluster.Stop(0)
		await(t, "the mirror notices", func() bool { return !a.Connected() })
		// The writer comes by another address, so that the mirror hears nothing until it is done.
		address := cluster.Members[0].Listen
		cluster.Members[0].Listen = controltest.FreeAddr(t)
		if rebuilt {
			check(t, os.RemoveAll(cluster.Members[0].Dir))
		}
		cluster.Start(0)
		b, stop := follow(t, cluster.Config(node("b")))
		if !rebuilt {
			awaitRollCall(t, b, "a")
			_, _, err := b.Unseal(t.Context())
			check(t, err)
		}
		var names []string
		for i := range 10 * (round + 1) { // so that a rebuilt etcd passes the mirror's revision
			names = append(names, deploy(t, b, declare(fmt.Sprintf("till-%d-%d", round, i))).ID.Name)
		}
		stop()
		cluster.Stop(0)
		cluster.Members[0].Listen = address
		cluster.Start(0)
		for _, name := range names {
			await(t, "the mirror has "+name, lookupFails(a, name, nil))
		}
	}
}

func TestChangesAreNamedHoweverManyWereMissed(t *testing.T) {
	t.Parallel()
	config := controltest.NewCluster(t, 1).Config(node("a"))
	c, stop := follow(t, config)
	shop, till := deploy(t, c, declare("shop")), deploy(t, c, declare("till"))
	stop()
	_, seen := c.ChangedSince(0)
	till.Revision++
	check(t, c.Learn(till))
	if names, _ := c.ChangedSince(seen); !slices.Equal(names, []string{"till"}) {
		t.Errorf("after one change, the names are %v", names)
	}
	for range 2500 {
		shop.Revision++
		check(t, c.Learn(shop))
	}
	if names, _ := c.ChangedSince(seen); !slices.Contains(names, "till") {
		t.Error("a change was forgotten for the many that followed it")
	}

	// The cache has not kept them all, and a crash in the middle of a line loses no other.
	path := filepath.Join(config.CacheDir, "records")
	data, err := os.ReadFile(path)
	check(t, err)
	if len(data) > 1<<20 {
		t.Errorf("the cache of two services takes %d bytes", len(data))
	}
	check(t, os.WriteFile(path, append(data, data[:40]...), 0o600))
	if cached, _ := catalog.Open(config).Service("shop"); cached.Revision != shop.Revision {
		t.Errorf("the cache has revision %d, and the mirror had %d", cached.Revision, shop.Revision)
	}
}
