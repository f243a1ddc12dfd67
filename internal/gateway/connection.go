package gateway

import (
	"context"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/driftwell/driftwell/internal/socket"
)

// paceInterval is how often a write that waits for its client looks whether the link is moving.
const paceInterval = 2 * time.Second

// connection is what the requests of one client's connection share.
type connection struct {
	opened time.Time
	// link is nil if the connection has no socket.
	link  link
	calls channel
}

// link is the sending side of a socket.
type link interface {
	Delivered() uint64
	Undelivered() int
}

type connectionKey struct{}

func noteOpened(ctx context.Context, conn net.Conn) context.Context {
	c := &connection{opened: time.Now()}
	if tcp := socket.Under(conn); tcp != nil {
		c.link = tcp
	}
	return context.WithValue(ctx, connectionKey{}, c)
}

func connectionOf(r *http.Request) *connection {
	if c, ok := r.Context().Value(connectionKey{}).(*connection); ok {
		return c
	}
	return new(connection)
}

// A pace gives up a write once its client has taken nothing for clientStallTimeout. A write can wait far longer than
// that on a slow link, for the kernel's buffer to drain or behind other HTTP/2 streams, so the socket is asked.
type pace struct {
	link        link
	setDeadline func(time.Time) error

	mu        sync.Mutex
	timer     *time.Timer
	isWriting bool
	// delivered is the link's count at the last look during this write, or zero.
	delivered uint64
}

// begin comes before a write, and end after it. The deadline stays as it is then.
func (p *pace) begin() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.putOff()
	p.isWriting, p.delivered = true, 0
	if p.timer != nil {
		p.timer.Reset(paceInterval)
	} else if p.link != nil {
		p.timer = time.AfterFunc(paceInterval, p.look)
	}
}

func (p *pace) end() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.isWriting = false
	if p.timer != nil {
		p.timer.Stop()
	}
}

func (p *pace) putOff() {
	_ = p.setDeadline(time.Now().Add(clientStallTimeout)) // A writer that has no deadlines cannot stall either.
}

func (p *pace) look() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.isWriting {
		return
	}
	// If the link has nothing left to deliver, the client is holding back this one stream.
	delivered := p.link.Delivered()
	if p.delivered != 0 && delivered > p.delivered && p.link.Undelivered() > 0 {
		p.putOff()
	}
	p.delivered = delivered
	p.timer.Reset(paceInterval)
}
