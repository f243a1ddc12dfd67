package app

import (
	"errors"
	"io"
	"mime"
	"net/http"
	"os"
	"time"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/socket"
	"github.com/driftwell/driftwell/internal/stream"
)

// This file decides whether an answer is a stream. One that states its length never is.
// Any other is buffered for as long as it comes at the pace of a download, and fits.
const (
	// An answer becomes a stream after a period of streamAfter in which it has neither ended nor brought downloadBytes.
	streamAfter, downloadBytes = time.Second, 1 << 20
	// One whose type says that it is a stream gets only eventsAfter, and only if it answers a write, which can then be replayed.
	eventsAfter = 100 * time.Millisecond
	// A period that is seen to end later than this was the node's own pause, and does not count.
	pauseNotice = 100 * time.Millisecond
)

// patience returns the period after which an answer is a stream, or false if it must be read to its end.
func patience(req *exchange.Request, resp *http.Response) (time.Duration, bool) {
	if resp.ContentLength >= 0 || resp.Body == http.NoBody {
		return 0, false
	}
	switch takes, events := exchange.TakesStream.In(req.Header), IsEvents(resp.Header); {
	case !takes:
		return streamAfter, events && !req.Write
	case !events:
		return streamAfter, true
	case req.Write:
		return eventsAfter, true
	}
	return 0, true
}

// IsEvents reports whether an answer is of a type that is meant to go on for ever.
func IsEvents(header http.Header) bool {
	kind, _, _ := mime.ParseMediaType(header.Get("Content-Type"))
	return kind == "text/event-stream" || kind == "multipart/x-mixed-replace"
}

// promptPart reads a body until it ends or turns out to be a stream, and gives [io.EOF] in either case.
type promptPart struct {
	cn        *conn
	body      io.Reader
	period    time.Duration
	roomBytes int64

	periodEnds  time.Time
	periodBytes int
	// unfinished is set if body has more to come.
	unfinished bool
}

func newPromptPart(cn *conn, resp *http.Response, period time.Duration, roomBytes int64) *promptPart {
	p := &promptPart{cn: cn, body: cn.r, period: period, roomBytes: roomBytes, unfinished: period == 0}
	if len(resp.TransferEncoding) > 0 {
		p.body = &chunkedReader{r: cn.r}
	}
	cn.limit.source = cn.socket // whose deadlines nothing puts off
	p.beginPeriod()
	return p
}

func (p *promptPart) beginPeriod() {
	if p.periodEnds, p.periodBytes = time.Now().Add(p.period), 0; p.periodEnds.After(p.cn.deadline) {
		p.periodEnds = p.cn.deadline
	}
	_ = p.cn.socket.SetReadDeadline(p.periodEnds) // a broken connection fails the next read
}

func (p *promptPart) Read(b []byte) (int, error) {
	if p.unfinished = p.unfinished || p.roomBytes == 0; p.unfinished {
		return 0, io.EOF
	}
	n, err := p.body.Read(b[:min(int64(len(b)), p.roomBytes)])
	p.periodBytes, p.roomBytes = p.periodBytes+n, p.roomBytes-int64(n)
	if !errors.Is(err, os.ErrDeadlineExceeded) {
		return n, err
	}
	goesOn := p.periodBytes >= downloadBytes || time.Since(p.periodEnds) > pauseNotice
	p.unfinished = !goesOn || !time.Now().Before(p.cn.deadline)
	p.beginPeriod()
	return n, nil
}

// appStream is the app's end of a stream.
type appStream struct {
	cn *conn
	// buffered is what came before the answer was known to be a stream.
	buffered *exchange.Body
	io.Reader
	// crashed, if set, tells whether the end of the connection was the app's and not the answer's.
	crashed func() bool
}

func newStream(cn *conn, buffered *exchange.Body, rest io.Reader, crashed func() bool) *appStream {
	cn.limit.source = cn.socket
	socket.LimitBuffers(cn.socket, stream.SocketBytes)
	_ = cn.socket.SetDeadline(time.Time{}) // a broken connection fails the next read
	return &appStream{cn: cn, buffered: buffered, Reader: io.MultiReader(buffered.NewReader(), rest), crashed: crashed}
}

func (s *appStream) Read(p []byte) (int, error) {
	n, err := s.Reader.Read(p)
	if errors.Is(err, io.EOF) && s.crashed != nil && s.crashed() {
		err = errDied
	}
	return n, err
}

func (s *appStream) Write(p []byte) (int, error) { return s.cn.socket.Write(p) }

func (s *appStream) CloseWrite() error {
	if tcp, ok := s.cn.socket.(interface{ CloseWrite() error }); ok {
		return tcp.CloseWrite()
	}
	return errors.ErrUnsupported
}

func (s *appStream) Close() error {
	s.buffered.Close()
	return s.cn.Close()
}
