package directory

import (
	"fmt"
	"testing"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/disk"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/state/volume"
	"github.com/driftwell/driftwell/internal/testkit"
)

func usualRecord(key int) catalog.Service {
	const incarnation = 1799438974470
	nodes := []id.Node{"amsterdam-1", "london-1", "paris-1"}
	return catalog.Service{
		ID: id.Service{Name: fmt.Sprint("shop/key-", key), Incarnation: incarnation}, State: catalog.Ready, Revision: 2,
		Parent: 1, DeployedAs: incarnation, TokenKey: make([]byte, 32), Founder: nodes[0], Primary: nodes[0],
		Members: nodes, Voting: catalog.Voting{Voters: nodes, Index: 9, Term: 2},
		Publication: catalog.Publication{Release: 1, Spec: spec.Default()},
	}
}

// filledTable writes each bucket once.
func filledTable(tb testing.TB, rows int) table {
	v := testkit.Must(volume.Create(disk.OS{}, tb.TempDir(), volume.Options{}))
	tb.Cleanup(func() { _ = v.Close() })
	t := table{testkit.Must(v.Head()), catalog.Service{ID: id.Service{Name: "shop"}, DeployedAs: 1}}
	if err := t.put(usualRecord(0)); err != nil {
		tb.Fatal(err)
	}
	first, buckets := testkit.Must(t.rows(t.bucketOf("key-0")))[0], make([][]byte, Buckets)
	for i := range rows {
		key := fmt.Sprint("key-", i)
		data := &buckets[t.bucketOf(key)]
		*data = fmt.Appendf(*data, "%s %s %s %s\n", key, first.state, first.publication, first.record)
	}
	for bucket, data := range buckets {
		if err := t.write(bucketName(bucket), data); err != nil {
			tb.Fatal(err)
		}
	}
	testkit.Must(t.view.Seal()).Release()
	return t
}

// BenchmarkTable times what the leader does under its lock, without the commit.
func BenchmarkTable(b *testing.B) {
	for _, rows := range []int{100_000, 1_000_000} {
		t := filledTable(b, rows)
		each := func(name string, work func(i int) error) {
			b.Run(fmt.Sprint(rows, "/", name), func(b *testing.B) {
				b.ReportAllocs()
				for i := 0; b.Loop(); i++ {
					if err := work(i % rows); err != nil {
						b.Fatal(err)
					}
				}
			})
		}
		each("get", func(i int) error { _, err := t.get(fmt.Sprint("shop/key-", i)); return err })
		each("scan", func(int) error { return t.scan(func(row) error { return nil }) })
		each("put", func(i int) error {
			const perCut = 10
			if i%perCut == perCut-1 {
				testkit.Must(t.view.Seal()).Release()
			}
			return t.put(usualRecord(i))
		})
	}
}
