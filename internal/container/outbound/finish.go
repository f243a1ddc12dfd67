package outbound

// An app may send something as it stops, and exit at once. A kernel would go on delivering that, and so does the relay.

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/socket"
)

// finishTimeout allows for a commit, and for a few round trips to the other end. A move waits meanwhile.
const finishTimeout, finishPoll = 3 * time.Second, time.Millisecond

// call is the app's end of one connection.
type call struct {
	*socket.Conn
	totalBytes *atomic.Int64
	// awaitsReply is set if the app has sent bytes since it was last sent any.
	awaitsReply, isReadToEnd atomic.Bool
	// isAtGate is set while bytes for the outside, or their end, may still be waiting for a commit.
	isAtGate atomic.Bool
}

func newCall(conn *socket.Conn, totalBytes *atomic.Int64) *call {
	return &call{Conn: conn, totalBytes: totalBytes}
}

func (c *call) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.totalBytes.Add(int64(n))
	if n > 0 {
		c.awaitsReply.Store(true)
	}
	c.isReadToEnd.Store(err != nil)
	return n, err
}

func (c *call) Write(p []byte) (int, error) {
	c.totalBytes.Add(int64(len(p)))
	if !c.isReadToEnd.Load() {
		c.awaitsReply.Store(false)
	}
	return c.Conn.Write(p)
}

// Finish follows the death of the container. It waits a short while for the end of each connection whose last bytes
// were the app's, since only that shows that they have arrived.
func (r *Relay) Finish(ctx context.Context) {
	if !notify.Closed(r.released) || r.streams.SetDeadline(time.Now()) != nil {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, finishTimeout)
	defer cancel()
	for notify.Await(ctx, r.drained); r.mayHaveUnsent() && notify.Sleep(ctx, finishPoll); {
	}
}

func (r *Relay) mayHaveUnsent() bool {
	for key := range r.open.Range {
		if c := key.(*call); !c.isReadToEnd.Load() || c.awaitsReply.Load() || c.isAtGate.Load() {
			return true
		}
	}
	return false
}

// hasWaiting reports whether a connection waits to be accepted.
func (r *Relay) hasWaiting() bool {
	var ready int
	if raw, err := r.streams.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { // It fails only once the listener is closed.
			for err = unix.EINTR; errors.Is(err, unix.EINTR); {
				ready, err = unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}, 0)
			}
		})
	}
	return ready > 0
}
