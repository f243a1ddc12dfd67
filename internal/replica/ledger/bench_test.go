package ledger

import (
	"crypto/rand"
	"fmt"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/disk"
	"github.com/driftwell/driftwell/internal/state/volume"
)

// BenchmarkNewKey is the ledger's work for a write that has not been seen
// before, on a real disk. Set the number of keys with -benchtime 5000000x.
func BenchmarkNewKey(b *testing.B) {
	r := &rig{t: b, options: Options{KeepKeys: 24 * time.Hour, KeepAnswers: 15 * time.Minute, BudgetBytes: 8 << 30, Random: rand.Reader}}
	var err error
	r.volume, err = volume.Create(disk.OS{}, b.TempDir(), volume.Options{})
	r.must(err)
	defer func() { r.must(r.volume.Close()) }()
	r.failOver()

	var lookups, puts time.Duration
	keys := 0
	for ; b.Loop(); keys++ {
		key, began := Key{Text: fmt.Sprint(keys)}, time.Now()
		_, err := r.Lookup(key)
		r.must(err)
		looked := time.Now()
		r.must(r.Put(key, Record{State: AnswerGone}))
		lookups, puts = lookups+looked.Sub(began), puts+time.Since(looked)
		if keys%100 == 0 {
			r.commit()
		}
		if keys%100 == 0 && r.volume.Stats().CheckpointDue {
			_, err := r.volume.Checkpoint()
			r.must(err)
		}
	}
	r.commit()
	began := time.Now()
	r.failOver()
	b.ReportMetric(float64(time.Since(began).Microseconds()), "open-µs")
	b.ReportMetric(float64(lookups.Microseconds())/float64(keys), "lookup-µs/key")
	b.ReportMetric(float64(puts.Microseconds())/float64(keys), "put-µs/key")
	b.ReportMetric(float64(r.Bytes())/float64(keys), "bytes/key")
	b.ReportMetric(float64(len(r.header.keys)), "tables")
}
