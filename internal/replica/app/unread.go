package app

// A tenant's containers are stopped if their sockets hold too much, and any client can fill those that the app
// does not read. A hang-up frees nothing, since the kernel keeps what has arrived until the app closes its own end.
// So the kernel's count decides when to be careful, and from then on each client may add only a little.

import (
	"errors"
	"sync"
	"time"

	"github.com/driftwell/driftwell/internal/container"
)

// ErrUnread means that a client's bytes were not sent, since the app may have left too many of them unread.
var ErrUnread = errors.New("the app's sockets are filling up, and this client has sent too much that may be unread")

const (
	// maxUnreadBytes is what one client may add while the sockets are crowded.
	maxUnreadBytes = 16 * container.BufferBytes
	// The kernel is asked again after so many bytes, or so much time.
	lookAfterBytes, lookAfter = 1 << 20, 100 * time.Millisecond
	// maxSenders bounds the clients that are remembered. Past it, all are forgotten.
	maxSenders = 1 << 16
)

// unread counts what each client has sent the app since its sockets became crowded, and the app may not have read.
// The zero value refuses nothing.
type unread struct {
	crowded func() bool

	mu         sync.Mutex
	lookedAt   time.Time
	sinceBytes int64
	// senders is nil unless the sockets were crowded at the last look.
	senders map[string]*sender
}

type sender struct{ bytes int64 }

// deposit is one connection's part of its sender's bytes.
type deposit struct {
	sender *sender
	bytes  int64
}

// add reports whether a client may send n more bytes on the connection that d belongs to.
func (u *unread) add(client string, d *deposit, n int64) bool {
	if n = min(n, container.BufferBytes); n == 0 || u.crowded == nil {
		return true
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	u.look()
	if u.senders != nil {
		s := u.senders[client]
		if s == nil {
			s = &sender{}
			u.senders[client] = s
		}
		if d.sender != s {
			*d = deposit{sender: s}
		}
		more := min(n, container.BufferBytes-d.bytes)
		if s.bytes+more > maxUnreadBytes {
			return false
		}
		s.bytes, d.bytes = s.bytes+more, d.bytes+more
	}
	u.sinceBytes += n
	return true
}

func (u *unread) look() {
	if u.sinceBytes < lookAfterBytes && time.Since(u.lookedAt) < lookAfter {
		return
	}
	u.lookedAt, u.sinceBytes = time.Now(), 0
	if !u.crowded() {
		u.senders = nil
	} else if u.senders == nil || len(u.senders) > maxSenders {
		u.senders = map[string]*sender{}
	}
}

// refund takes back the body of a request that the app has answered in full.
func (u *unread) refund(d deposit) {
	if d.sender != nil {
		u.mu.Lock()
		defer u.mu.Unlock()
		d.sender.bytes -= d.bytes
	}
}
