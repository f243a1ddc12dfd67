package load

import (
	"bufio"
	"context"
	"encoding/binary"
	"io"
	"net/http"
	"time"

	"github.com/driftwell/driftwell/test/promises/record"
	"github.com/driftwell/driftwell/test/promises/socket"
)

// streamLife is how long a client keeps one stream.
const streamLife = 6 * time.Second

// open returns the body of a stream, or nil, and the attempt that asked for it.
func (c *Client) open(ctx context.Context, path string, status int, header map[string]string) (io.ReadCloser, *record.Attempt) {
	a := c.Begin(record.Open)
	defer c.crowd.recorder.Add(a)
	req := c.Request(a, "GET", path, nil).WithContext(ctx)
	for name, value := range header {
		req.Header.Set(name, value)
	}
	resp, err := c.http.Do(req)
	if err != nil {
		a.Failure = lastClause(err)
		return nil, a
	}
	c.noteHead(a, resp)
	if a.Status != status {
		body, _ := io.ReadAll(resp.Body)
		a.Body = string(body)
		_ = resp.Body.Close()
		return nil, a
	}
	context.AfterFunc(ctx, func() { _ = resp.Body.Close() })
	return resp.Body, a
}

func (c *Client) beginOn(stream *record.Attempt, kind record.Kind) *record.Attempt {
	a := c.Begin(kind)
	a.Node, a.Stream = stream.Node, stream.ID
	return a
}

// Watcher subscribes to server-sent events, and now and then reads at the level after one.
func Watcher(level string) Role {
	return func(ctx context.Context, c *Client) {
		ctx, cancel := context.WithTimeout(ctx, streamLife)
		defer cancel()
		body, head := c.open(ctx, "/watch", http.StatusOK, map[string]string{"Accept": "text/event-stream"})
		if body == nil {
			return
		}
		for lines := bufio.NewScanner(body); lines.Scan(); {
			if view := lastView(lines.Text()); view != nil {
				a := c.beginOn(head, record.Event)
				a.View = view
				c.crowd.recorder.Add(a)
				if oneIn(100) {
					c.Read(level)
				}
			}
		}
	}
}

// Talker makes writes on a WebSocket, and reads at the level after some replies.
func Talker(level string) Role {
	return func(ctx context.Context, c *Client) {
		ctx, cancel := context.WithTimeout(ctx, streamLife)
		defer cancel()
		body, head := c.open(ctx, "/socket", http.StatusSwitchingProtocols, map[string]string{
			"Connection": "Upgrade", "Upgrade": "websocket", "Sec-WebSocket-Version": "13", "Sec-WebSocket-Key": "MDEyMzQ1Njc4OWFiY2RlZg=="})
		if body == nil {
			return
		}
		for frames := bufio.NewReader(body); c.talk(ctx, head, body.(io.Writer), frames); time.Sleep(30 * time.Millisecond) {
			if oneIn(3) {
				c.Read(level)
			}
		}
	}
}

// talk sends one message, and reports whether it got a reply.
func (c *Client) talk(ctx context.Context, head *record.Attempt, conn io.Writer, frames *bufio.Reader) bool {
	a := c.beginOn(head, record.Message)
	defer c.crowd.recorder.Add(a)
	a.Write = c.crowd.newName("w")
	_ = socket.Write(conn, []byte(a.Write+" "+a.ID), true) // a close frame may wait to be read
	switch kind, payload, err := socket.Read(frames); {
	case err != nil && ctx.Err() != nil:
		a.Failure = record.ClientLeft
	case err != nil:
		a.Failure = lastClause(err)
	case kind == socket.Close && len(payload) >= 2:
		a.CloseCode = int(binary.BigEndian.Uint16(payload))
	default:
		a.View = lastView(string(payload))
	}
	return a.View != nil
}
