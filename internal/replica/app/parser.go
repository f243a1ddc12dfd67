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

// Parsers remembers the last release whose server was not strict. It may have died of the question, so it is not asked
// again. The zero value is ready, and safe for concurrent use.
type Parsers struct {
	lenient atomic.Pointer[id.Release]
	// These two are for [parser.stallsAtClose].
	readsOn, hungUp atomic.Pointer[id.Release]
}

func isRelease(remembered *atomic.Pointer[id.Release], release id.Release) bool {
	last := remembered.Load()
	return last != nil && *last == release
}

// parser finds out how a server reads requests. It asks each question only when that first matters.
type parser struct {
	dial    func(context.Context) (net.Conn, error)
	memory  *Parsers // nil if there is none
	release id.Release
	stall   stallQuestion

	mu            sync.Mutex
	known, strict bool
	askAt         time.Time
}

// needsProtocol reports whether the server has refused such a line as malformed, with or without another word in its place, and taken the same with a protocol.
func (p *parser) needsProtocol() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.known || time.Now().Before(p.askAt) || p.memory != nil && isRelease(&p.memory.lenient, p.release) {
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

func (p *parser) ask(protocol string) (status int, err error) {
	return p.send("HEAD " + parserPath + protocol + "\r\nHost: localhost\r\nConnection: close\r\n\r\n")
}

// send returns zero if the server's answer has no status, and an error if it could not be reached or took too long.
func (p *parser) send(request string) (status int, err error) {
	conn, err := p.open(request)
	if err != nil {
		return 0, err
	}
	defer func() { _ = conn.Close() }()
	return statusOf(conn)
}

func (p *parser) open(request string) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(context.Background(), parserTimeout)
	defer cancel()
	conn, err := p.dial(ctx)
	if err != nil {
		return nil, err
	}
	deadline, _ := ctx.Deadline()
	if err = conn.SetDeadline(deadline); err == nil {
		_, err = io.WriteString(conn, request)
	}
	if errors.Is(err, os.ErrDeadlineExceeded) {
		_ = conn.Close()
		return nil, err
	}
	_ = conn.SetDeadline(time.Time{}) // After any other failure the server has hung up, which reading shows.
	return conn, nil
}

func statusOf(conn net.Conn) (status int, err error) {
	_ = conn.SetReadDeadline(time.Now().Add(parserTimeout)) // If it has closed, the read ends at once.
	resp, err := http.ReadResponse(bufio.NewReader(&headLimit{source: conn, inHead: true}), &http.Request{Method: http.MethodHead})
	if errors.Is(err, os.ErrDeadlineExceeded) {
		return 0, err
	} else if err != nil {
		return 0, nil
	}
	return resp.StatusCode, resp.Body.Close()
}
