package port

import (
	"bufio"
	"bytes"
	"net/http"
	"sync"
	"time"

	"golang.org/x/net/http/httpguts"
)

// batchInterval is how often a screen's refusals are sent. Sending them together is cheaper, and slows
// a client that retries at once. It must be well below any client's patience.
const batchInterval = 100 * time.Millisecond

// refusalBytes is enough for most refusals.
const refusalBytes = 640

// A Screen refuses the excess of an overload before net/http's server has seen it.
// That saves most of the cost of a refusal, which on a small node decides how much CPU is left for the rest.
//
// It is asked only about HTTP/1.1 requests that arrive whole in one read, and keep their
// connection. The server's handler must be able to refuse the others.
type Screen interface {
	// Refusing reports whether it is worth reading a request twice in order to call Refuse.
	Refusing() bool
	// Refuse appends a whole HTTP/1.1 answer to text if it refuses r, and otherwise returns nil.
	// It must not read the body.
	Refuse(text []byte, r *http.Request) []byte
}

// Read returns the next bytes that are not a request which the screen has refused or the shortcut has served.
// To the server, a connection that has only such requests is idle.
func (c *explainingConn) Read(p []byte) (int, error) {
	if c.bufferSize == 0 {
		c.bufferSize = len(p)
	}
	// The server may hold the start of a pipelined request in its buffer, or have parsed it already.
	holdsNothing := len(p) == c.bufferSize && c.deadlines.Load() <= 1
	betweenRequests := !c.begun.Swap(true) && !c.handled.Load() && holdsNothing
	n, err := c.Conn.Read(p)
	for taken := betweenRequests; taken && err == nil; {
		n, taken, err = c.takeRequest(p, n)
	}
	return n, err
}

// takeRequest deals with the n bytes in p and reads the next, or else leaves them. It returns how many p then has.
func (c *explainingConn) takeRequest(p []byte, n int) (_ int, taken bool, err error) {
	mayServe, mayRefuse := c.wasIdle, c.screen != nil && c.screen.Refusing()
	if !mayServe && !mayRefuse {
		return n, false, nil
	}
	if mayServe {
		if n = c.shortcut.dropStrayBytes(p[:n]); n == 0 {
			return c.readNext(p)
		}
	}
	r := wholeRequest(p[:n])
	if r == nil {
		return n, false, nil
	}
	if mayRefuse {
		r.RemoteAddr = c.RemoteAddr().String()
		if text := c.screen.Refuse(make([]byte, 0, refusalBytes), r); text != nil {
			sent := c.refusals.add(c.Conn.(sender), text)
			// Reading first spares the goroutine a wake-up, since most clients send nothing until they have the refusal.
			defer func() { <-sent }()
			return c.readNext(p)
		}
	}
	if mayServe {
		if taken, err = c.shortcut.serve(r, p[:n]); err != nil {
			return 0, true, err
		} else if taken {
			return c.readNext(p)
		}
	}
	return n, false, nil
}

// readNext ends takeRequest for a request that the server has not seen.
func (c *explainingConn) readNext(p []byte) (n int, taken bool, err error) {
	// A connection may stay a little longer than the timeout, so that few requests need to move the deadline.
	if slack := c.idleTimeout / 16; slack > 0 && time.Since(c.idleSince) > slack {
		c.idleSince = time.Now()
		_ = c.Conn.SetReadDeadline(c.idleSince.Add(c.idleTimeout + slack)) // fails only if the read will
	}
	n, err = c.Conn.Read(p)
	return n, true, err
}

// sender is a connection that can be written to without waiting.
type sender interface {
	WriteNow(text []byte) bool
	Close() error
}

// refusals are those that a port will send with its next batch. A connection has one at most.
type refusals struct {
	mu    sync.Mutex
	batch []pendingRefusal
	sent  chan struct{}
}

type pendingRefusal struct {
	to   sender
	text []byte
}

// add returns a channel that is closed once text has been sent.
func (r *refusals) add(to sender, text []byte) (sent <-chan struct{}) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.batch == nil {
		r.sent = make(chan struct{})
		time.AfterFunc(batchInterval, r.send)
	}
	r.batch = append(r.batch, pendingRefusal{to, text})
	return r.sent
}

func (r *refusals) send() {
	r.mu.Lock()
	batch, sent := r.batch, r.sent
	r.batch = nil
	r.mu.Unlock()
	for _, refusal := range batch {
		if !refusal.to.WriteNow(refusal.text) {
			_ = refusal.to.Close() // Its client has gone, or takes no answers.
		}
	}
	close(sent)
}

var requestReaders = sync.Pool{New: func() any { return bufio.NewReader(nil) }}

// wholeRequest returns the head of the request in text, if text is exactly one that the server need not see.
func wholeRequest(text []byte) *http.Request {
	source, buffered := bytes.NewReader(text), requestReaders.Get().(*bufio.Reader)
	defer requestReaders.Put(buffered)
	buffered.Reset(source)
	r, err := http.ReadRequest(buffered)
	if err != nil || r.Proto != "HTTP/1.1" || r.Close || r.Method == http.MethodHead || r.Method == http.MethodConnect ||
		r.ContentLength != int64(buffered.Buffered()+source.Len()) {
		return nil
	}
	for name := range r.Header {
		// The server rejects these, since a proxy may have taken "Content-Length : 5" to announce a body.
		if !httpguts.ValidHeaderFieldName(name) {
			return nil
		}
	}
	r.Body = http.NoBody
	return r
}
