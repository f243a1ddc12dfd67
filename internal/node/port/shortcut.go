package port

// Most requests are plain HTTP/1.1, and arrive whole in one read. Those are given to the server's handler from inside
// that read, and net/http's server never sees them. Package httphead reads them. What is saved is the goroutine
// with which the server watches each request's connection, five changes of deadlines, and a copy of each header.
//
// A request that is not plain goes to the server. The next may skip it again, but only if the server is waiting for a
// request and holds no byte of one. So the two never have to agree on where a request ends.

import (
	"cmp"
	"context"
	"errors"
	"io"
	"log"
	"net/http"
	"runtime/debug"
	"strings"
	"time"

	"github.com/driftwell/driftwell/internal/httphead"
	"github.com/driftwell/driftwell/internal/notify"
)

// Read returns the next bytes that are not a request which has been refused or served here.
// To the server, a connection that has only such requests is idle.
func (c *plainConn) Read(p []byte) (int, error) {
	if c.bufferSize == 0 {
		c.bufferSize, c.address = len(p), c.RemoteAddr().String()
		// A server that shuts down would wait five seconds for the first request that it is to see.
		defer context.AfterFunc(c.port.open, c.closeIfUsed)()
	}
	// The server may hold the start of a pipelined request in its buffer, or have parsed that start already.
	holdsNothing := len(p) == c.bufferSize && c.deadlines.Load() <= 1
	betweenRequests := !c.begun.Swap(true) && !c.handled.Load() && holdsNothing
	n, err := c.Conn.Read(p)
	for err == nil && betweenRequests {
		r := httphead.Request(p[:n])
		if r == nil || r.Method == http.MethodHead {
			break
		}
		r.RemoteAddr, r.TLS = c.address, c.tlsState
		if sent := c.refuse(r); sent != nil {
			// Reading first spares the goroutine a wake-up, since most clients send nothing until they have the refusal.
			n, err = c.readAfter(r, p)
			<-sent
		} else if !c.maySkipServer(r) || !c.port.servers.begin() {
			break
		} else if c.serve(r) {
			n, err = c.readAfter(r, p)
		} else {
			return 0, io.EOF // at which the server closes the connection
		}
	}
	tallyOf(c).framing.scan(p[:n])
	if c.used.Swap(false) {
		c.idleSince = time.Time{}
		c.setReadTimeout(c.port.server.ReadHeaderTimeout)
	}
	return n, err
}

func (c *plainConn) closeIfUsed() {
	if c.used.Load() {
		_ = c.Close()
	}
}

// readAfter waits for what follows r. Like the server, it drops the empty lines that some clients send after a POST.
func (c *plainConn) readAfter(r *http.Request, p []byte) (n int, err error) {
	c.used.Store(true)
	// A connection may stay a little longer than the timeout, so that few requests need to move the deadline.
	if timeout := c.port.server.IdleTimeout; time.Since(c.idleSince) > timeout/16 {
		c.idleSince = time.Now()
		c.setReadTimeout(timeout + timeout/16)
	}
	droppable := 0
	if r.Method == http.MethodPost {
		droppable = len("\r\n\r\n")
	}
	for n == 0 && err == nil {
		n, err = c.Conn.Read(p)
		for ; droppable > 0 && n > 0 && strings.IndexByte("\r\n", p[0]) >= 0; droppable-- {
			n = copy(p, p[1:n])
		}
	}
	return n, err
}

func (c *plainConn) setReadTimeout(timeout time.Duration) {
	var deadline time.Time
	if timeout > 0 {
		deadline = time.Now().Add(timeout)
	}
	_ = c.Conn.SetReadDeadline(deadline) // fails only if the next read will
}

// maySkipServer reports whether the server would do no more with a whole request than hand it to its handler.
func (c *plainConn) maySkipServer(r *http.Request) bool {
	return r.Header["Expect"] == nil && r.Header["Upgrade"] == nil && c.open.Err() == nil
}

// serve runs the handler after [Servers.begin], and reports whether the connection may carry another request.
func (c *plainConn) serve(r *http.Request) (reusable bool) {
	defer c.port.servers.end()
	defer func() { c.port.logPanic(recover()) }()
	ctx := notify.WithLazyCancel(c.open)
	defer ctx.Cancel(nil)
	w := newResponse(c)
	c.port.handler.ServeHTTP(w, r.WithContext(ctx))
	reusable = w.finish()
	unwrap(c).setHeadBytes(0)
	return reusable
}

func (p *plainPort) logPanic(v any) {
	if err, _ := v.(error); v == nil || errors.Is(err, http.ErrAbortHandler) {
		return
	}
	cmp.Or(p.server.ErrorLog, log.Default()).Printf("http: panic serving a request: %v\n%s", v, debug.Stack())
}
