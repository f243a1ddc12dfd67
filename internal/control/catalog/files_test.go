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
