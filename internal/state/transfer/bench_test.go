package transfer

import (
	"bytes"
	"context"
	"flag"
	"io"
	"net"
	"os"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/driftwell/driftwell/internal/disk"
)

var benchMiB = flag.Int64("mib", 512, "size of the state in benchmarks")

const (
	linkBytesPerSecond = 1e9 / 8
	oneWayDelay        = 100 * time.Millisecond
)

// wan is one direction of a link that streams share. It models speed and delay,
// and nothing of TCP.
type wan struct {
	mu   sync.Mutex
	idle time.Time // when all that has been sent will have left
}

func (w *wan) arrival(bytes int) time.Time {
	w.mu.Lock()
	defer w.mu.Unlock()
	if now := time.Now(); w.idle.Before(now) {
		w.idle = now
	}
	w.idle = w.idle.Add(time.Duration(float64(bytes) / linkBytesPerSecond * float64(time.Second)))
	return w.idle.Add(oneWayDelay)
}

// relay carries bytes until either end closes.
func (w *wan) relay(to io.WriteCloser, from io.Reader) {
	type packet struct {
		data []byte
		due  time.Time
	}
	packets := make(chan packet, 1024)
	go func() {
		for p := range packets {
			time.Sleep(time.Until(p.due))
			_, _ = to.Write(p.data)
		}
		_ = to.Close()
	}()
	defer close(packets)
	for buffer := make([]byte, 64<<10); ; {
		n, err := from.Read(buffer)
		if err != nil {
			return
		}
		packets <- packet{bytes.Clone(buffer[:n]), w.arrival(n)}
	}
}

// writeAtPeak changes 20 MB/s of blocks all over the file, in 500 cuts a second,
// and returns the most that the source's disk held.
func (s *source) writeAtPeak(ctx context.Context) (diskBytes int64) {
	var checkpoints errgroup.Group
	checkpoints.SetLimit(1)
	for next := time.Now(); ctx.Err() == nil; next = next.Add(2 * time.Millisecond) {
		time.Sleep(time.Until(next))
		s.churn(10)
		stats := s.Stats()
		if diskBytes = max(diskBytes, stats.DiskBytes); stats.CheckpointDue {
			checkpoints.TryGo(func() error { _, err := s.Checkpoint(); return err })
		}
	}
	check(checkpoints.Wait())
	return diskBytes
}

// BenchmarkCopyAtPeak copies a busy volume between real files, over a model of
// a link of 1 Gbit/s with a round trip of 200 ms.
func BenchmarkCopyAtPeak(b *testing.B) {
	b.Chdir(b.TempDir())
	size := *benchMiB * mib
	s := newSource(b, disk.OS{}, size)
	var up, down wan
	dial := func(ctx context.Context) (io.ReadWriteCloser, error) {
		near, middle := net.Pipe()
		far, err := s.dial(ctx)
		go up.relay(far, middle)
		go down.relay(middle, far)
		return near, err
	}
	ctx, stop := context.WithCancel(b.Context())
	diskBytes := make(chan int64)
	go func() { diskBytes <- s.writeAtPeak(ctx) }()
	var last Progress
	for b.Loop() {
		check(os.RemoveAll("copy"))
		check(must(Receive(ctx, disk.OS{}, "copy", Options{}, dial, func(p Progress) { last = p })).Close())
	}
	stop()
	b.ReportMetric(b.Elapsed().Seconds()/float64(b.N)/(float64(size)/linkBytesPerSecond), "time/link-time")
	b.ReportMetric(float64(last.WireBytes)/float64(size), "wire/state")
	b.ReportMetric(float64(<-diskBytes)/float64(size), "source-disk/state")
	b.ReportMetric(float64(last.Round), "rounds")
}
