package appcheck

import (
	"bufio"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"os"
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
	smuggled = "GET /" + missingName + " HTTP/1.1\r\nHost: localhost\r\n\r\n"
)

// keptConnection carries one request after another, with none of the precautions of [app.App.Do].
type keptConnection struct {
	net.Conn
	answers *bufio.Reader
}

// suitsKeepAlive reports whether the app's server skips a body that its handler has no use for, frames the answers
// to the sample reads, and serves many connections at once.
func (t *trial) suitsKeepAlive(ctx context.Context, a *app.App) bool {
	var all []keptConnection
	for i := 0; i < keptConnections && len(t.reads) > 0; i++ {
		conn, err := a.Dial(ctx, t.cfg.Spec.Port)
		if err != nil {
			return false
		}
		defer func() { _ = conn.Close() }()
		c := keptConnection{conn, bufio.NewReader(conn)}
		if all = append(all, c); !t.staysOpenAfter(c, t.reads[i%len(t.reads)]) {
			return false
		}
	}
	watchUntil := time.Now().Add(strayPatience)
	for _, c := range all {
		_ = c.SetDeadline(time.Now().Add(max(time.Until(watchUntil), time.Millisecond))) // or else the read fails
		if _, err := c.answers.ReadByte(); !errors.Is(err, os.ErrDeadlineExceeded) {
			return false
		}
	}
	return len(all) > 0 && t.staysOpenAfter(all[0], t.reads[0])
}

func (t *trial) staysOpenAfter(c keptConnection, read Sample) bool {
	built := t.client.build(read, 1)
	// The body is longer than what a server reads together with the head.
	body := strings.NewReader(strings.Repeat(smuggled, 500))
	req, err := http.NewRequest(built.Method, "http://"+built.Host+built.URI, body)
	if err != nil {
		return false
	}
	if req.Header = built.Header; c.SetDeadline(time.Now().Add(answerPatience)) != nil || req.Write(c) != nil {
		return false
	}
	response, err := http.ReadResponse(c.answers, req)
	if err != nil || response.Close {
		return false
	}
	_, err = io.Copy(io.Discard, response.Body)
	return errors.Join(err, response.Body.Close()) == nil
}
