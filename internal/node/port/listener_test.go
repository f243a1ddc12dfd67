package port

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"github.com/driftwell/driftwell/internal/fair"
	"github.com/driftwell/driftwell/internal/socket"
	"github.com/driftwell/driftwell/internal/testkit"
)

const slots = 8

// crowded is a server with few slots and no deadlines. It serves /wait until finish is closed.
type crowded struct {
	*httptest.Server
	t               *testing.T
	arrived, finish chan struct{}
}

func newCrowded(t *testing.T, secure bool) *crowded {
	return newLimited(t, secure, Limits{Connections: slots, MemoryBytes: 1 << 30})
}

func newLimited(t *testing.T, secure bool, limits Limits) *crowded {
	c := &crowded{t: t, arrived: make(chan struct{}, 1), finish: make(chan struct{})}
	c.Server = httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch r.URL.Path {
		case "/wait":
			fair.PlaceOf(r.Context()).BeginServing()
			defer fair.PlaceOf(r.Context()).EndServing()
			c.arrived <- struct{}{}
			<-c.finish
		case "/weight":
			w.Header().Set("Weight", fmt.Sprint(fair.PlaceOf(r.Context()).Weight()))
		case "/connection":
			w.Header().Set("Extra", fmt.Sprint(connOf(r).extraPlaces.Load()))
		case "/upload":
			_, _ = io.Copy(io.Discard, r.Body)
		case "/endless":
			for err := error(nil); err == nil; {
				_, err = w.Write(make([]byte, 1<<16))
			}
		default:
			http.NotFound(w, r)
		}
	}))
	c.Config.ErrorLog = log.New(io.Discard, "", 0)
	c.Listener = LimitClients(c.Config, c.Listener, limits)
	t.Cleanup(func() { _ = c.Config.Close() })
	c.EnableHTTP2 = secure
	if secure {
		c.TLS = &tls.Config{NextProtos: []string{"h2", "http/1.1"}}
		c.StartTLS()
	} else {
		c.Listener = testkit.Must(new(Servers).Plain(c.Config, c.Listener, nil))
		c.Start()
	}
	return c
}

// send opens a connection from 127.0.0.host, and writes text to it unless it is shed first.
func (c *crowded) send(host byte, handshake bool, text string) net.Conn {
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, host)}}
	conn := testkit.Must(dialer.Dial("tcp", c.Listener.Addr().String()))
	c.t.Cleanup(func() { _ = conn.Close() })
	_ = conn.SetDeadline(time.Now().Add(time.Minute))
	speaker := conn
	if handshake {
		speaker = tls.Client(conn, &tls.Config{InsecureSkipVerify: true})
	}
	_, _ = io.WriteString(speaker, text)
	return speaker
}

func (c *crowded) expectAnswer(who string, conn net.Conn) {
	c.t.Helper()
	if _, err := http.ReadResponse(bufio.NewReader(conn), nil); err != nil {
		c.t.Fatalf("%s got no answer: %v", who, err)
	}
}

func TestStalledClientsMakeWayAndHonestOnesDoNot(t *testing.T) {
	const unsent = "Host: a\r\nContent-Length: 9\r\n\r\n"
	for name, stall := range map[string]string{
		"a handshake or a head":  "",
		"half of a head":         "GET / HTTP/1.1\r\n",
		"a body that is read":    "POST /upload HTTP/1.1\r\n" + unsent,
		"a body that is refused": "POST / HTTP/1.1\r\n" + unsent,
		"OPTIONS *":              "OPTIONS * HTTP/1.1\r\n" + unsent,
		"an unknown expectation": "POST / HTTP/1.1\r\nExpect: x\r\n" + unsent,
		"an answer":              "GET /endless HTTP/1.1\r\nHost: a\r\n\r\n",
	} {
		for _, secure := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, TLS %v", name, secure), func(t *testing.T) {
				t.Parallel()
				c := newCrowded(t, secure)
				// This client has the attacker's address, so only being served protects it.
				served := c.send(2, secure, "GET /wait HTTP/1.1\r\nHost: a\r\n\r\n")
				<-c.arrived
				// Each piece of this upload excuses a pause of ten seconds.
				const rounds, pieceBytes = 5 * slots, 16 << 10
				slow := c.send(1, secure, fmt.Sprintf("POST /upload HTTP/1.1\r\nHost: a\r\nContent-Length: %d\r\n\r\n", (rounds+1)*pieceBytes))
				piece := strings.Repeat("x", pieceBytes)
				for range rounds {
					testkit.Must(io.WriteString(slow, piece))
					c.send(2, secure && stall != "", stall)
				}
				c.expectAnswer("a newcomer", c.send(3, secure, "GET / HTTP/1.1\r\nHost: a\r\nCookie: "+piece+"\r\n\r\n"))
				testkit.Must(io.WriteString(slow, piece))
				c.expectAnswer("a slow client", slow)
				close(c.finish)
				c.expectAnswer("a client that was being served", served)
			})
		}
	}
}

func TestLongHeadsAreShedBeforeTheyTakeTheMemory(t *testing.T) {
	const attackers, headBytes, fitting = 40, 60_000, 4
	for _, secure := range []bool{false, true} {
		c := newLimited(t, secure, Limits{Connections: 1000, MemoryBytes: fitting * headBytes * headGrowth})
		var shed atomic.Int64
		for range attackers {
			conn := c.send(2, secure, "GET / HTTP/1.1\r\n"+strings.Repeat("a:b\r\n", headBytes/5))
			go func() {
				if _, err := conn.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
					shed.Add(1)
				}
			}()
		}
		testkit.Await(t, "only the heads that fit are left", func() bool { return shed.Load() >= attackers-fitting })
		c.expectAnswer("a newcomer", c.send(1, secure, "GET / HTTP/1.1\r\nHost: a\r\n\r\n"))
	}
}

func TestAPortWhoseClientsAreAllServedTakesNoMore(t *testing.T) {
	c := newCrowded(t, false)
	var served []net.Conn
	for range slots {
		served = append(served, c.send(1, false, "GET /wait HTTP/1.1\r\nHost: a\r\n\r\n"))
		<-c.arrived
	}
	if answer, _ := io.ReadAll(c.send(1, false, "GET / HTTP/1.0\r\n\r\n")); len(answer) > 0 {
		t.Errorf("a client past the limit got %q", answer)
	}
	close(c.finish)
	for _, conn := range served {
		c.expectAnswer("a client that was being served", conn)
	}
}

func TestStreamsThatStallDoNotPileUp(t *testing.T) {
	for _, path := range []string{"/", "/endless"} {
		c := newCrowded(t, true)
		deaf := c.Client().Transport.(*http.Transport).Clone()
		deaf.HTTP2 = &http.HTTP2Config{MaxReceiveBufferPerStream: 1}
		client := &http.Client{Transport: deaf}
		var served sync.WaitGroup
		served.Go(func() {
			if _, err := client.Head(c.URL + "/wait"); err != nil {
				t.Errorf("a stream that was being served got %v", err)
			}
		})
		<-c.arrived
		var stalled []*http.Response
		for range 25 * slots {
			stalled = append(stalled, testkit.Must(client.Get(c.URL+path)))
		}
		if _, err := io.ReadAll(testkit.Must(c.Client().Get(c.URL)).Body); err != nil {
			t.Errorf("a client that reads got %v", err)
		}
		kept := 0
		for _, response := range stalled {
			if _, err := io.ReadFull(response.Body, make([]byte, 10)); err == nil {
				kept++
			}
		}
		if kept > 2*slots {
			t.Errorf("the server kept %d answers to %s waiting", kept, path)
		}
		close(c.finish)
		served.Wait()
	}
}

func TestANewcomerGetsInAtTheAddressOfTheStalled(t *testing.T) {
	c := newCrowded(t, false)
	for range 3 * slots {
		c.send(2, false, "")
	}
	c.expectAnswer("a newcomer", c.send(2, false, "GET / HTTP/1.1\r\nHost: a\r\n\r\n"))
}

// accepter returns a function that connects from 127.0.0.host to a port with those limits, and returns the server's end.
func accepter(t *testing.T, limits Limits) func(host byte) net.Conn {
	limits.MemoryBytes = 1 << 30
	c := &crowded{t: t, Server: &httptest.Server{Listener: LimitClients(&http.Server{}, testkit.Must(net.Listen("tcp", "127.0.0.1:0")), limits)}}
	t.Cleanup(func() { _ = c.Listener.Close() })
	return func(host byte) net.Conn {
		c.send(host, false, "")
		conn := testkit.Must(c.Listener.Accept())
		t.Cleanup(func() { _ = conn.Close() })
		return conn
	}
}

func countOpen(conns ...net.Conn) (open int) {
	for _, conn := range conns {
		if conn.SetDeadline(time.Time{}) == nil {
			open++
		}
	}
	return open
}

func TestClosingTwiceFreesOneSlot(t *testing.T) {
	accept := accepter(t, Limits{Connections: 2})
	first := accept(1)
	check(t, errors.Join(first.Close(), first.Close()))
	if open := countOpen(accept(1), accept(1), accept(1)); open != 2 {
		t.Errorf("%d connections are open", open)
	}
}

func TestALoadBalancerIsNotTakenForOneGreedyClient(t *testing.T) {
	accept := accepter(t, Limits{Connections: slots, Proxies: []netip.Prefix{netip.MustParsePrefix("127.0.0.1/32")}})
	var proxied []net.Conn
	for range slots - 2 {
		conn := accept(1)
		testkit.Must(conn.Write(make([]byte, 16<<10))) // which excuses a pause of ten seconds
		proxied = append(proxied, conn)
	}
	for range slots {
		accept(2)
	}
	if open := countOpen(proxied...); open != len(proxied) {
		t.Errorf("%d of the load balancer's %d connections are left", open, len(proxied))
	}
}

// Progress is judged by writes, so what the kernel holds for a client must be little.
func TestWritesKeepInStepWithTheClient(t *testing.T) {
	conn := accepter(t, Limits{Connections: slots})(1)
	check(t, conn.SetWriteDeadline(time.Now().Add(100*time.Millisecond)))
	if n, _ := conn.Write(make([]byte, 32<<20)); n > 1<<20 {
		t.Errorf("%d bytes were written to a client that read none", n)
	}
}

func TestTrailersAreFewAndWeighed(t *testing.T) {
	for _, secure := range []bool{false, true} {
		c := newCrowded(t, secure)
		for trailers, want := range map[int]string{0: "light", 1: "heavy", maxTrailers + 1: "refused"} {
			r := testkit.Must(http.NewRequest(http.MethodPost, c.URL+"/weight", strings.NewReader("body")))
			if trailers > 0 {
				r.ContentLength, r.Trailer = -1, http.Header{}
			}
			for i := range trailers {
				r.Trailer.Set(fmt.Sprint("T", i), "x")
			}
			got := "heavy"
			if response, err := c.Client().Do(r); err != nil || response.Header["Driftwell-Error"] != nil {
				got = "refused"
			} else if response.Header.Get("Weight") == "1" {
				got = "light"
			}
			if got != want {
				t.Errorf("with TLS %v, a request with %d trailers is %s", secure, trailers, got)
			}
		}
	}
}

// frames opens an HTTP/2 connection.
func (c *crowded) frames() *http2.Framer {
	conn := tls.Client(c.send(2, false, ""), &tls.Config{InsecureSkipVerify: true, NextProtos: []string{http2.NextProtoTLS}})
	testkit.Must(io.WriteString(conn, http2.ClientPreface))
	frames := http2.NewFramer(conn, conn)
	check(c.t, frames.WriteSettings())
	return frames
}

func TestFramesFitTheWeightOfAConnection(t *testing.T) {
	settings := testkit.Must(newCrowded(t, true).frames().ReadFrame()).(*http2.SettingsFrame)
	if bytes, _ := settings.Value(http2.SettingMaxFrameSize); bytes > fair.PlaceBytes {
		t.Errorf("a frame may have %d bytes", bytes)
	}
}

// openStream sends a whole request for /wait, with more fields as pairs of name and value.
func openStream(t *testing.T, frames *http2.Framer, stream uint32, more ...string) {
	var head bytes.Buffer
	for pair := range slices.Chunk(append([]string{":method", "POST", ":scheme", "https", ":path", "/wait"}, more...), 2) {
		check(t, hpack.NewEncoder(&head).WriteField(hpack.HeaderField{Name: pair[0], Value: pair[1], Sensitive: true}))
	}
	check(t, frames.WriteHeaders(http2.HeadersFrameParam{
		StreamID: stream, BlockFragment: head.Bytes(), EndHeaders: true, EndStream: true,
	}))
}

// awaitFrames reads until so many frames of a type have come.
func awaitFrames(t *testing.T, frames *http2.Framer, kind http2.FrameType, count int) {
	t.Helper()
	for count > 0 {
		frame, err := frames.ReadFrame()
		if err != nil {
			t.Fatalf("the connection ended before %d more %v frames: %v", count, kind, err)
		} else if frame.Header().Type == kind {
			count--
		}
	}
}

func TestTooManyTrailersEndAConnectionOnlyAfterItsOtherStreams(t *testing.T) {
	c := newCrowded(t, true)
	finish := sync.OnceFunc(func() { close(c.finish) })
	defer finish()
	frames := c.frames()
	openStream(t, frames, 1)
	<-c.arrived
	var names []string
	for i := range maxTrailers + 1 {
		names = append(names, fmt.Sprint("t", i))
	}
	openStream(t, frames, 3, "trailer", strings.Join(names, ","))
	awaitFrames(t, frames, http2.FrameGoAway, 1)
	finish()
	for {
		if frame, err := frames.ReadFrame(); err != nil {
			t.Fatalf("the first request got no response: %v", err)
		} else if frame.Header().Type == http2.FrameHeaders && frame.Header().StreamID == 1 {
			return
		}
	}
}

// A browser would send the others again. The connection is in memory, so that the bubble's clock can run.
func TestOneResetStreamCostsTheOthersOfABusyConnectionNothing(t *testing.T) {
	testkit.Bubble(t, func(t *testing.T) {
		server := &http.Server{
			Handler:   http.HandlerFunc(func(http.ResponseWriter, *http.Request) { <-time.After(time.Minute) }),
			Protocols: new(http.Protocols),
		}
		server.Protocols.SetUnencryptedHTTP2(true)
		client, conn := net.Pipe()
		accepted := &pipeConn{Conn: conn}
		newLimiter(server, Limits{Connections: 1000, MemoryBytes: 1 << 30}).join(accepted, "ada", func() {})
		listener := make(pipeListener, 1)
		listener <- accepted
		go func() { _ = server.Serve(listener) }()
		defer func() { _ = server.Close(); <-time.After(time.Minute) }()

		testkit.Must(io.WriteString(client, http2.ClientPreface))
		frames := http2.NewFramer(client, client)
		check(t, frames.WriteSettings())
		for i := range uint32(maxConnStreams) {
			openStream(t, frames, 2*i+1)
		}
		check(t, frames.WriteRSTStream(1, http2.ErrCodeCancel))
		awaitFrames(t, frames, http2.FrameHeaders, maxConnStreams-1)
	})
}

type pipeConn struct {
	net.Conn
	tally
}

func (*pipeConn) ResetAtClose(bool) {}

type pipeListener chan net.Conn

func (l pipeListener) Accept() (net.Conn, error) {
	if conn, open := <-l; open {
		return conn, nil
	}
	return nil, net.ErrClosed
}

func (l pipeListener) Close() error { close(l); return nil }
func (pipeListener) Addr() net.Addr { return &net.TCPAddr{} }

func TestUnreadBytesCostOnlyTheirClient(t *testing.T) {
	const attackers = 40
	c := newLimited(t, false, Limits{Connections: 1000, MemoryBytes: 1 << 30})
	customer := c.send(1, false, "GET /endless HTTP/1.1\r\nHost: a\r\n\r\n")
	var stalled []net.Conn
	for range attackers { // Being served does not excuse what it sends meanwhile.
		stalled = append(stalled, c.send(2, false, "GET /wait HTTP/1.1\r\nHost: a\r\n\r\n"+strings.Repeat("x", 64<<10)))
		<-c.arrived
	}
	socket.ShedOver(1 << 20)
	close(c.finish)
	reset := 0
	for _, conn := range stalled {
		if _, err := conn.Read(make([]byte, 1)); err != nil {
			reset++
		}
	}
	if _, err := io.CopyN(io.Discard, customer, 8<<20); err != nil || reset < attackers/2 {
		t.Errorf("the stranger lost %d connections, and the customer's download gave %v", reset, err)
	}
}

// Such an answer ends with its connection. Over TLS even a reset would follow the notice of a clean end.
func TestAnAnswerThatIsGivenUpOverHTTP10DoesNotLookWhole(t *testing.T) {
	for _, secure := range []bool{false, true} {
		heard := make(chan struct{})
		server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			_, _ = io.WriteString(w, "working")
			_ = http.NewResponseController(w).Flush()
			<-heard
			if r.URL.Path == "/broken" {
				panic(http.ErrAbortHandler)
			}
		}))
		server.Listener = LimitClients(server.Config, server.Listener, Limits{Connections: slots, MemoryBytes: 1 << 30})
		if secure {
			server.StartTLS()
		} else {
			server.Start()
		}
		for _, path := range []string{"/whole", "/broken"} {
			conn := testkit.Must(net.Dial("tcp", server.Listener.Addr().String()))
			if secure {
				conn = tls.Client(conn, &tls.Config{InsecureSkipVerify: true})
			}
			testkit.Must(io.WriteString(conn, "GET "+path+" HTTP/1.0\r\n\r\n"))
			answer := testkit.Must(http.ReadResponse(bufio.NewReader(conn), nil))
			heard <- struct{}{}
			if _, err := io.ReadAll(answer.Body); (err == nil) != (path == "/whole") {
				t.Errorf("%s ended with %v; TLS: %v", path, err, secure)
			}
			_ = conn.Close()
		}
		server.Close()
	}
}

// The gateway learns from it how old a connection is.
func TestAServerKeepsItsOwnConnContext(t *testing.T) {
	t.Parallel()
	type key struct{}
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if r.Context().Value(key{}) == nil {
			t.Error("the request lacks what the server had noted")
		}
	}))
	server.Config.ConnContext = func(ctx context.Context, _ net.Conn) context.Context { return context.WithValue(ctx, key{}, true) }
	server.Listener = LimitClients(server.Config, server.Listener, Limits{Connections: 10, MemoryBytes: 1 << 30})
	server.Start()
	defer server.Close()
	_ = testkit.Must(server.Client().Get(server.URL)).Body.Close()
}
