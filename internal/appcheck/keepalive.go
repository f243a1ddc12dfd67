package appcheck

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/driftwell/driftwell/internal/replica/app"
)

const (
	// keptConnections is how many the server must hold open at once. Most that give each a worker have fewer.
	keptConnections = 64
	answerPatience  = 5 * time.Second
	// strayPatience is how long a connection is watched for bytes that belong to no answer.
	strayPatience = 300 * time.Millisecond
	// smuggled is a body that a server answers if it leaves the body unread.
	smuggled = "GET /driftwell-check-missing HTTP/1.1\r\nHost: localhost\r\n\r\n"
)

var (
	errStrayBytes = errors.New("sent more than its response, as a server does that takes an unread body for the " +
		"next request. Clients would get each other's responses")
	errStalled = errors.New("did not finish its response while other connections were open. It must frame each " +
		"response, and serve many connections at once")
	errClosed = errors.New("closed the connection. That mixes up no responses, but `keep_alive` may gain nothing")
)

// keptConnection carries one request after another, with none of the precautions of [app.App.Do].
type keptConnection struct {
	net.Conn
	answers *bufio.Reader
	sample  Sample
}

// tryKeepAlive tries every HTTP port with its own samples, since the key binds them all.
func (t *trial) tryKeepAlive(ctx context.Context, a *app.App) {
	ports := []int{t.cfg.Spec.Port}
	for _, rule := range t.cfg.Spec.Forward {
		ports = append(ports, rule.Port)
	}
	slices.Sort(ports)
	var found Finding
	for _, port := range slices.Compact(ports) {
		found.record(t.tryKeepAliveAt(ctx, a, port))
	}
	t.KeepAlive = found.Outcome == Passed
	if t.cfg.Spec.KeepAlive {
		t.find(KeepsAlive, found.Outcome, found.Detail)
	}
}

func (t *trial) tryKeepAliveAt(ctx context.Context, a *app.App, port int) (Outcome, string) {
	// Only a handler that expects no body can show what the server does with one that is left unread.
	samples := slices.DeleteFunc(slices.Concat(t.reads, t.writes), func(s Sample) bool {
		req := t.client.build(s, 1)
		return s.Body+s.Form != "" || t.cfg.Spec.PortFor(req.Host, req.URI) != port
	})
	if len(samples) == 0 {
		return Untested, fmt.Sprintf("No sample without a body goes to port %d. List a read that does.", port)
	}
	found := Finding{Outcome: Passed, Detail: fmt.Sprintf(
		"Each port skipped bodies that it did not need, and kept %d connections open.", keptConnections)}
	judge := func(s Sample, err error) (isOpen bool) {
		outcome := Failed
		if errors.Is(err, errClosed) {
			outcome = Warned
		}
		if err != nil {
			found.record(outcome, fmt.Sprintf("Given %s with a body, the server on port %d %v.", s.Request, port, err))
		}
		return err == nil
	}
	var open []keptConnection
	for i := 0; i < max(keptConnections, len(samples)) && found.Outcome != Failed; i++ {
		conn, err := a.Dial(ctx, port)
		if err != nil {
			return Failed, fmt.Sprintf("Port %d did not take connection %d (%v).", port, i+1, err)
		}
		defer func() { _ = conn.Close() }()
		c := keptConnection{conn, bufio.NewReader(conn), samples[0]}
		if i < len(samples) {
			c.sample = samples[i]
		}
		if judge(c.sample, t.sendWithBody(c)) {
			open = append(open, c)
		}
	}
	watchUntil := time.Now().Add(strayPatience)
	for i, c := range open {
		if judge(c.sample, c.watch(watchUntil)) && i < len(samples) && found.Outcome != Failed {
			judge(c.sample, t.sendWithBody(c))
		}
	}
	return found.Outcome, found.Detail
}

// watch returns nil if the connection stays open and silent.
func (c keptConnection) watch(until time.Time) error {
	_ = c.SetDeadline(time.Now().Add(max(time.Until(until), time.Millisecond))) // or else the read fails
	switch _, err := c.answers.ReadByte(); {
	case err == nil:
		return errStrayBytes
	case errors.Is(err, os.ErrDeadlineExceeded):
		return nil
	}
	return errClosed
}

func (t *trial) sendWithBody(c keptConnection) error {
	built := t.client.build(c.sample, 1)
	// The body is longer than what a server reads together with the head.
	body := strings.NewReader(strings.Repeat(smuggled, 500))
	req, err := http.NewRequest(built.Method, "http://"+built.Host+built.URI, body)
	if err != nil {
		return fmt.Errorf("could not be asked: %w", err)
	}
	req.Header = built.Header
	switch err := c.exchange(req); {
	case err == nil:
		return nil
	case errors.Is(err, os.ErrDeadlineExceeded):
		return errStalled
	}
	return errClosed
}

func (c keptConnection) exchange(req *http.Request) error {
	if err := errors.Join(c.SetDeadline(time.Now().Add(answerPatience)), req.Write(c)); err != nil {
		return err
	}
	response, err := http.ReadResponse(c.answers, req)
	for err == nil && response.StatusCode < http.StatusOK { // such as early hints
		response, err = http.ReadResponse(c.answers, req)
	}
	if err != nil {
		return err
	}
	if _, err = io.Copy(io.Discard, response.Body); err == nil && response.Close {
		err = errClosed
	}
	return errors.Join(err, response.Body.Close())
}
