package peer_test

import (
	"context"
	"fmt"
	"io"
	"syscall"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/peer"
	"github.com/driftwell/driftwell/internal/peer/peertest"
)

// pair returns two meshes with no relay between them.
func pair(b *testing.B) (x, y *peer.Mesh) {
	ca := authority(b)
	x, y = peertest.Listen(b, ca, "x"), peertest.Listen(b, ca, "y")
	addrs := map[id.Node]string{"x": x.Addr(), "y": y.Addr()}
	x.SetPeers(addrs)
	y.SetPeers(addrs)
	peertest.Until(b, "the pair to meet", func() bool { return x.Alive("y") && y.Alive("x") })
	return x, y
}

func BenchmarkCall(b *testing.B) {
	x, y := pair(b)
	y.Handle("echo", echo)
	req := noise(300)
	for b.Loop() {
		if _, err := x.Call(b.Context(), "y", "echo", req); err != nil {
			b.Fatal(err)
		}
	}
}

func BenchmarkMessageRoundTrip(b *testing.B) {
	x, y := pair(b)
	back := make(chan []byte, 1)
	x.OnMessage(func(_ id.Node, _ string, msg []byte) { back <- msg })
	y.OnMessage(y.Send)
	back <- noise(30)
	before := x.Stats()[0].SentBytes
	for b.Loop() {
		x.Send("y", "quaystall@1", <-back)
	}
	b.ReportMetric(float64(x.Stats()[0].SentBytes-before)/float64(b.N)-30, "overhead-B/msg")
}

func BenchmarkStreamAt240ms(b *testing.B) {
	c := peertest.New(b, "x", "y")
	c.SetRTT("x", "y", 240*time.Millisecond)
	data := noise(1 << 20)
	c.Mesh("y").HandleStream("flood", func(_ context.Context, _ id.Node, s io.ReadWriter) (err error) {
		for err == nil {
			_, err = s.Write(data)
		}
		return err
	})
	s := open(b, c.Mesh("x"), "y", "flood")
	read := func() {
		if _, err := io.CopyN(io.Discard, s, 1<<20); err != nil {
			b.Fatal(err)
		}
	}
	read()
	b.SetBytes(1 << 20)
	for b.Loop() {
		read()
	}
}

func BenchmarkPartitionAndHeal(b *testing.B) {
	for _, rtt := range []time.Duration{10 * time.Millisecond, 220 * time.Millisecond} {
		b.Run(rtt.String(), func(b *testing.B) {
			c := peertest.New(b, "x", "y")
			c.SetRTT("x", "y", rtt)
			var toDown, toUp time.Duration
			until := func(alive bool) time.Duration {
				start := time.Now()
				c.Await("x", "y", alive)
				c.Await("y", "x", alive)
				return time.Since(start)
			}
			for b.Loop() {
				<-time.After(time.Second)
				c.Isolate("y")
				toDown += until(false)
				<-time.After(time.Second)
				c.Heal()
				toUp += until(true)
			}
			b.ReportMetric(float64(toDown.Milliseconds())/float64(b.N), "ms-to-down")
			b.ReportMetric(float64(toUp.Milliseconds())/float64(b.N), "ms-to-up")
		})
	}
}

// BenchmarkIdleMesh reports what heartbeats cost a node for each of its peers.
func BenchmarkIdleMesh(b *testing.B) {
	const nodes = 16
	ca := authority(b)
	var meshes []*peer.Mesh
	addrs := map[id.Node]string{}
	for n := range nodes {
		m := peertest.Listen(b, ca, id.Node(fmt.Sprint(n)))
		meshes, addrs[m.Self()] = append(meshes, m), m.Addr()
	}
	for _, m := range meshes {
		m.SetPeers(addrs)
	}
	used := func() (cpu time.Duration, bytes uint64) {
		var usage syscall.Rusage
		_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
		s := meshes[0].Stats()[0]
		return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()), s.SentBytes + s.ReceivedBytes
	}
	<-time.After(3 * time.Second)
	cpuBefore, bytesBefore := used()
	for b.Loop() {
		<-time.After(time.Second)
	}
	cpu, bytes := used()
	b.ReportMetric(float64((cpu-cpuBefore).Microseconds())/float64(b.N*nodes*(nodes-1)), "cpu-µs/s/peer")
	b.ReportMetric(float64(bytes-bytesBefore)/float64(b.N), "B/s/peer")
}
