package app

import (
	"bufio"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftwell/driftwell/internal/id"
)

const (
	// parserPath is under a prefix that gateways keep for themselves, so no app has a use for it.
	parserPath = "/.driftwell/parser"
	// A server gets parserTimeout for each question. One that was too slow is asked again after parserPause.
	parserTimeout, parserPause = time.Second, time.Minute
)

// Parsers remembers the last release whose server was not strict. It may have died of the question, so it is not asked again.
// The zero value is ready, and safe for concurrent use.
type Parsers struct{ lenient atomic.Pointer[id.Release] }

func (m *Parsers) isLenient(release id.Release) bool {
	if m == nil {
		return false
	}
	last := m.lenient.Load()
	return last != nil && *last == release
}

// parser finds out whether a server takes a request line that names no protocol. It asks only when that first matters.
type parser struct {
	dial    func(context.Context) (net.Conn, error)
	memory  *Parsers // nil if there is none
	release id.Release

	mu            sync.Mutex
	known, strict bool
	askAt         time.Time
}

// needsProtocol reports whether the server has refused such a line as malformed, with or without another word in its place, and taken the same with a protocol.
func (p *parser) needsProtocol() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.known || time.Now().Before(p.askAt) || p.memory.isLenient(p.release) {
		return p.strict
	}
	malformed := func(status int) bool {
		return status == http.StatusBadRequest || status == http.StatusHTTPVersionNotSupported
	}
	status, err := p.ask("")
	if malformed(status) {
		status, err = p.ask(" x") // Some servers want a third word, and take any.
	}
	if malformed(status) {
		status, err = p.ask(" HTTP/1.1")
		p.strict = status != 0 && !malformed(status)
	}
	p.known, p.askAt = err == nil, time.Now().Add(parserPause)
	if p.known && !p.strict && p.memory != nil {
		p.memory.lenient.Store(new(p.release))
	}
	return p.strict
}

// ask returns zero if the server's answer has no status, and an error if it could not be reached or took too long.
func (p *parser) ask(protocol string) (status int, err error) {
	ctx, cancel := context.WithTimeout(context.Background(), parserTimeout)
	defer cancel()
	conn, err := p.dial(ctx)
	if err != nil {
		return 0, err
	}
	defer func() { _ = conn.Close() }()
	deadline, _ := ctx.Deadline()
	if err := conn.SetDeadline(deadline); err != nil {
		return 0, err
	}
	if _, err := io.WriteString(conn, "HEAD "+parserPath+protocol+"\r\nHost: localhost\r\nConnection: close\r\n\r\n"); err != nil {
		return 0, err
	}
	resp, err := http.ReadResponse(bufio.NewReader(&headLimit{source: conn, inHead: true}), &http.Request{Method: http.MethodHead})
	if errors.Is(err, os.ErrDeadlineExceeded) {
		return 0, err
	} else if err != nil {
		return 0, nil
	}
	return resp.StatusCode, resp.Body.Close()
}
