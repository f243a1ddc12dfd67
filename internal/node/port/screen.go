package port

import (
	"bufio"
	"bytes"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"time"
)

// A Screen refuses the excess of an overload before net/http's server has seen it.
// That saves much of the cost of a refusal, which on a small node decides how much CPU is left for the rest.
//
// It is asked only about HTTP/1.1 requests that arrive whole in one read, and keep their
// connection. The server's handler must be able to refuse the others.
type Screen interface {
	// Refusing reports whether it is worth reading a request twice in order to call Refuse.
	Refusing() bool
	// Refuse either answers r and reports true, or writes nothing. It must not read the body.
	Refuse(w http.ResponseWriter, r *http.Request) bool
}

// Read returns the next bytes that are not a request which the screen has refused.
// To the server, a connection whose requests are all refused is idle.
func (c *explainingConn) Read(p []byte) (int, error) {
	if c.bufferSize == 0 {
		c.bufferSize = len(p)
	}
	// The server offers less than its whole buffer if it holds the start of a pipelined request.
	betweenRequests := !c.begun.Swap(true) && !c.handled.Load() && len(p) == c.bufferSize
	for {
		n, err := c.Conn.Read(p)
		if err != nil || !betweenRequests || c.screen == nil || !c.screen.Refusing() {
			return n, err
		}
		r, answer := wholeRequest(p[:n]), earlyAnswer{header: http.Header{}}
		if r == nil || !c.screen.Refuse(&answer, r) {
			return n, nil
		}
		if _, err := c.Conn.Write(answer.appendTo(p[:0])); err != nil {
			return 0, err
		}
		if c.idleTimeout > 0 {
			_ = c.SetReadDeadline(time.Now().Add(c.idleTimeout)) // fails only if the next read will
		}
	}
}

var requestReaders = sync.Pool{New: func() any { return bufio.NewReader(nil) }}

// wholeRequest returns the head of the request in text, if text is exactly one that a [Screen] may refuse.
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
		if strings.Contains(name, " ") {
			return nil
		}
	}
	r.Body = http.NoBody
	return r
}

// earlyAnswer is the [http.ResponseWriter] of a [Screen].
type earlyAnswer struct {
	header http.Header
	status int
	body   bytes.Buffer
}

func (a *earlyAnswer) Header() http.Header         { return a.header }
func (a *earlyAnswer) WriteHeader(status int)      { a.status = status }
func (a *earlyAnswer) Write(p []byte) (int, error) { return a.body.Write(p) }

func (a *earlyAnswer) appendTo(text []byte) []byte {
	out := bytes.NewBuffer(fmt.Appendf(text, "HTTP/1.1 %d %s\r\nContent-Length: %d\r\n", a.status, http.StatusText(a.status), a.body.Len()))
	_ = a.header.Write(out) // a buffer does not fail
	return append(append(out.Bytes(), "\r\n"...), a.body.Bytes()...)
}
