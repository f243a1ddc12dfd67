package driver

import (
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/disk"
)

// onRealDisks forms a group of three whose logs are synced for real.
func onRealDisks(b *testing.B, delay time.Duration) *cluster {
	c := newCluster(b, 3, delay)
	for _, n := range c.nodes {
		n.disk, n.dir = disk.OS{}, b.TempDir()
	}
	c.form(1)
	return c
}

// BenchmarkPaced reports what an entry of 1,500 bytes costs each follower's link,
// in both directions, at 500 entries a second.
func BenchmarkPaced(b *testing.B) {
	const size = 1500
	c := onRealDisks(b, 5*time.Millisecond)
	n, pace := c.primary(), time.Tick(2*time.Millisecond)
	messages, bytes := c.traffic()
	for b.Loop() {
		<-pace
		must(b, n.driver.Propose(n.machine.term(), make([]byte, size)))
	}
	messagesAfter, bytesAfter := c.traffic()
	b.ReportMetric(float64(messagesAfter-messages)/float64(2*b.N), "messages/entry")
	b.ReportMetric(float64(bytesAfter-bytes)/float64(2*b.N)-size, "extra-bytes/entry")
}

func BenchmarkFlatOut(b *testing.B) {
	c := onRealDisks(b, 5*time.Millisecond)
	b.SetBytes(1500)
	b.ResetTimer()
	c.write(b.N, 1500)
}

// BenchmarkCatchUp times a backup's return over a round trip of 200 ms.
func BenchmarkCatchUp(b *testing.B) {
	c := onRealDisks(b, 100*time.Millisecond)
	backup := c.nodes[1]
	backup.isolate(true)
	c.write(b.N, 1500)
	b.SetBytes(1500)
	b.ResetTimer()
	backup.isolate(false)
	c.await("the backup", func() bool { return backup.machine.get().entries == b.N })
}

func BenchmarkConfirm(b *testing.B) {
	n := onRealDisks(b, 5*time.Millisecond).primary()
	term := n.machine.term()
	for b.Loop() {
		must(b, n.driver.Confirm(b.Context(), term))
	}
}
