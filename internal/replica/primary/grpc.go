package primary

// Any gRPC call may write, and the primary sees only the bytes of its tunnel. For readers' sake it follows their
// frames. A call is at work from each piece of its request until the next message or the end of its response.
// Once its request has ended, it is at work until its response has too, as a streamed write is.

import (
	"encoding/binary"
	"sync"
	"time"

	"golang.org/x/net/http2"

	"github.com/driftwell/driftwell/internal/notify"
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
	run                 *run
	requests, responses frameScanner

	mu sync.Mutex
	// calls has the open ones, by their streams. It is nil once the connection is closed.
	calls map[uint32]*watchedCall
}

type watchedCall struct {
	// end is set while it is at work.
	end func()
	// isSent says that its request has ended, and isStreaming that its response has gone on past a message since.
	isSent, isStreaming bool
}

// work replaces the call's work with next, which may be nil.
func (c *watchedCall) work(next func()) {
	if c.end != nil {
		c.end()
	}
	c.end = next
}

func (p *Primary) watchCalls(current *run, conn stream.Conn) stream.Conn {
	if p.cfg.Spec.ReaderKind() == spec.ReadersNone {
		return conn
	}
	requests := frameScanner{skipBytes: len(http2.ClientPreface)}
	return &watchedCalls{Conn: conn, p: p, run: current, requests: requests, calls: map[uint32]*watchedCall{}}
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
	for id := range c.calls {
		c.abandon(id)
	}
	c.calls = nil
	return c.Conn.Close()
}

func (c *watchedCalls) noteRequest(frame http2.FrameHeader) {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch call := c.calls[frame.StreamID]; {
	case c.calls == nil:
	case frame.Type == http2.FrameHeaders && call == nil:
		c.calls[frame.StreamID] = new(watchedCall)
	case frame.Type == http2.FrameData && call != nil:
		call.isSent = frame.Flags.Has(http2.FlagDataEndStream)
		if call.end == nil {
			call.end = c.linger()
		}
	case frame.Type == http2.FrameRSTStream:
		c.abandon(frame.StreamID)
	}
}

func (c *watchedCalls) linger() (end func()) {
	endWork := c.p.viewer.linger()
	c.p.viewer.beginWrite()
	return func() {
		endWork()
		c.p.commits.wantCut(backgroundDelay)
	}
}

func (c *watchedCalls) noteResponse(frame http2.FrameHeader) {
	c.mu.Lock()
	defer c.mu.Unlock()
	isTrailer := frame.Type == http2.FrameHeaders && frame.Flags.Has(http2.FlagHeadersEndStream)
	isLastData := frame.Type == http2.FrameData && frame.Flags.Has(http2.FlagDataEndStream)
	isOver := isTrailer || isLastData || frame.Type == http2.FrameRSTStream
	switch call := c.calls[frame.StreamID]; {
	case call == nil:
	case isOver:
		call.work(nil)
		delete(c.calls, frame.StreamID)
	case frame.Type != http2.FrameData, call.isStreaming:
	case call.isSent: // It may be a subscription, which no pause would see the end of.
		call.isStreaming = true
		call.work(c.p.viewer.beginMessage(c.run))
	default:
		call.work(nil)
	}
}

// abandon takes a call whose client has left. Nothing will show when the app is done with it. c.mu is held.
func (c *watchedCalls) abandon(id uint32) {
	if call := c.calls[id]; call != nil && call.end != nil {
		time.AfterFunc(c.p.cfg.Spec.Limits.RequestTimeout, call.end)
	}
	delete(c.calls, id)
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
	for p.viewer.mayBeQuietSoon() && p.now()-began < callPause && notify.Sleep(p.ctx, callPausePoll) {
	}
	pauses.dueAt = p.now() + callPauseInterval
	if p.viewer.mayBeQuietSoon() {
		pauses.dueAt = p.now() + vainPauseInterval
	}
}

// callPauses is guarded by its turn, which has room for one.
type callPauses struct {
	turn  chan struct{}
	dueAt time.Duration
}
