package gateway

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/cookiejar"
	"net/http/httptest"
	"net/url"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/gobwas/ws"

	"github.com/driftwell/driftwell/internal/consistency"
	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/peer"
	"github.com/driftwell/driftwell/internal/peer/peertest"
	"github.com/driftwell/driftwell/internal/socket"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/stream"
	"github.com/driftwell/driftwell/internal/testkit"
)

// appEnd is a stream whose app is played by the test.
type appEnd struct {
	// The test reads what the client has sent from received, and writes to send.
	received, outgoing *io.PipeReader
	incoming, send     *io.PipeWriter
}

func newAppEnd() *appEnd {
	e := &appEnd{}
	e.received, e.incoming = io.Pipe()
	e.outgoing, e.send = io.Pipe()
	return e
}

func (e *appEnd) Read(p []byte) (int, error)  { return e.outgoing.Read(p) }
func (e *appEnd) Write(p []byte) (int, error) { return e.incoming.Write(p) }
func (e *appEnd) CloseWrite() error           { return e.incoming.Close() }
func (e *appEnd) Close() error                { return errors.Join(e.incoming.Close(), e.outgoing.Close()) }

// streamed is a client's stream through a gateway on a real mesh, to the primary at node a.
type streamed struct {
	*world
	cluster *peertest.Cluster
	app     *appEnd
	conn    net.Conn
	r       *bufio.Reader
	resp    *http.Response
}

func openStream(t *testing.T, fields string, adjust ...func(*Config)) *streamed {
	c := peertest.New(t, "self", "a")
	s := &streamed{world: newWorld(t, append(adjust, over(c.Mesh("self")))...), cluster: c, app: newAppEnd()}
	exchange.Register(c.Mesh("a"), s.spool, memberFunc(func(_ context.Context, req *exchange.Request) (*exchange.Answer, error) {
		if req.Upgrades() {
			return &exchange.Answer{Status: http.StatusSwitchingProtocols, Stream: s.app}, nil
		}
		return &exchange.Answer{Status: http.StatusOK, Stream: s.app}, nil
	}))
	server := httptest.NewUnstartedServer(s.world)
	server.Listener = socketListener{server.Listener.(*net.TCPListener)}
	server.Start()
	t.Cleanup(server.Close)
	withSmallBuffer := net.Dialer{Control: func(_, _ string, raw syscall.RawConn) error {
		return raw.Control(func(fd uintptr) {
			testkit.Check(t, syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_RCVBUF, 4<<10))
		})
	}}
	s.conn = testkit.Must(withSmallBuffer.Dial("tcp", server.Listener.Addr().String()))
	t.Cleanup(func() { _ = s.conn.Close() })
	testkit.Must(io.WriteString(s.conn, "GET / HTTP/1.1\r\nHost: shop\r\n"+fields+"\r\n"))
	s.r = bufio.NewReader(s.conn)
	s.resp = testkit.Must(http.ReadResponse(s.r, nil))
	return s
}

// socketListener gives a server connections like a node's.
type socketListener struct{ *net.TCPListener }

func (l socketListener) Accept() (net.Conn, error) {
	tcp, err := l.AcceptTCP()
	if err != nil {
		return nil, err
	}
	return socket.New(tcp), nil
}

const upgradeFields = "Connection: keep-alive, Upgrade\r\nUpgrade: WebSocket\r\n"

func TestThePlannerIsToldOfAStreamAsItOpensAndEnds(t *testing.T) {
	t.Parallel()
	var open atomic.Int64
	ended := make(chan struct{})
	s := openStream(t, upgradeFields, func(cfg *Config) {
		cfg.CountStream = func(string) func() {
			open.Add(1)
			return func() { open.Add(-1); close(ended) }
		}
	})
	if open.Load() != 1 {
		t.Errorf("%d streams are said to be open", open.Load())
	}
	testkit.Check(t, s.conn.Close())
	<-ended
}

func TestAWebSocketClosesWith1012BetweenFrames(t *testing.T) {
	t.Parallel()
	for name, interrupt := range map[string]func(*streamed){
		"the primary ends":    func(s *streamed) { s.app.send.CloseWithError(errors.New("stopped")) },
		"its node is lost":    func(s *streamed) { s.cluster.Cut("self", "a") },
		"the gateway's stops": func(s *streamed) { s.EndStreams() },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := openStream(t, upgradeFields)
			expect(t, s.resp, http.StatusSwitchingProtocols, "")
			testkit.Check(t, ws.WriteFrame(s.conn, ws.MaskFrame(ws.NewTextFrame([]byte("ask")))))
			if got := ws.UnmaskFrame(readFrame(s.app.received)); string(got.Payload) != "ask" {
				t.Errorf("the app got %q", got.Payload)
			}
			reply := ws.MustCompileFrame(ws.NewTextFrame([]byte("reply")))
			testkit.Must(s.app.send.Write(append(reply, reply[:4]...)))
			if got := readFrame(s.r); string(got.Payload) != "reply" {
				t.Errorf("the client got %q", got.Payload)
			}

			interrupt(s)
			last := readFrame(s.r)
			if code, _ := ws.ParseCloseFrameData(last.Payload); last.Header.OpCode != ws.OpClose || code != 1012 {
				t.Errorf("the last frame is %+v", last)
			}
			if rest, err := io.ReadAll(s.r); len(rest) > 0 || err != nil {
				t.Errorf("%q followed the close frame: %v", rest, err)
			}
			testkit.Must(io.ReadAll(s.app.received))
		})
	}
}

func TestASlowClientsHeartbeatsCostItNoMessage(t *testing.T) {
	t.Parallel()
	s, message := openStream(t, upgradeFields), make([]byte, 24<<10)
	testkit.Check(t, ws.WriteFrame(s.app.send, ws.NewBinaryFrame(message)))
	s.app.send.CloseWithError(errors.New("moved"))
	for range 4 {
		<-time.After(closeGrace / 2) // This is the client's pace, and no wait for the gateway.
		testkit.Check(t, ws.WriteFrame(s.conn, ws.MaskFrame(ws.NewPingFrame(nil))))
	}
	if got := readFrame(s.r); len(got.Payload) != len(message) || readFrame(s.r).Header.OpCode != ws.OpClose {
		t.Errorf("the client got %d bytes, or no close frame", len(got.Payload))
	}
}

func TestAClientsLastBytesReachTheAppThoughItHangsUp(t *testing.T) {
	t.Parallel()
	s := openStream(t, upgradeFields)
	testkit.Must(io.WriteString(s.conn, "goodbye"))
	testkit.Check(t, s.conn.Close())
	if got := testkit.Must(io.ReadAll(s.app.received)); string(got) != "goodbye" {
		t.Errorf("the app got %q", got)
	}
}

func TestAClientCanTellAnInterruptedAnswerFromAWholeOne(t *testing.T) {
	t.Parallel()
	for _, interruption := range []error{nil, io.ErrUnexpectedEOF} {
		s := openStream(t, "")
		testkit.Must(io.WriteString(s.app.send, "first"))
		testkit.Must(io.ReadFull(s.resp.Body, make([]byte, len("first"))))
		testkit.Must(io.WriteString(s.app.send, "last"))
		s.app.send.CloseWithError(interruption)
		if got, err := io.ReadAll(s.resp.Body); string(got) != "last" || !errors.Is(err, interruption) {
			t.Errorf("got %q and %v, want %v", got, err, interruption)
		}
	}
}

func TestEventsPassOverHTTP2(t *testing.T) {
	t.Parallel()
	w, app := newWorld(t), newAppEnd()
	w.set("a", func(context.Context, *exchange.Request) (*exchange.Answer, error) {
		return &exchange.Answer{Status: http.StatusOK, Stream: app}, nil
	})
	server := httptest.NewUnstartedServer(w)
	server.EnableHTTP2 = true
	server.StartTLS()
	defer server.Close()
	r := testkit.Must(http.NewRequest(http.MethodGet, server.URL, nil))
	r.Host = "shop"
	resp := testkit.Must(server.Client().Do(r))
	testkit.Must(io.WriteString(app.send, "first"))
	testkit.Must(io.ReadFull(resp.Body, make([]byte, len("first"))))
	app.send.CloseWithError(errors.New("stopped"))
	if _, err := io.ReadAll(resp.Body); err == nil || resp.ProtoMajor != 2 {
		t.Errorf("an interrupted stream ended as if it were whole, over %s", resp.Proto)
	}
}

func TestTheAppIsHungUpOnWhenItsSubscriberLeaves(t *testing.T) {
	t.Parallel()
	s := openStream(t, "")
	testkit.Check(t, s.conn.Close())
	testkit.Must(io.ReadAll(s.app.received))
}

func TestAReadThatAReaderAnswersWithAStreamGoesToThePrimary(t *testing.T) {
	testkit.Bubble(t, func(t *testing.T) {
		w := newWorld(t)
		w.rtt["a"], w.rtt["c"] = 100*ms, 200*ms
		w.set("a", primaryAt("a", 1))
		w.set("b", inTurn(refusing(exchange.Endless), primaryAt("a", 1)))
		read := func(path, want string) {
			t.Helper()
			expect(t, w.do(request("GET", path, "")), 200, "")
			if got := w.path(); got != want {
				t.Errorf("%s went to %s, want %s", path, got, want)
			}
		}
		read("/eventual?1", "b a")
		read("/session", "b")
		for range forgetAfter - 1 {
			read("/eventual?2", "a")
		}
		read("/eventual?3", "b")
		w.do(request("GET", "/eventual", "", "Accept", "text/event-stream"))
		if w.path() != "a" {
			t.Error("a subscription was tried at a reader")
		}
	})
}

func TestAClientThatPollsAtEverNewPathsIsKeptFromReaders(t *testing.T) {
	testkit.Bubble(t, func(t *testing.T) {
		w := newWorld(t)
		w.svc.Spec.Reads = []spec.Read{{Match: "GET /", Consistency: consistency.Eventual}}
		w.svc.Router = testkit.Must(w.svc.Spec.Router())
		w.rtt["a"], w.rtt["c"] = 100*ms, 200*ms
		w.set("a", primaryAt("a", 1))
		w.set("b", refusing(exchange.Endless))
		paths := 0
		read := func(address string) string {
			paths++
			r := request("GET", fmt.Sprint("/", paths), "")
			r.RemoteAddr = address + ":1234"
			expect(t, w.do(r), 200, "")
			return w.path()
		}
		for range 8 {
			read("192.0.2.66")
			read("10.0.0.1")
		}
		for address, want := range map[string]string{"192.0.2.66": "a", "192.0.2.1": "b a", "10.0.0.1": "b a"} {
			if got := read(address); got != want {
				t.Errorf("a read from %s went to %s, want %s", address, got, want)
			}
		}
		<-time.After(5 * time.Minute)
		if read("192.0.2.66") != "b a" {
			t.Error("the client is never forgiven")
		}
	})
}

func TestAClientWithAStreamReadsFreshUntilThePrimaryHasNone(t *testing.T) {
	w, jar, shop := newWorld(t), testkit.Must(cookiejar.New(nil)), &url.URL{Scheme: "http", Host: "shop"}
	var version id.Version
	var fresh, noStreams bool
	w.set("a", func(_ context.Context, req *exchange.Request) (*exchange.Answer, error) {
		version++
		answer := &exchange.Answer{Status: 200, Version: version, Header: http.Header{}}
		if fresh = req.Need.Linearizable; req.URI == "/events" {
			app := newAppEnd()
			answer.Stream = app
			return answer, app.send.Close()
		} else if noStreams && exchange.AsksForStreams.In(req.Header) {
			exchange.NoStreams.Set(answer.Header)
		}
		return answer, nil
	})
	// browse returns what the browser does when the answer arrives.
	browse := func(path string, wantFresh bool) (arrive func()) {
		t.Helper()
		r := request("GET", path, "")
		for _, cookie := range jar.Cookies(shop) {
			r.AddCookie(cookie)
		}
		resp := w.do(r)
		expect(t, resp, 200, "")
		if fresh != wantFresh {
			t.Errorf("%s at version %d was linearizable: %v", path, version, fresh)
		}
		return func() { jar.SetCookies(shop, resp.Cookies()) }
	}

	slow := browse("/session", false)
	browse("/events", true)()
	slow()
	browse("/eventual", false)()
	browse("/session", true)()

	noStreams = true
	slow = browse("/session", true)
	browse("/events", true)()
	slow() // It drops the mark of the first stream only.
	browse("/session", true)()
	browse("/session", false)()

	noStreams = false
	token := w.do(request("GET", "/events", "")).Header.Get(headerSession)
	for range 2 {
		if token = w.do(request("GET", "/session", "", headerSession, token)).Header.Get(headerSession); !fresh {
			t.Error("the header has lost the mark")
		}
	}
}

func readFrame(r io.Reader) ws.Frame {
	h := testkit.Must(ws.ReadHeader(r))
	return ws.Frame{Header: h, Payload: testkit.Must(io.ReadAll(io.LimitReader(r, h.Length)))}
}

// A request whose body is on disk keeps a stream to its primary until it is answered, and a long poll may be one.
func TestNoCrowdOfClientsCanTakeAllTheStreamsToANode(t *testing.T) {
	closing := New(Config{}).transfers.maxBytes / stream.WindowBytes // ended at the primary, with bytes left for a slow client
	if most := DefaultMaxNodeRequests + stream.MaxNodeStreams + closing; most > peer.MaxStreams*3/4 {
		t.Errorf("clients can keep %d of %d streams open, which leaves too few for other tenants and for copies", most, peer.MaxStreams)
	}
}

// A deposed primary may serve session reads, and would not have what the stream has shown.
func TestAStreamMarksTheSessionOfAServiceWithoutReaders(t *testing.T) {
	w := newWorld(t)
	w.svc.Spec.Readers = spec.ReadersNone
	var fresh bool
	w.set("a", func(_ context.Context, req *exchange.Request) (*exchange.Answer, error) {
		answer := &exchange.Answer{Status: 200, Version: 1, Header: http.Header{}}
		if fresh = req.Need.Linearizable; req.URI == "/events" {
			app := newAppEnd()
			answer.Stream = app
			return answer, app.send.Close()
		}
		return answer, nil
	})
	w.do(request("GET", "/session", ""))
	if fresh {
		t.Fatal("a session read is linearizable without a mark")
	}
	token := w.do(request("GET", "/events", "")).Header.Get(headerSession)
	w.do(request("GET", "/session", "", headerSession, token))
	if !fresh {
		t.Error("a session read that follows a stream is not linearizable")
	}
}
