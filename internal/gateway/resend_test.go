package gateway

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"golang.org/x/net/http2"

	"github.com/driftwell/driftwell/internal/stream"
	"github.com/driftwell/driftwell/internal/testkit"
)

// choosyApp speaks HTTP/2. It turns its first call away once it has readBytes of that, and takes the others.
type choosyApp struct {
	readBytes int
	turnAway  func(f *http2.Framer, call uint32) error
	hasTurned atomic.Bool
	turned    chan struct{}
	taken     chan string
}

func (a *choosyApp) serve(conn net.Conn) {
	defer conn.Close()
	const status200, window = 0x88, 1 << 24
	_, err := io.CopyN(io.Discard, conn, int64(len(http2.ClientPreface)))
	f, bodies, refused := http2.NewFramer(conn, conn), map[uint32]string{}, uint32(0)
	err = errors.Join(err, f.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: window}))
	for err = errors.Join(err, f.WriteWindowUpdate(0, window)); err == nil; {
		var frame http2.Frame
		frame, err = f.ReadFrame()
		data, isData := frame.(*http2.DataFrame)
		if !isData || data.StreamID == refused {
			continue
		}
		call := data.StreamID
		bodies[call] += string(data.Data())
		if len(bodies[call]) >= a.readBytes && !a.hasTurned.Swap(true) {
			refused, err = call, a.turnAway(f, call)
			close(a.turned)
		} else if data.StreamEnded() {
			a.taken <- bodies[call]
			err = f.WriteHeaders(http2.HeadersFrameParam{
				StreamID: call, BlockFragment: []byte{status200}, EndHeaders: true, EndStream: true,
			})
		}
	}
}

// tunnelTo returns a context for calls whose connections serve gets.
func tunnelTo(t *testing.T, serve func(net.Conn)) context.Context {
	listener := testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			context.AfterFunc(t.Context(), func() { _ = conn.Close() })
			go serve(conn)
		}
	}()
	return context.WithValue(t.Context(), openerKey{}, opener(func(context.Context) (stream.Conn, error) {
		conn, err := net.Dial("tcp", listener.Addr().String())
		if err != nil {
			return nil, err
		}
		return conn.(*net.TCPConn), nil
	}))
}

// retire sends a GOAWAY, and returns once the client has taken it in.
func retire(conn net.Conn) error {
	_, err := io.CopyN(io.Discard, conn, int64(len(http2.ClientPreface)))
	f := http2.NewFramer(conn, conn)
	err = errors.Join(err, f.WriteSettings(), f.WriteGoAway(0, http2.ErrCodeNo, nil), f.WritePing(false, [8]byte{}))
	for isAnswered := false; err == nil && !isAnswered; {
		var frame http2.Frame
		frame, err = f.ReadFrame()
		_, isAnswered = frame.(*http2.PingFrame)
	}
	return err
}

func TestACallIsSentAgainIfItsConnectionIsRetiredJustBeforeItsHead(t *testing.T) {
	app, first := &choosyApp{taken: make(chan string, 2)}, make(chan net.Conn, 1)
	app.hasTurned.Store(true)
	var hasFirst atomic.Bool
	ctx := tunnelTo(t, func(conn net.Conn) {
		if hasFirst.Swap(true) {
			app.serve(conn)
		} else {
			first <- conn
		}
	})
	retireFirst := sync.OnceFunc(func() { testkit.Check(t, retire(<-first)) })
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { retireFirst() }})
	body := io.NopCloser(strings.NewReader("order"))
	response, err := newWorld(t).sendCall(testkit.Must(http.NewRequestWithContext(ctx, "POST", "http://app/", body)))
	testkit.Check(t, err)
	if response.Body.Close() != nil || <-app.taken != "order" || len(app.taken) > 0 {
		t.Error("the app has not taken the call once, and whole")
	}
}

func TestACallIsSentAgainOnlyIfTheAppHasTurnedItAway(t *testing.T) {
	reset := func(code http2.ErrCode) func(*http2.Framer, uint32) error {
		return func(f *http2.Framer, call uint32) error { return f.WriteRSTStream(call, code) }
	}
	goAway := func(f *http2.Framer, _ uint32) error { return f.WriteGoAway(0, http2.ErrCodeNo, nil) }
	for name, c := range map[string]struct {
		turnAway  func(*http2.Framer, uint32) error
		readBytes int
		want      string
	}{
		"too many streams":     {reset(http2.ErrCodeRefusedStream), 10_000, "taken"},
		"a closing connection": {goAway, 1, "taken"},
		"too long to keep":     {reset(http2.ErrCodeRefusedStream), 2 * maxResentBytes, "refused"},
		"a protocol error":     {reset(http2.ErrCodeProtocol), 1, "unknown"},
	} {
		t.Run(name, func(t *testing.T) {
			app := &choosyApp{readBytes: c.readBytes, turnAway: c.turnAway}
			app.turned, app.taken = make(chan struct{}), make(chan string, 2)
			ctx := tunnelTo(t, app.serve)
			sent := bytes.Repeat([]byte("0123456"), maxResentBytes)
			body, client := io.Pipe()
			defer body.Close()
			go func() { // The client is silent as its call is turned away.
				_, _ = client.Write(sent[:c.readBytes])
				<-app.turned
				_, err := client.Write(sent[c.readBytes : c.readBytes+100])
				_ = client.CloseWithError(err)
			}()
			call := testkit.Must(http.NewRequestWithContext(ctx, http.MethodPost, "http://app/", body))
			response, err := newWorld(t).sendCall(call)
			got := "unknown"
			if _, unopened := errors.AsType[unopenedError](err); unopened {
				got = "refused"
			} else if err == nil && response.Body.Close() == nil && <-app.taken == string(sent[:c.readBytes+100]) {
				got = "taken"
			}
			if got != c.want || len(app.taken) > 0 {
				t.Errorf("the call is %s (%v), and ran %d more times", got, err, len(app.taken))
			}
		})
	}
}
