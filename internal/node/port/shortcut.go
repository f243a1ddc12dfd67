package port

// The shortcut serves plain HTTP/1.1 requests from inside the read in which net/http's server waits for the next one.
// That spares each of them a goroutine, two wake-ups of a thread and six changes of a deadline. Any other request is
// returned from the read as it came, so a connection may go back and forth. See journal/request-path.md.

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"

	"golang.org/x/net/http/httpguts"

	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/socket"
)

// maxStrayBytes is how much of empty lines net/http's server ignores after a POST, where old clients send one.
const maxStrayBytes = 4

// shortcuts are those of a node's connections.
type shortcuts struct {
	hangUps socket.HangUps
	// open has each *shortcut that has served a request, until its connection is closed.
	open    sync.Map
	serving atomic.Int64
}

// await returns when no shortcut is serving a request, or ctx ends.
func (s *shortcuts) await(ctx context.Context) error {
	for s.serving.Load() > 0 {
		if !notify.Sleep(ctx, stragglerPoll) {
			return ctx.Err()
		}
	}
	return nil
}

// close cuts off the requests that are still being served.
func (s *shortcuts) close() {
	for open := range s.open.Range {
		_ = open.(*shortcut).close() // Nobody is left to hear of a failure.
	}
}

// shortcut serves the plain requests of one connection.
type shortcut struct {
	all     *shortcuts
	conn    *countedConn
	handler http.Handler
	// ctx is that of all its requests. It ends when the client hangs up, and not when a handler returns.
	ctx        context.Context
	remoteAddr string
	// hungUp is set once the client has closed its end, or if that could not be noticed.
	hungUp atomic.Bool
	// strayBytes is how many more carriage returns and line feeds are ignored.
	strayBytes int

	mu sync.Mutex
	// release is set from the first request on, and undoes what watch did.
	release func()
	// closing is set once the server has asked for the connection to be closed.
	serving, closing bool
}

// isPlain reports whether the server would hand a request from [wholeRequest] to its handler, and do nothing else.
func isPlain(r *http.Request) bool {
	hasHost := r.Host != "" && httpguts.ValidHostHeader(r.Host)
	needsServer := r.Header["Expect"] != nil || r.Header["Upgrade"] != nil
	connection := r.Header["Connection"]
	keepsAlive := connection == nil || len(connection) == 1 && strings.EqualFold(connection[0], "keep-alive")
	return strings.HasPrefix(r.RequestURI, "/") && hasHost && keepsAlive && !needsServer
}

// serve answers r, which is all of text, unless it must be left to the server.
// It returns [io.EOF] if the connection can carry no more requests.
func (s *shortcut) serve(r *http.Request, text []byte) (served bool, err error) {
	if !isPlain(r) || !s.begin() {
		return false, nil
	}
	defer s.end() // A panic goes on to the server, which logs it and closes the connection.
	if r.ContentLength > 0 {
		r.Body = io.NopCloser(bytes.NewReader(text[int64(len(text))-r.ContentLength:]))
	}
	if s.strayBytes = 0; r.Method == http.MethodPost {
		s.strayBytes = maxStrayBytes
	}
	r.RemoteAddr = s.remoteAddr
	*r = *r.WithContext(s.ctx)
	w := newResponse(s)
	s.handler.ServeHTTP(w, r)
	if !w.finish() {
		return true, io.EOF
	}
	s.conn.setHeadBytes(0)
	return true, nil
}

// dropStrayBytes removes the empty lines that may follow a POST from the start of text, and returns its new length.
func (s *shortcut) dropStrayBytes(text []byte) int {
	first := text[:min(len(text), s.strayBytes)]
	stray := len(first) - len(bytes.TrimLeft(first, "\r\n"))
	if s.strayBytes -= stray; stray < len(text) {
		s.strayBytes = 0
	}
	return copy(text, text[stray:])
}

// begin reports whether the request that has just been read may be served.
func (s *shortcut) begin() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.release == nil && !s.closing {
		s.watch()
	}
	if s.serving = !s.closing && !s.hungUp.Load(); s.serving {
		s.all.serving.Add(1)
	}
	return s.serving
}

// watch makes ctx end when the client hangs up. The caller holds mu.
func (s *shortcut) watch() {
	ctx, cancel := context.WithCancel(s.ctx)
	stop, err := s.all.hangUps.Watch(s.conn.Conn, func() {
		// A client that has sent further requests still wants its answers. The server will take those.
		if s.hungUp.Store(true); !s.conn.HasUnread() {
			cancel()
		}
	})
	if err != nil {
		s.hungUp.Store(true)
	}
	s.ctx, s.remoteAddr = ctx, s.conn.RemoteAddr().String()
	s.conn.onRelease.Store(&cancel)
	s.all.open.Store(s, nil)
	s.release = func() {
		stop()
		cancel()
		s.all.open.Delete(s)
	}
}

func (s *shortcut) end() {
	defer s.all.serving.Add(-1)
	s.mu.Lock()
	s.serving = false
	closing := s.closing
	s.mu.Unlock()
	if closing {
		_ = s.close() // The next read fails either way.
	}
}

func (s *shortcut) isClosing() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.closing
}

// closeWhenIdle is how the server closes the connection, as it does to all that seem idle when it shuts down.
func (s *shortcut) closeWhenIdle() error {
	s.mu.Lock()
	s.closing = true
	serving := s.serving
	s.mu.Unlock()
	if serving {
		return nil
	}
	return s.close()
}

func (s *shortcut) close() error {
	s.mu.Lock()
	if s.closing = true; s.release != nil {
		s.release()
	}
	s.mu.Unlock()
	return s.conn.Close()
}
