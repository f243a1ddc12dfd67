package primary

// A client's message on a port or a WebSocket may begin a write, and nothing says whether it has. Nor does anything
// say when that is over: what the app sends next may be a broadcast, or its reply to an earlier message. So for
// readers' sake it counts as work until the connection ends.

import (
	"bytes"
	"errors"
	"io"
	"net/url"
	"strings"
	"sync"
	"time"

	"github.com/gobwas/ws"

	"github.com/driftwell/driftwell/internal/stream"
)

// watchedMessages is the app's end of such a connection.
type watchedMessages struct {
	stream.Conn
	// asks takes each piece that goes to the app, and says whether it has any part of a message.
	asks  func(piece []byte) bool
	begin func() (end func())
	// timeout is how long the app is taken to work on after its client has left, since nothing will show its end.
	timeout time.Duration

	mu sync.Mutex
	// end is set from the first message on.
	end func()
}

func (p *Primary) watchPort(current *run, conn stream.Conn) stream.Conn {
	hasBytes := func(piece []byte) bool { return len(piece) > 0 }
	return p.watchMessages(current, conn, hasBytes)
}

// watchWebSocket passes over pings, pongs and closes.
func (p *Primary) watchWebSocket(current *run, uri string, conn stream.Conn) stream.Conn {
	requests := &socketScanner{isEngineIO: isEngineIO(uri)}
	return p.watchMessages(current, conn, requests.hasData)
}

// isEngineIO reports whether a WebSocket at that URI speaks the protocol beneath Socket.IO.
func isEngineIO(uri string) bool {
	_, query, _ := strings.Cut(uri, "?")
	values, _ := url.ParseQuery(query) // It returns the pairs that it could read.
	return values.Has("EIO") && values.Get("transport") == "websocket"
}

func (p *Primary) watchMessages(current *run, conn stream.Conn, asks func([]byte) bool) stream.Conn {
	if !p.viewer.cfg.HasReaders {
		return conn
	}
	return &watchedMessages{
		Conn: conn, asks: asks, timeout: p.cfg.Spec.Limits.RequestTimeout,
		begin: func() func() { return p.viewer.beginMessage(current) },
	}
}

func (c *watchedMessages) Unwrap() stream.Conn { return c.Conn }

func (c *watchedMessages) Write(piece []byte) (int, error) {
	c.mu.Lock()
	if c.end == nil && c.begin != nil && c.asks(piece) {
		c.end = c.begin()
	}
	c.mu.Unlock()
	return c.Conn.Write(piece)
}

func (c *watchedMessages) Read(piece []byte) (int, error) {
	n, err := c.Conn.Read(piece)
	if !errors.Is(err, io.EOF) {
		return n, err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.end != nil {
		c.end()
	}
	c.begin, c.end = nil, nil
	return n, err
}

func (c *watchedMessages) Close() error {
	c.mu.Lock()
	if c.end != nil {
		time.AfterFunc(c.timeout, c.end)
	}
	c.begin, c.end = nil, nil
	c.mu.Unlock()
	return c.Conn.Close()
}

// socketScanner follows the frames in one direction of a WebSocket.
type socketScanner struct {
	// isEngineIO passes over the messages of one character too. In that protocol they are heartbeats, or carry nothing.
	isEngineIO bool
	// head is the part of a frame's head that has come, and payloadBytes what is left of the last frame.
	head         []byte
	payloadBytes int64
	isData       bool
	// isMalformed has all further bytes count as data.
	isMalformed bool
}

// hasData takes the next bytes, and reports whether any belong to a data frame.
func (s *socketScanner) hasData(piece []byte) (has bool) {
	for len(piece) > 0 && !s.isMalformed {
		if s.payloadBytes > 0 {
			n := min(s.payloadBytes, int64(len(piece)))
			piece, s.payloadBytes, has = piece[n:], s.payloadBytes-n, has || s.isData
			continue
		}
		before := len(s.head)
		s.head = append(s.head, piece[:min(len(piece), ws.MaxHeaderSize-before)]...)
		rest := bytes.NewReader(s.head)
		header, err := ws.ReadHeader(rest)
		if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			return has
		}
		piece = piece[max(len(s.head)-rest.Len()-before, 0):]
		isHeartbeat := s.isEngineIO && header.OpCode == ws.OpText && header.Fin && header.Rsv == 0 && header.Length == 1
		s.head, s.payloadBytes, s.isMalformed = s.head[:0], header.Length, err != nil
		s.isData = header.OpCode.IsData() && !isHeartbeat
		has = has || s.isData
	}
	return has || s.isMalformed
}
