package gateway

// A gRPC client has all its calls on one connection, and waits if that has no stream or no window left. It opens
// another only after a GOAWAY, which lets the calls that it has go on.

import (
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// An upload that the app is not reading keeps its stream's window full. A connection's has room for heldStreams.
	streamWindowBytes, heldStreams = 512 << 10, 64
	// heldAfter is when an upload counts as one of those.
	heldAfter = time.Second
	// maxCalls leaves a few of a connection's 1,000 streams for refusals.
	maxCalls = 990
)

func http2Settings() *http.HTTP2Config {
	return &http.HTTP2Config{
		WriteByteTimeout: clientStallTimeout, MaxReceiveBufferPerStream: streamWindowBytes,
		MaxReceiveBufferPerConnection: heldStreams * streamWindowBytes,
	}
}

// channel counts one connection's calls, and those whose uploads are held back.
type channel struct{ open, held atomic.Int32 }

// isFull reports whether a call must be refused, so that a response can carry the GOAWAY.
func (c *channel) isFull() bool { return c.open.Load() >= maxCalls || c.held.Load() >= heldStreams-2 }

// relieve takes a response's header, and has the client use another connection once this one is half full.
func (c *channel) relieve(h http.Header) {
	if c.open.Load() >= maxCalls/2 || c.held.Load() >= heldStreams/2 {
		h.Set("Connection", "close")
	}
}

// callUpload is the body of a call that its channel counts.
type callUpload struct {
	io.ReadCloser
	channel *channel

	mu sync.Mutex
	// unread runs from one read to the next, and counts the upload as held if it fires.
	unread            *time.Timer
	isTimed, hasEnded bool
}

// begin counts a call until the end of what it returns.
func (c *channel) begin(body io.ReadCloser) *callUpload {
	c.open.Add(1)
	return &callUpload{ReadCloser: body, channel: c}
}

func (u *callUpload) Read(p []byte) (int, error) {
	u.setTimed(false)
	n, err := u.ReadCloser.Read(p)
	u.setTimed(err == nil)
	return n, err
}

func (u *callUpload) setTimed(isTimed bool) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.isTimed && !u.unread.Stop() {
		u.channel.held.Add(-1)
	}
	u.isTimed = isTimed && !u.hasEnded
	if u.isTimed {
		u.unread = time.AfterFunc(heldAfter, func() { u.channel.held.Add(1) })
	}
}

func (u *callUpload) end() {
	u.mu.Lock()
	u.hasEnded = true
	u.mu.Unlock()
	u.setTimed(false)
	u.channel.open.Add(-1)
}
