package app

import (
	"errors"
	"io"
	"math"
	"net"
	"net/http"
	"os"
	"sync/atomic"
	"time"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/fair"
	"github.com/driftwell/driftwell/internal/socket"
	"github.com/driftwell/driftwell/internal/stream"
)

// This file decides whether an answer is a stream. One that ends promptly and fits is buffered, which frees the
// app from a slow client, and lets a copy serve it. So is a short one that states its length, however slow it is.
const (
	// An answer becomes a stream if it has not ended after streamAfter, or has more than maxBufferedBytes.
	streamAfter, maxBufferedBytes = time.Second, 64 << 20
	shortBytes                    = 256 << 10
	// A stream is an [exchange.Download] if it states its length, or brings downloadBytes before it becomes a stream.
	downloadBytes = 1 << 20
	// One whose type says that it is a stream gets only eventsAfter, and only if it answers a write, which can then be replayed.
	eventsAfter = 100 * time.Millisecond
	// A period that is seen to end later than this was the node's own pause, and does not count.
	pauseNotice = 100 * time.Millisecond
)

// patience returns the period after which an answer is a stream, or false if it must be read to its end.
func patience(req *exchange.Request, resp *http.Response, roomBytes int64) (time.Duration, bool) {
	if resp.Body == http.NoBody {
		return 0, false
	}
	switch takes := exchange.TakesStream.In(req.Header); {
	case resp.ContentLength > roomBytes:
		return 0, takes
	case resp.ContentLength >= 0:
		return streamAfter, takes && resp.ContentLength > shortBytes
	case !takes:
		return streamAfter, exchange.IsEvents(resp.Header) && !req.Write
	case !exchange.IsEvents(resp.Header):
		return streamAfter, true
	case req.Write:
		return eventsAfter, true
	}
	return 0, true
}

// promptPart reads a body until it ends or turns out to be a stream, and gives [io.EOF] in either case.
type promptPart struct {
	cn        *conn
	body      io.Reader
	period    time.Duration
	roomBytes int64
	// isCrowded, if set, reports whether it should make do with shortBytes.
	isCrowded func() bool
	readBytes int64

	periodEnds time.Time
	// unfinished is set if body has more to come.
	unfinished bool
}

func newPromptPart(cn *conn, resp *http.Response, period time.Duration, roomBytes int64) *promptPart {
	p := &promptPart{cn: cn, body: cn.r, period: period, roomBytes: roomBytes, unfinished: period == 0}
	if len(resp.TransferEncoding) > 0 {
		p.body = &chunkedReader{r: cn.r}
	} else if resp.ContentLength >= 0 {
		p.body, p.roomBytes = &sizedReader{io.LimitedReader{R: cn.r, N: resp.ContentLength}}, math.MaxInt64
	}
	cn.limit.source = cn.socket // whose deadlines nothing puts off
	p.beginPeriod()
	return p
}

func (p *promptPart) beginPeriod() {
	p.periodEnds = time.Now().Add(p.period)
	if p.periodEnds.After(p.cn.timeLimit.deadline) {
		p.periodEnds = p.cn.timeLimit.deadline
	}
	_ = p.cn.socket.SetReadDeadline(p.periodEnds) // a broken connection fails the next read
}

func (p *promptPart) Read(b []byte) (int, error) {
	if p.isCrowded != nil && p.isCrowded() {
		p.roomBytes = min(p.roomBytes, max(0, shortBytes-p.readBytes))
	}
	p.unfinished = p.unfinished || p.roomBytes == 0
	if p.unfinished {
		return 0, io.EOF
	}
	n, err := p.body.Read(b[:min(int64(len(b)), p.roomBytes)])
	p.roomBytes, p.readBytes = p.roomBytes-int64(n), p.readBytes+int64(n)
	if !errors.Is(err, os.ErrDeadlineExceeded) {
		return n, err
	}
	wasPaused := time.Since(p.periodEnds) > pauseNotice
	p.unfinished = !wasPaused || !time.Now().Before(p.cn.timeLimit.deadline)
	p.beginPeriod()
	return n, nil
}

// dropRest reads to its end the answer to a write, whose beginning could not be kept for the reason given.
func (p *promptPart) dropRest(why error, crashed func() bool) error {
	p.cn.limit.source = &p.cn.timeLimit
	switch _, err := io.Copy(io.Discard, p.body); {
	case errors.Is(err, os.ErrDeadlineExceeded):
		return ErrUnfinished
	case err != nil:
		return err
	case crashed():
		return errDied
	}
	return why
}

// appStream is the app's end of a stream.
type appStream struct {
	client *client
	cn     *conn
	// beginning is what came before the answer was known to be a stream, until it has been read.
	beginning atomic.Pointer[beginning]
	rest      io.Reader
	closed    atomic.Bool
	// stallTimeout, if set, is for how long the app may send nothing while it is being waited for.
	stallTimeout time.Duration
	// crashed, if set, tells whether the end of the connection was the app's and not the answer's.
	crashed func() bool
	// maySend reports whether the client may send the app so many more bytes.
	maySend func(bytes int) bool
}

type beginning struct {
	body   *exchange.Body
	unread io.Reader
	place  *fair.Place
}

// newStream takes over buffered. A stream may be ended for the room that it takes there or in
// the kernel, unless it answers a write that the app may still be working on.
func (c *client) newStream(cn *conn, req *exchange.Request, buffered *exchange.Body, rest io.Reader, crashed func() bool) *appStream {
	cn.limit.source = cn.socket
	socket.LimitBuffers(cn.socket, stream.SocketBytes)
	_ = cn.socket.SetDeadline(time.Time{}) // a broken connection fails the next read
	s, mayEnd := &appStream{client: c, cn: cn, rest: rest, crashed: crashed}, !req.Write || req.Upgrades()
	client, sent := req.Client(), new(deposit)
	s.maySend = func(bytes int) bool { return c.unread.add(client, sent, int64(bytes)) }
	if tcp, ok := cn.socket.(*socket.Conn); ok && mayEnd {
		tcp.Charge(client, func() { _ = s.Close() })
	}
	if buffered.Len() == 0 {
		return s
	}
	b := &beginning{body: buffered, unread: buffered.NewReader()}
	if mayEnd {
		b.place = c.unsent.Join(client, func() { buffered.Close(); _ = cn.Close() })
		b.place.Weigh(buffered.Len())
		c.unsent.ShedOver(max(c.spool.FreeBytes(), c.maxBodyBytes))
	}
	s.beginning.Store(b)
	return s
}

// dropBeginning gives its room in the spool back.
func (s *appStream) dropBeginning() {
	if b := s.beginning.Swap(nil); b != nil {
		b.body.Close()
		if b.place != nil {
			b.place.Leave()
		}
	}
}

func (s *appStream) Read(p []byte) (int, error) {
	if b := s.beginning.Load(); b != nil {
		n, err := b.unread.Read(p)
		if b.place != nil {
			b.place.Moved(n)
		}
		if !errors.Is(err, io.EOF) {
			return n, err
		}
		s.dropBeginning()
		if n > 0 {
			return n, nil
		}
	}
	if s.closed.Load() { // What the connection has buffered must not follow a beginning that was dropped.
		return 0, net.ErrClosed
	}
	if s.stallTimeout > 0 {
		_ = s.cn.socket.SetReadDeadline(time.Now().Add(s.stallTimeout)) // a broken connection fails the read
	}
	n, err := s.rest.Read(p)
	switch {
	case !errors.Is(err, io.EOF):
		return n, err
	case s.crashed != nil && s.crashed():
		return n, errDied
	}
	if err := s.client.finishUpload(s.cn); err != nil {
		return n, err
	} else if s.closed.Load() && !s.cn.hasSentAll() {
		return n, net.ErrClosed
	}
	return n, io.EOF
}

func (s *appStream) Write(p []byte) (int, error) {
	if !s.maySend(len(p)) {
		return 0, errors.Join(ErrUnread, s.Close())
	}
	return s.cn.socket.Write(p)
}

func (s *appStream) CloseWrite() error {
	if tcp, ok := s.cn.socket.(interface{ CloseWrite() error }); ok {
		return tcp.CloseWrite()
	}
	return errors.ErrUnsupported
}

func (s *appStream) Close() error {
	s.closed.Store(true)
	s.dropBeginning()
	return s.cn.Close()
}
