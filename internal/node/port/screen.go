package port

import (
	"net/http"
	"sync"
	"time"
)

// batchInterval is how often a screen's refusals are sent. Sending them together is cheaper, and slows
// a client that retries at once. It must be well below any client's patience.
const batchInterval = 100 * time.Millisecond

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

func (p *plainPort) isRefusing() bool { return p.screen != nil && p.screen.Refusing() }

// refuse returns nil unless the screen refuses r. The channel is closed once the refusal has been sent.
func (c *plainConn) refuse(r *http.Request) (sent <-chan struct{}) {
	if !c.port.isRefusing() {
		return nil
	}
	c.refusal = c.port.screen.Refuse(c.refusal[:0], r)
	if c.refusal == nil {
		return nil
	}
	return c.port.refusals.add(unwrap(c), c.refusal)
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
