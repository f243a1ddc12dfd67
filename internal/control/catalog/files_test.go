package catalog_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/controltest"
)

func TestFilesReachEveryDiskAndLocksExclude(t *testing.T) {
	t.Parallel()
	cluster := controltest.NewCluster(t, 1)
	a, _ := follow(t, cluster.Config(node("a")))
	config := cluster.Config(node("b"))
	b, stop := follow(t, config)

	unlock, err := a.Lock(t.Context(), "work")
	check(t, err)
	await(t, "the catalog answers", b.Connected)
	impatient, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if _, err := b.Lock(impatient, "work"); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("a second holder got %v", err)
	}
	check(t, errors.Join(a.WriteFile(t.Context(), "dir/kept", []byte("old")), a.WriteFile(t.Context(), "dir/gone", []byte("brief"))))
	unlock()
	unlock, err = b.Lock(t.Context(), "work")
	check(t, err)
	check(t, b.WriteFile(t.Context(), "dir/kept", []byte("new")))
	unlock()
	check(t, a.WriteFile(t.Context(), "dir/gone", nil))

	agrees := func(c *catalog.Catalog) bool { return string(c.File("dir/kept")) == "new" && len(c.Files("dir/")) == 1 }
	await(t, "both have the changes", func() bool { return agrees(a) && agrees(b) })
	stop()
	if !agrees(catalog.Open(config)) {
		t.Error("the cache lacks them")
	}
}

// A node with a new disk numbers its writes from what etcd has, and the others ignore any that are not above their own.
func TestFilesOutliveARebuiltCatalog(t *testing.T) {
	t.Parallel()
	cluster, ctx := controltest.NewCluster(t, 1), t.Context()
	a, _ := follow(t, cluster.Config(node("a")))
	outdated := cluster.Config(node("outdated"))
	b, stop := follow(t, outdated)
	check(t, errors.Join(a.WriteFile(ctx, "challenge", []byte("first")), a.WriteFile(ctx, "certificate", []byte("first"))))
	await(t, "both have the files", func() bool { return len(b.Files("c")) == 2 })
	stop()
	check(t, errors.Join(a.WriteFile(ctx, "challenge", nil), a.WriteFile(ctx, "certificate", []byte("renewed"))))

	cluster.Rebuild()
	b, _ = follow(t, outdated)
	fresh, _ := follow(t, cluster.Config(node("fresh")))
	for _, c := range []*catalog.Catalog{fresh, b} {
		await(t, "the latest are written back", func() bool {
			return string(c.File("certificate")) == "renewed" && c.File("challenge") == nil && len(b.Files("c")) == 1
		})
	}
	awaitOpen(t, fresh)
	check(t, fresh.WriteFile(ctx, "challenge", []byte("second")))
	await(t, "the others take what the new disk writes", func() bool { return string(a.File("challenge")) == "second" })
}
