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
	// A connection has a backlog if its writes have waited for backlogWait between two looks.
	backlogWait = 50 * time.Millisecond
	// narrowFor is how long after its last backlog a connection that has overrun its link goes without restarts.
	narrowFor = time.Minute
)

// tending is the state of a connection that belongs to a [Path].
type tending struct {
	path     *Path
	isSteady bool
	// waited is for how long writes have waited for room since the last look.
	waited atomic.Int64

	mu                               sync.Mutex
	tendedAt, restartedAt, overranAt time.Time
	// sent and lost are the kernel's counts at the last look.
	sent, lost uint32
}

// PreferSteadyDelay keeps the connection's delay low, whether or not its link loses packets, and counts them in path.
//
// CUBIC takes every loss for congestion, and at 1% it all but stops a long link. BBR does not. But once it has run
// for 10 s it pauses for a round trip and 200 ms, to measure the link, which a commit cannot afford. So the
// connection uses BBR, and its writes restart that before the pause is due. See journal/packet-loss.md.
//
// A restart forgets the link's rate, and then sends a backlog at several times that. So a connection whose backlog
// has lost packets is paced as bulk is, and bears the pauses. See journal/full-links.md.
func (c *Conn) PreferSteadyDelay(path *Path) {
	path.add(c)
	c.tending.Store(&tending{path: path, isSteady: true})
}

// PreferThroughput gives the connection BBR as it is, since bulk can afford the pauses. Its packets are not counted.
func (c *Conn) PreferThroughput(path *Path) {
	path.add(c)
	c.tending.Store(&tending{path: path})
	_ = c.raw.Control(startBBR) // fails only if the connection is closed
}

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

// noteWait is told whether a write must wait for room, each time that it has tried.
func (c *Conn) noteWait(waits bool) {
	if since := c.writes.waitsSince; !since.IsZero() {
		c.writes.waitsSince = time.Time{}
		if t := c.tending.Load(); t != nil {
			t.waited.Add(int64(time.Since(since)))
		}
	}
	if waits {
		c.writes.waitsSince = time.Now()
	}
}

func (t *tending) look(fd uintptr) {
	hasBacklog := time.Duration(t.waited.Swap(0)) >= backlogWait
	if hasBacklog {
		t.path.backlogAt.Store(new(time.Now()))
	}
	if !t.isSteady {
		return
	}
	hasLost, isNarrow := t.countPackets(fd), time.Since(t.overranAt) < narrowFor
	if hasBacklog && (hasLost || isNarrow) {
		t.overranAt = time.Now()
	} else if !isNarrow && !hasBacklog && time.Since(t.restartedAt) >= restartAfter {
		t.restartedAt = time.Now()
		startBBR(fd)
	}
}

func (t *tending) countPackets(fd uintptr) (hasLost bool) {
	info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return false
	}
	// A packet that has arrived twice was only late. The kernel's counts wrap round.
	sent, lost := info.Data_segs_out, info.Total_retrans-info.Dsack_dups
	newlyLost := int64(int32(lost - t.lost))
	t.path.Sent.Add(int64(sent - t.sent))
	t.path.Lost.Add(newlyLost)
	t.sent, t.lost = sent, lost
	return newlyLost > 0
}
