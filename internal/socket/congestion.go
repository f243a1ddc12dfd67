//go:build linux

package socket

import (
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// restartAfter is well within the 10 s after which BBR would pause.
	restartAfter = 5 * time.Second
	// tendAfter is the least time between two looks at a connection's counters.
	tendAfter = 250 * time.Millisecond
)

// Packets counts the packets with data that some connections have sent, and those of them that were lost.
type Packets struct{ Sent, Lost atomic.Int64 }

// tending is the state of a connection after [Conn.PreferSteadyDelay].
type tending struct {
	total *Packets

	mu                    sync.Mutex
	tendedAt, restartedAt time.Time
	// sent and lost are the kernel's counts at the last look.
	sent, lost uint32
}

// PreferSteadyDelay keeps the connection's delay low, whether or not its link loses packets, and counts them in total.
//
// CUBIC takes every loss for congestion, and at 1% it all but stops a long link. BBR does not. But once it has run
// for 10 s it pauses for a round trip and 200 ms, to measure the link, which a commit cannot afford. So the
// connection uses BBR, and its writes restart that before the pause is due. See journal/packet-loss.md.
func (c *Conn) PreferSteadyDelay(total *Packets) { c.tending.Store(&tending{total: total}) }

// PreferThroughput gives the connection BBR as it is, since bulk can afford the pauses.
func (c *Conn) PreferThroughput() { _ = c.raw.Control(startBBR) } // fails only if the connection is closed

// startBBR goes by way of CUBIC, because the kernel ignores a request for what a connection has.
// The congestion window is kept. On a kernel without BBR, CUBIC stays.
func startBBR(fd uintptr) {
	_ = unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "cubic")
	_ = unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "bbr")
}

// tend runs before each write, so an idle connection costs nothing.
func (c *Conn) tend() {
	t := c.tending.Load()
	if t == nil {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if time.Since(t.tendedAt) >= tendAfter {
		t.tendedAt = time.Now()
		_ = c.raw.Control(t.look) // fails only if the connection is closed
	}
}

func (t *tending) look(fd uintptr) {
	if time.Since(t.restartedAt) >= restartAfter {
		t.restartedAt = time.Now()
		startBBR(fd)
	}
	if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
		// A packet that has arrived twice was only late. The kernel's counts wrap round.
		sent, lost := info.Data_segs_out, info.Total_retrans-info.Dsack_dups
		t.total.Sent.Add(int64(sent - t.sent))
		t.total.Lost.Add(int64(int32(lost - t.lost)))
		t.sent, t.lost = sent, lost
	}
}
