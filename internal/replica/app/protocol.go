package app

// This file finds out whether a new release's `port` speaks HTTP at all. It sends a request whose head never ends.
// A web server waits for the rest, so no handler runs. Other servers greet, complain or hang up at once.

import (
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"strings"
	"time"

	"golang.org/x/net/http2"

	"github.com/driftwell/driftwell/internal/spec"
)

// silenceWait is how long a server must say nothing for it to count as waiting. A deploy takes that much longer.
const silenceWait = 150 * time.Millisecond

var errNotHTTP = errors.New("what listens there does not speak HTTP")

// protocolCheck asks until the port has passed once.
type protocolCheck struct {
	parser parser
	spec   *spec.Spec
	passed bool
	// failedAt is when it first did not pass.
	failedAt time.Time
}

// probe returns nil unless the port has shown that it speaks something else.
func (c *protocolCheck) probe() error {
	if c.passed {
		return nil
	}
	c.passed = c.parser.maySpeakHTTP()
	if c.passed {
		return nil
	}
	if c.failedAt.IsZero() {
		c.failedAt = time.Now()
	}
	return fmt.Errorf("port %d is open, but %w; for another protocol, replace `port` with "+
		"`ports: [{name: %s, port: %[1]d}]`", c.spec.Port, errNotHTTP, spec.UsualPortName(c.spec.Port))
}

// isFinal reports whether a probe's error should end the start. A proxy in front of a server that is still
// starting hangs up too, so it takes some time, and a spec that says how long a start takes gets all of that.
func (c *protocolCheck) isFinal(err error) bool {
	hasUsualTime := c.spec.Limits.StartTimeout == spec.Default().Limits.StartTimeout
	return errors.Is(err, errNotHTTP) && hasUsualTime && time.Since(c.failedAt) >= wrongPortPatience
}

// maySpeakHTTP gives a server the benefit of every doubt.
func (p *parser) maySpeakHTTP() bool {
	const head = "HEAD " + parserPath + " HTTP/1.0\r\n" // Some databases log a Host line as an attack.
	const emptySettings = "\x00\x00\x00\x04\x00\x00\x00\x00\x00"
	// Some small servers read only once, and hang up on a part of a request.
	return p.waitsOrSpeaksHTTP(head, silenceWait) || p.waitsOrSpeaksHTTP(head+"\r\n", parserTimeout) ||
		p.waitsOrSpeaksHTTP(http2.ClientPreface+emptySettings, parserTimeout)
}

func (p *parser) waitsOrSpeaksHTTP(text string, wait time.Duration) bool {
	conn, err := p.open(text)
	if err != nil {
		return true
	}
	defer func() { _ = conn.Close() }()
	if tcp, ok := conn.(*net.TCPConn); ok {
		_ = tcp.SetLinger(0) // A clean end could pass for the end of the head.
	}
	_ = conn.SetReadDeadline(time.Now().Add(wait)) // If it has closed, the read ends at once.
	reply := make([]byte, len("HTTP/"))
	_, err = io.ReadFull(conn, reply)
	isSettings := reply[0] == 0 && http2.FrameType(reply[3]) == http2.FrameSettings
	return errors.Is(err, os.ErrDeadlineExceeded) || strings.EqualFold(string(reply), "HTTP/") || isSettings
}
