package primary

// Any gRPC call may write, and the primary sees only the bytes of its tunnel. For readers' sake it follows their
// frames. A call is at work from each piece of its request until the next message or the end of its response.

import (
	"encoding/binary"
	"sync"
	"time"

	"golang.org/x/net/http2"

	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/replica/app"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/stream"
)

const (
	// If calls overlap, new ones are held for up to callPause in each callPauseInterval, so that a cut is quiet.
	callPause, callPausePoll, callPauseInterval = time.Second, 2 * time.Millisecond, 10 * time.Second
	// vainPauseInterval follows a pause that was too short for that.
	vainPauseInterval = time.Minute
)

// frameScanner finds the heads of the frames in one direction of an HTTP/2 connection.
type frameScanner struct {
	skipBytes int
	head      [9]byte
	headBytes int
}

func (s *frameScanner) scan(data []byte, found func(http2.FrameHeader)) {
	for len(data) > s.skipBytes {
		data, s.skipBytes = data[s.skipBytes:], 0
		n := copy(s.head[s.headBytes:], data)
		data, s.headBytes = data[n:], s.headBytes+n
		if s.headBytes == len(s.head) {
			s.skipBytes, s.headBytes = int(binary.BigEndian.Uint32(s.head[:])>>8), 0
			found(http2.FrameHeader{
				Length: uint32(s.skipBytes), Type: http2.FrameType(s.head[3]), Flags: http2.Flags(s.head[4]),
				StreamID: binary.BigEndian.Uint32(s.head[5:]),
			})
		}
	}
	s.skipBytes -= len(data)
}

// watchedCalls is the app's end of a tunnel for calls.
type watchedCalls struct {
	stream.Conn
	p                   *Primary
	requests, responses frameScanner

	mu sync.Mutex
	// atWork has, by each open call's stream, what ends its lingering work, or nil if it has none.
	atWork map[uint32]func()
}

func (p *Primary) watchCalls(conn stream.Conn) stream.Conn {
	if p.cfg.Spec.ReaderKind() == spec.ReadersNone {
		return conn
	}
	requests := frameScanner{skipBytes: len(http2.ClientPreface)}
	return &watchedCalls{Conn: conn, p: p, requests: requests, atWork: map[uint32]func(){}}
}

func (c *watchedCalls) Unwrap() stream.Conn { return c.Conn }

func (c *watchedCalls) Write(data []byte) (int, error) {
	mayPause := true // Calls that have begun in data cannot end before it has been sent.
	c.requests.scan(data, func(frame http2.FrameHeader) {
		if frame.Type == http2.FrameHeaders && mayPause {
			c.p.pauseCalls()
		}
		mayPause = mayPause && frame.Type != http2.FrameData
		c.noteRequest(frame)
	})
	return c.Conn.Write(data)
}

func (c *watchedCalls) Read(data []byte) (int, error) {
	n, err := c.Conn.Read(data)
	c.responses.scan(data[:n], c.noteResponse)
	return n, err
}

func (c *watchedCalls) Close() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	for id := range c.atWork {
		c.abandon(id)
	}
	return c.Conn.Close()
}

func (c *watchedCalls) noteRequest(frame http2.FrameHeader) {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch end, isOpen := c.atWork[frame.StreamID]; {
	case frame.Type == http2.FrameHeaders && !isOpen:
		c.atWork[frame.StreamID] = nil
	case frame.Type == http2.FrameData && isOpen && end == nil:
		c.atWork[frame.StreamID] = c.p.viewer.lingerFor(app.LongestWrite)
		c.p.viewer.beginWrite()
	case frame.Type == http2.FrameRSTStream:
		c.abandon(frame.StreamID)
	}
}

func (c *watchedCalls) noteResponse(frame http2.FrameHeader) {
	c.mu.Lock()
	defer c.mu.Unlock()
	isTrailer := frame.Type == http2.FrameHeaders && frame.Flags.Has(http2.FlagHeadersEndStream)
	isLastData := frame.Type == http2.FrameData && frame.Flags.Has(http2.FlagDataEndStream)
	isOver := isTrailer || isLastData || frame.Type == http2.FrameRSTStream
	if end := c.atWork[frame.StreamID]; end != nil && (isOver || frame.Type == http2.FrameData) {
		c.atWork[frame.StreamID] = nil
		end()
	}
	if isOver {
		delete(c.atWork, frame.StreamID)
	}
}

// abandon takes a call whose client has left. Nothing will show when the app is done with it. c.mu is held.
func (c *watchedCalls) abandon(id uint32) {
	if end := c.atWork[id]; end != nil {
		time.AfterFunc(c.p.cfg.Spec.Limits.RequestTimeout, end)
	}
	delete(c.atWork, id)
}

// pauseCalls returns when a new call may begin.
func (p *Primary) pauseCalls() {
	pauses := &p.callPauses
	pauses.turn <- struct{}{}
	defer func() { <-pauses.turn }()
	began := p.now()
	if began < pauses.dueAt {
		return
	}
	for p.viewer.isHiding() && p.now()-began < callPause && notify.Sleep(p.ctx, callPausePoll) {
	}
	pauses.dueAt = p.now() + callPauseInterval
	if p.viewer.isHiding() {
		pauses.dueAt = p.now() + vainPauseInterval
	}
}

// callPauses is guarded by its turn, which has room for one.
type callPauses struct {
	turn  chan struct{}
	dueAt time.Duration
}
