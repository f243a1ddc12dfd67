package relay

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"net/netip"
	"os"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/testkit"
)

const (
	patience = 30 * time.Second
	// silence is how long a test listens for what must not come.
	silence = 100 * time.Millisecond
)

var check = testkit.Check

// world has hosts a1 and a2 at the site a, and b at the site b. Only b listens.
type world struct {
	*Network
	t        testing.TB
	listener *net.TCPListener
	address  string
}

var hosts = []Host{
	{"a1", "a", netip.MustParseAddr("127.1.0.1")},
	{"a2", "a", netip.MustParseAddr("127.1.0.2")},
	{"b", "b", netip.MustParseAddr("127.1.0.3")},
}

var a1, a2, b = []string{"a1"}, []string{"a2"}, []string{"b"}

func newWorld(t testing.TB, delay time.Duration, mbit float64) *world {
	network, err := New(Config{Hosts: hosts, Delay: func(string, string) time.Duration { return delay }, Mbit: mbit})
	check(t, err)
	t.Cleanup(network.Close)
	w := &world{Network: network, t: t}
	w.listener, err = net.ListenTCP("tcp4", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	check(t, err)
	t.Cleanup(func() { _ = w.listener.Close() })
	w.address, err = network.Listen("b", w.listener.Addr().String())
	check(t, err)
	return w
}

func (w *world) dial(from int) net.Conn {
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: hosts[from].IP.AsSlice()}}
	conn, err := dialer.Dial("tcp4", w.address)
	check(w.t, err)
	w.t.Cleanup(func() { _ = conn.Close() })
	return conn
}

func (w *world) accept() net.Conn {
	check(w.t, w.listener.SetDeadline(time.Now().Add(patience)))
	conn, err := w.listener.Accept()
	check(w.t, err)
	w.t.Cleanup(func() { _ = conn.Close() })
	return conn
}

func (w *world) connect(from int) (client, server net.Conn) { return w.dial(from), w.accept() }

func send(t testing.TB, conn net.Conn, text string) {
	t.Helper()
	_, err := io.WriteString(conn, text)
	check(t, err)
}

func expect(t testing.TB, conn net.Conn, want string) {
	t.Helper()
	check(t, conn.SetReadDeadline(time.Now().Add(patience)))
	got := make([]byte, len(want))
	if _, err := io.ReadFull(conn, got); err != nil || string(got) != want {
		t.Fatalf("read %q, %v; want %q", got, err, want)
	}
}

func expectSilence(t *testing.T, conn net.Conn) {
	t.Helper()
	check(t, conn.SetReadDeadline(time.Now().Add(silence)))
	if n, err := conn.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("read %d bytes, %v; want silence", n, err)
	}
}

func expectEnd(t *testing.T, conn net.Conn) {
	t.Helper()
	check(t, conn.SetReadDeadline(time.Now().Add(patience)))
	if n, err := conn.Read(make([]byte, 1)); err == nil || errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("read %d bytes, %v; want the end", n, err)
	}
}

func TestBytesArriveWholeAndAreCounted(t *testing.T) {
	w := newWorld(t, 5*time.Millisecond, 1000)
	w.Impair(a1, b, Impairment{Jitter: 5 * time.Millisecond})
	client, server := w.connect(0)
	sent := make([]byte, 8<<20)
	_, _ = rand.Read(sent)
	go func() {
		_, _ = client.Write(sent)
		_ = client.(*net.TCPConn).CloseWrite()
	}()
	got, err := io.ReadAll(server)
	if err != nil || !bytes.Equal(got, sent) {
		t.Fatalf("%d bytes of %d arrived, or were changed: %v", len(got), len(sent), err)
	}
	send(t, server, "thanks")
	expect(t, client, "thanks")
	traffic := w.Traffic()
	if out := traffic[0]; out.From != "a" || out.Bytes != int64(len(sent)) || out.Packets < out.Bytes/segmentBytes {
		t.Errorf("counted %+v", out)
	}
	if want := (Traffic{From: "b", To: "a", Bytes: 6, Writes: 1, Packets: 1}); traffic[1] != want {
		t.Errorf("counted %+v, want %+v", traffic[1], want)
	}
}

func TestNothingArrivesEarly(t *testing.T) {
	w := newWorld(t, 10*time.Millisecond, 0)
	w.Impair(a1, b, Impairment{Delay: 20 * time.Millisecond, Mbit: 8})
	client, server := w.connect(0)
	const size = 100_000 // 100 ms at that rate
	start := time.Now()
	send(t, client, string(make([]byte, size)))
	expect(t, server, string(make([]byte, size)))
	if took, least := time.Since(start), 130*time.Millisecond-credit; took < least {
		t.Errorf("it took %v, and cannot take less than %v", took, least)
	}
}

func TestTheRelaysOwnWakingNeverShortensADelay(t *testing.T) {
	const delay = 2 * time.Millisecond
	client, server := newWorld(t, delay, 1000).connect(0)
	for range 200 {
		start := time.Now()
		send(t, client, "x")
		expect(t, server, "x")
		if took := time.Since(start); took < delay {
			t.Fatalf("it took %v, and cannot take less than %v", took, delay)
		}
	}
}

func TestACutStallsOneWayAndHealsWithoutLoss(t *testing.T) {
	w := newWorld(t, time.Millisecond, 1000)
	client, server := w.connect(0)
	bystander, bystanderServer := w.connect(1)
	w.Cut(a1, b)
	send(t, client, "held")
	send(t, server, "heard")
	expect(t, client, "heard")
	send(t, bystander, "spared")
	expect(t, bystanderServer, "spared")
	check(t, client.Close())
	for range 3 { // enough for the relay to learn that the client is gone
		send(t, server, "anyone?")
		expectSilence(t, server)
	}
	w.Heal()
	expect(t, server, "held")
	expectEnd(t, server)
}

func TestAConnectionWaitsForTheHeal(t *testing.T) {
	w := newWorld(t, time.Millisecond, 1000)
	w.Cut(b, a2)
	client := w.dial(1)
	send(t, client, "hello")
	expectSilence(t, client)
	w.Heal()
	expect(t, w.accept(), "hello")
}

func TestADeadProcessClosesAndADeadMachineDoesNot(t *testing.T) {
	w := newWorld(t, time.Millisecond, 1000)
	client, server := w.connect(0)
	check(t, server.Close())
	expectEnd(t, client)

	client, server = w.connect(0)
	w.Unplug("b")
	send(t, server, "last words")
	check(t, errors.Join(server.Close(), w.listener.Close()))
	w.Heal()
	late := w.dial(0)
	send(t, client, "anyone?")
	expectSilence(t, client)
	expectSilence(t, late)
	w.Plug("b")
	expectEnd(t, client)
	expectEnd(t, late)
}

func TestAStalledReceiverStallsTheSender(t *testing.T) {
	client, _ := newWorld(t, time.Millisecond, 0).connect(0)
	block := make([]byte, 1<<20)
	for sent := 0; sent < 4*windowBytes; sent += len(block) {
		check(t, client.SetWriteDeadline(time.Now().Add(5*silence)))
		if _, err := client.Write(block); errors.Is(err, os.ErrDeadlineExceeded) {
			return
		}
	}
	t.Error("the relay takes bytes without bound")
}

// TestALinkIsSharedFairly drives the limiter by a simulated clock. Each sender
// has a size for its writes, and sends again as soon as it may, or after a pause.
func TestALinkIsSharedFairly(t *testing.T) {
	type sender struct {
		size   int
		pause  time.Duration
		share  share
		next   time.Time
		queued bool
		bytes  int
		worst  time.Duration
	}
	l := newLimiter(100)
	start := time.Unix(1e9, 0)
	commits := &sender{size: 300, pause: 2 * time.Millisecond}
	greedy := []*sender{{size: l.pieceBytes()}, {size: l.pieceBytes()}, {size: l.pieceBytes()}, {size: l.pieceBytes()}}
	all := append(slices.Clone(greedy), commits, &sender{size: 1000, pause: time.Microsecond})
	for now := start; now.Sub(start) < time.Second; {
		s := slices.MinFunc(all, func(a, b *sender) int { return a.next.Compare(b.next) })
		if now = later(now, s.next); s.queued {
			l.leave()
		}
		var sent time.Time
		sent, s.queued = l.reserve(&s.share, s.size, now)
		s.next = now.Add(s.pause)
		if s.queued {
			s.next = later(s.next, sent)
		}
		s.bytes, s.worst = s.bytes+s.size, max(s.worst, sent.Sub(now))
	}
	total := 0
	for _, s := range all {
		total += s.bytes
	}
	if total < 12_400_000 || total > 12_700_000 {
		t.Errorf("%d bytes crossed a link of 12.5 MB/s in a second", total)
	}
	for i, s := range greedy {
		if s.bytes < total/6 || s.bytes > total/4+l.pieceBytes() {
			t.Errorf("sender %d got %d bytes of %d", i, s.bytes, total)
		}
	}
	if commits.worst > turn {
		t.Errorf("a light flow waited %v behind the heavy ones", commits.worst)
	}
}

func BenchmarkDelayError(t *testing.B) {
	const delay = 2500 * time.Microsecond
	client, server := newWorld(t, delay, 1000).connect(0)
	var excess []time.Duration
	for t.Loop() {
		start := time.Now()
		send(t, client, "x")
		expect(t, server, "x")
		excess = append(excess, time.Since(start)-delay)
	}
	slices.Sort(excess)
	t.ReportMetric(float64(excess[len(excess)/2].Microseconds()), "p50-µs")
	t.ReportMetric(float64(excess[len(excess)*99/100].Microseconds()), "p99-µs")
}

// BenchmarkLongFatLink times from the first byte to arrive, over 1 Gbit/s with a round trip of 400 ms.
func BenchmarkLongFatLink(t *testing.B) {
	client, server := newWorld(t, 200*time.Millisecond, 1000).connect(0)
	block := make([]byte, 1<<20)
	var sending sync.WaitGroup
	sending.Go(func() {
		for err := error(nil); err == nil; {
			_, err = client.Write(block)
		}
	})
	expect(t, server, "\x00")
	t.SetBytes(int64(len(block)))
	for buffer := make([]byte, len(block)); t.Loop(); {
		_, err := io.ReadFull(server, buffer)
		check(t, err)
	}
	check(t, client.Close())
	sending.Wait()
}

// BenchmarkPacedWrites reports the CPU used to relay 6,000 small writes a second,
// with that of the two ends.
func BenchmarkPacedWrites(t *testing.B) {
	w := newWorld(t, 50*time.Millisecond, 1000)
	client, server := w.connect(0)
	go func() { _, _ = io.Copy(io.Discard, server) }()
	used := func() time.Duration {
		var usage syscall.Rusage
		check(t, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
		return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	}
	before := used()
	for next := time.Now(); t.Loop(); next = next.Add(time.Second / 6000) {
		check(t, w.clock.sleepUntil(t.Context(), next))
		send(t, client, string(make([]byte, 300)))
	}
	t.ReportMetric(float64(used()-before)/float64(t.Elapsed()), "cores")
}
