package app

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"strings"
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
	// stallBodyBytes is more than a server takes in with a request's head.
	stallBodyBytes = 20 << 10
)

// Parsers remembers the last release whose server was not strict, and the last whose did not stall or has hung up on that question. It may have died of the question, so it is not asked again.
// It also remembers the last whose did stall, and so is known to survive the question. The zero value is ready, and safe for concurrent use.
type Parsers struct{ lenient, unstalled, hungUp, stalled atomic.Pointer[id.Release] }

func isRelease(remembered *atomic.Pointer[id.Release], release id.Release) bool {
	last := remembered.Load()
	return last != nil && *last == release
}

// parser finds out how a server reads requests. It asks each question only when that first matters.
type parser struct {
	dial    func(context.Context) (net.Conn, error)
	memory  *Parsers // nil if there is none
	release id.Release

	mu            sync.Mutex
	known, strict bool
	askAt         time.Time
	// The same, for stallsOnClose.
	stallKnown, stalls bool
	askStallAt         time.Time
}

// stallsOnClose reports whether the server stops reading at "Connection: close", as Webdis does, and otherwise answers only once it has the whole body.
// Such a server would never answer a long request that said so, and has no need to be told.
func (p *parser) stallsOnClose() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.stallKnown || time.Now().Before(p.askStallAt) || p.memory != nil && isRelease(&p.memory.unstalled, p.release) {
		return p.stalls
	}
	var err error
	p.stalls, err = p.askOfStall()
	if p.stalls && p.memory != nil {
		p.memory.stalled.Store(new(p.release))
	}
	// It may have died of something else, so it gets a second chance. One that has ever stalled is never given up.
	if errors.Is(err, errHungUp) && p.memory != nil && !isRelease(&p.memory.stalled, p.release) {
		if isRelease(&p.memory.hungUp, p.release) {
			err = nil
		}
		p.memory.hungUp.Store(new(p.release))
	}
	p.stallKnown, p.askStallAt = err == nil, time.Now().Add(parserPause)
	if p.stallKnown && !p.stalls && p.memory != nil {
		p.memory.unstalled.Store(new(p.release))
	}
	return p.stalls
}

// askOfStall goes by order and not by time: a server that is only busy answers earlier questions before later ones.
func (p *parser) askOfStall() (stalls bool, err error) {
	request := func(fields string) string {
		return fmt.Sprintf("HEAD %s HTTP/1.1\r\nHost: localhost\r\n%sContent-Length: %d\r\n\r\n", parserPath, fields, stallBodyBytes) + strings.Repeat("x", stallBodyBytes)
	}
	closing, err := p.open(request("Connection: close\r\n"))
	if err != nil {
		return false, err
	}
	defer func() { _ = closing.Close() }()
	if silent, err := isSilent(closing); !silent {
		return false, err
	}
	whole := request("")
	short, err := p.open(whole[:len(whole)-1])
	if err != nil {
		return false, err
	}
	defer func() { _ = short.Close() }()
	if status, err := p.send(whole); status == 0 {
		return false, cmp.Or(err, errHungUp)
	}
	if silent, err := isSilent(short); !silent {
		return false, err
	}
	_, _ = io.WriteString(short, "x") // If that fails, there is no status.
	if status, err := statusOf(short); status == 0 {
		return false, cmp.Or(err, errHungUp)
	}
	return isSilent(closing)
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

var errHungUp = errors.New("the server closed the connection without an answer")

func isSilent(conn net.Conn) (bool, error) {
	status, err := statusOf(conn)
	if status == 0 && err == nil {
		return false, errHungUp
	}
	return status == 0, nil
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
