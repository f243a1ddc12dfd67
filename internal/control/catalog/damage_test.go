package catalog_test

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/controltest"
	"github.com/driftwell/driftwell/internal/control/etcd"
	"github.com/driftwell/driftwell/internal/testkit"
)

// rot changes some text wherever a member's database has it, also beneath a member that runs.
func rot(t *testing.T, member etcd.Config, text, to string) {
	path := filepath.Join(member.Dir, "member/snap/db")
	var data []byte
	await(t, "the member has stored "+text, func() bool {
		data = testkit.Must(os.ReadFile(path))
		return bytes.Contains(data, []byte(text))
	})
	file := testkit.Must(os.OpenFile(path, os.O_WRONLY, 0))
	for at := range data {
		if bytes.HasPrefix(data[at:], []byte(text)) {
			testkit.Must(file.WriteAt([]byte(to), int64(at)))
		}
	}
	check(t, file.Close())
}

type lineReader func(line []byte)

func (f lineReader) Write(line []byte) (int, error) { f(line); return len(line), nil }

func TestANodeBelievesNoDamagedRecordAndTheMemberStops(t *testing.T) {
	t.Parallel()
	cluster := controltest.NewCluster(t, 3)
	a, _ := follow(t, cluster.Config(node("a")))
	shop := deploy(t, a, declare("shop"))

	// This test runs the member itself, since the cluster would take its end for a failure.
	damaged, ended := cluster.Members[0], make(chan error, 1)
	cluster.Stop(0)
	testkit.Run(t, func(ctx context.Context) { ended <- controltest.RunMember(ctx, damaged) })
	raw := rawClient(t, cluster)
	await(t, "it takes a write", func() bool {
		_, err := raw.Put(t.Context(), "last", "written-last")
		return err == nil
	})
	rot(t, damaged, "written-last", "written-last") // so that the file has all earlier writes too
	rot(t, damaged, `"founder":"a"`, `"founder":"c"`)

	var complained atomic.Bool
	config := cluster.Config(node("b"))
	config.Endpoints = config.Endpoints[:1]
	config.Logger = slog.New(slog.NewTextHandler(lineReader(func(line []byte) {
		if bytes.Contains(line, []byte("is damaged")) || bytes.Contains(line, []byte("is unreachable")) {
			complained.Store(true)
		}
	}), nil))
	b, stopB := follow(t, config)
	await(t, "b has read or given up", func() bool { _, known := b.Service("shop"); return known || complained.Load() })
	stopB()
	if got, known := b.Service("shop"); known {
		t.Fatalf("the node believes in the founder %q", got.Founder)
	}

	config.Endpoints = cluster.Config(node("b")).Endpoints
	b, _ = follow(t, config)
	await(t, "b has the record", func() bool { got, _ := b.Service("shop"); return got.Founder == shop.Founder })
	if err := <-ended; !errors.Is(err, catalog.ErrDamaged) {
		t.Errorf("the member ended with %v", err)
	}
	deploy(t, b, declare("blog"))
}

func TestTheCatalogTakesNoRecordWithAWrongChecksum(t *testing.T) {
	t.Parallel()
	cluster := controltest.NewCluster(t, 1)
	a, _ := follow(t, cluster.Config(node("a")))
	awaitOpen(t, a)
	raw, key := rawClient(t, cluster), catalog.NodesPrefix+"a"
	edited := bytes.ReplaceAll(testkit.Must(raw.Get(t.Context(), key)).Kvs[0].Value, []byte("london"), []byte("paris"))
	if _, err := raw.Put(t.Context(), key, string(edited)); err == nil {
		t.Error("it was stored")
	}
	check(t, catalog.CheckMember(t.Context(), raw))
}

func TestAVersionThatNobodyStoredCountsAsDamage(t *testing.T) {
	t.Parallel()
	cluster := controltest.NewCluster(t, 1)
	cluster.Stop(0)
	ended := make(chan error, 1)
	testkit.Run(t, func(ctx context.Context) { ended <- controltest.RunMember(ctx, cluster.Members[0]) })
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	raw := rawClient(t, cluster)
	go func() { _, _ = raw.Put(ctx, "/driftwell/version", "0007") }() // The member may stop before it answers.
	if err := <-ended; !errors.Is(err, catalog.ErrDamaged) {
		t.Errorf("the member ended with %v", err)
	}
}
