package port

import (
	"bufio"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/fair"
	"github.com/driftwell/driftwell/internal/testkit"
)

var ample = Limits{Connections: 1000, MemoryBytes: 1 << 30}

// usePlain puts a plain port beneath a server that has not started.
func usePlain(s *Servers, server *httptest.Server, screen Screen) {
	server.Listener = testkit.Must(s.Plain(server.Config, LimitClients(server.Config, server.Listener, ample), screen))
}

// startServer starts net/http's server alone if s is nil.
func startServer(t testing.TB, s *Servers, handler http.HandlerFunc) *httptest.Server {
	server := httptest.NewUnstartedServer(handler)
	server.Config.ErrorLog = log.New(io.Discard, "", 0)
	if s != nil {
		s.Add(server.Config)
		usePlain(s, server, nil)
	}
	server.Start()
	t.Cleanup(server.Close)
	return server
}

func dialAndSend(t testing.TB, server *httptest.Server, text string) *net.TCPConn {
	conn := testkit.Must(net.Dial("tcp", server.Listener.Addr().String())).(*net.TCPConn)
	t.Cleanup(func() { _, _ = conn.SetLinger(0), conn.Close() })
	check(t, conn.SetDeadline(time.Now().Add(time.Minute)))
	_, _ = io.WriteString(conn, text) // The server may have refused it already.
	return conn
}

// transcript describes each answer that a client gets to text.
func transcript(t testing.TB, server *httptest.Server, text string) (all string) {
	conn := dialAndSend(t, server, text)
	_ = conn.CloseWrite()
	for answers := bufio.NewReader(conn); ; {
		r, err := http.ReadResponse(answers, nil)
		if err != nil {
			return all
		} else if r.Header["Handled"] == nil { // The servers word their own refusals differently.
			return all + "refused"
		}
		body, err := io.ReadAll(r.Body)
		dates := len(r.Header["Date"])
		delete(r.Header, "Date")
		all += fmt.Sprintf("%d %q %d %d %v %q %v\n", r.StatusCode, r.Header, dates, r.ContentLength, r.Close, body, err)
	}
}

func FuzzAPlainPortReadsRequestsAsTheServerDoes(f *testing.F) {
	const host = " HTTP/1.1\r\nHost: a\r\n"
	for _, rest := range []string{
		"\r\n", "Content-Length: 2\r\n\r\nhi", "Content-Length: 3\r\n\r\nhi", "Content-Length: 1\r\n\r\nhi",
		"Content-Length : 2\r\n\r\n", "Content-Length: 2\r\nContent-Length: 2\r\n\r\nhi", "Host: b\r\n\r\n",
		"Transfer-Encoding: chunked\r\nContent-Length: 5\r\n\r\n0\r\n\r\n", "A: b\r\n c\r\nPragma: no-cache\n\n",
		"A: \x7f\r\n\r\n", "A: \x00\r\n\r\n", ": a\r\n\r\n", "Expect: x\r\n\r\n", "Connection: close\r\n\r\n",
		"Trailer: A\r\n\r\n", "\r\nGET /next" + host + "\r\n",
	} {
		f.Add("POST /a%2F?b" + host + rest)
	}
	f.Add("GET http://b/ HTTP/1.1\r\n\r\n")
	f.Add("GET / HTTP/1.1\r\nHost: a b\r\n\r\n")
	f.Add("GET / HTTP/1.1\r\n\r\n")
	echo := func(w http.ResponseWriter, r *http.Request) {
		body, err := io.ReadAll(r.Body)
		w.Header().Set("Handled", "yes")
		_, _ = fmt.Fprintf(w, "%q %q %q %q %q %d %q %v",
			r.Method, r.RequestURI, r.URL, r.Host, r.Header, r.ContentLength, body, err != nil)
	}
	ours, theirs := startServer(f, new(Servers), echo), startServer(f, nil, echo)
	f.Fuzz(func(t *testing.T, text string) {
		if got, want := transcript(t, ours, text), transcript(t, theirs, text); got != want && len(text) < 4<<10 {
			t.Errorf("got\n%s\nwant\n%s", got, want)
		}
	})
}

// Each byte of steps is a write of 64 times as many bytes, except that zero is a flush.
func FuzzAPlainPortFramesAnswersAsTheServerDoes(f *testing.F) {
	for _, status := range []uint16{200, 204, 304, 799} {
		for _, steps := range []string{"", "\x01", "\x01\x00\x01", "\x20", "\x20\x01", "\xff\xff", "\x00"} {
			for _, shortBy := range []int8{-1, 0, 1} {
				f.Add(status, "Set-Cookie", "a\r\nB: c", shortBy, []byte(steps))
			}
		}
		f.Add(status, "Content-Type", "text/css", int8(0), []byte{1})
		f.Add(status, "Connection", "close", int8(0), []byte{1})
		f.Add(status, "A\r\nB", "c", int8(0), []byte{1})
	}
	handlers := make(chan http.HandlerFunc, 2)
	next := func(w http.ResponseWriter, r *http.Request) { (<-handlers)(w, r) }
	ours, theirs := startServer(f, new(Servers), next), startServer(f, nil, next)
	f.Fuzz(func(t *testing.T, status uint16, name, value string, shortBy int8, steps []byte) {
		name = http.CanonicalHeaderKey(name)
		setsFraming := name == "Content-Length" || name == "Transfer-Encoding" || strings.HasPrefix(name, "Trailer")
		if isFinal := status >= 200 && status <= 999; !isFinal || setsFraming || len(steps) > 16 {
			return
		}
		handler := func(w http.ResponseWriter, _ *http.Request) {
			length := int(shortBy)
			for _, step := range steps {
				length += 64 * int(step)
			}
			w.Header().Set(name, value)
			w.Header().Set("Handled", "yes")
			if shortBy >= 0 {
				w.Header().Set("Content-Length", fmt.Sprint(length))
			}
			w.WriteHeader(int(status))
			for _, step := range steps {
				if _, _ = w.Write([]byte(strings.Repeat("x", 64*int(step)))); step == 0 {
					_ = http.NewResponseController(w).Flush()
				}
			}
		}
		handlers <- handler
		handlers <- handler
		if got, want := transcript(t, ours, plainGet), transcript(t, theirs, plainGet); got != want {
			t.Errorf("got\n%.400s\nwant\n%.400s", got, want)
		}
	})
}

const plainGet = "GET / HTTP/1.1\r\nHost: a\r\n\r\n"

func TestOnlyPlainRequestsSkipTheServer(t *testing.T) {
	server := startServer(t, new(Servers), func(w http.ResponseWriter, _ *http.Request) {
		_, skipped := w.(*response)
		_, _ = fmt.Fprint(w, skipped)
	})
	conn := dialAndSend(t, server, "")
	answers := bufio.NewReader(conn)
	for _, step := range [][2]string{
		{"POST / HTTP/1.1\r\nHost: a\r\nContent-Length: 2\r\n\r\nhi", "true"},
		{"\r\n" + plainGet, "true"},
		{"POST / HTTP/1.1\r\nHost: a\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n\r\n", "false"},
	} {
		testkit.Must(io.WriteString(conn, step[0]))
		if _, skipped := read(t, answers); skipped != step[1] {
			t.Errorf("%q got %q", step[0], skipped)
		}
	}
	// The server keeps a request whose first byte comes while it still watches the connection for the last.
	for skipped := ""; skipped != "true"; _, skipped = read(t, answers) {
		testkit.Must(io.WriteString(conn, plainGet))
	}
}

func TestUnderTLSTooOnlyPlainRequestsSkipTheServer(t *testing.T) {
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, skipped := w.(*response)
		_, _ = fmt.Fprint(w, r.Proto, " ", skipped, " ", r.TLS.HandshakeComplete, strings.Repeat(" ", 1<<20))
	}))
	model := httptest.NewTLSServer(nil)
	model.Close()
	config := &tls.Config{Certificates: model.TLS.Certificates, NextProtos: []string{"h2", "http/1.1"}}
	diverter := Divert(LimitClients(server.Config, server.Listener, ample), config, Diversion{
		Wants: func(string) bool { return false }, HandshakeTimeout: time.Minute,
	})
	server.Listener = testkit.Must(new(Servers).Plain(server.Config, diverter, nil))
	server.Start()
	defer server.Close()
	for want, body := range map[string]io.Reader{
		"HTTP/1.1 true true": nil, "HTTP/1.1 false true": io.MultiReader(strings.NewReader("chunked")),
		"HTTP/2.0 false true": nil,
	} {
		transport := model.Client().Transport.(*http.Transport).Clone()
		transport.ForceAttemptHTTP2, transport.TLSNextProto = strings.HasPrefix(want, "HTTP/2"), nil
		request := testkit.Must(http.NewRequest(http.MethodPost, "https://"+server.Listener.Addr().String(), body))
		answer := testkit.Must(transport.RoundTrip(request))
		if got := strings.TrimSpace(string(testkit.Must(io.ReadAll(answer.Body)))); got != want {
			t.Errorf("got %q, want %q", got, want)
		}
		check(t, answer.Body.Close())
		transport.CloseIdleConnections()
	}
}

func TestARequestThatSkipsTheServerEndsWithItsClientOrItsNode(t *testing.T) {
	ended, end := context.WithCancel(t.Context())
	end()
	for name, interrupt := range map[string]func(*Servers, *net.TCPConn, *fair.Place){
		"hang-up": func(_ *Servers, conn *net.TCPConn, _ *fair.Place) { _ = conn.Close() },
		"reset":   func(_ *Servers, conn *net.TCPConn, _ *fair.Place) { _, _ = conn.SetLinger(0), conn.Close() },
		"shed":    func(_ *Servers, _ *net.TCPConn, place *fair.Place) { place.End() },
		"stop": func(s *Servers, conn *net.TCPConn, _ *fair.Place) {
			if err := s.Stop(ended); err == nil {
				t.Error("a stop that gave up on a request reported nothing")
			}
			if _, body := read(t, bufio.NewReader(conn)); body != http.ErrServerClosed.Error() {
				t.Errorf("its last word was %q", body)
			}
		},
	} {
		t.Log(name)
		s, places := new(Servers), make(chan *fair.Place)
		conn := dialAndSend(t, startServer(t, s, func(w http.ResponseWriter, r *http.Request) {
			places <- fair.PlaceOf(r.Context())
			<-r.Context().Done()
			_, _ = fmt.Fprint(w, context.Cause(r.Context()))
		}), plainGet)
		interrupt(s, conn, <-places)
		testkit.Await(t, "the request ends", func() bool { return s.running.Load() == 0 })
	}
}

func TestAnAnswerThatItsHandlerAbandonsDoesNotLookWhole(t *testing.T) {
	server := startServer(t, new(Servers), func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Handled", "yes")
		_ = http.NewResponseController(w).Flush()
		panic(http.ErrAbortHandler)
	})
	if got := transcript(t, server, plainGet); !strings.HasSuffix(got, io.ErrUnexpectedEOF.Error()+"\n") {
		t.Errorf("got %s", got)
	}
}

func TestAnAnswerThatSkipsTheServerKeepsItsDeadline(t *testing.T) {
	failed := make(chan error)
	dialAndSend(t, startServer(t, new(Servers), func(w http.ResponseWriter, _ *http.Request) {
		err := w.(*response).SetWriteDeadline(time.Now())
		for err == nil {
			_, err = w.Write(make([]byte, 1<<16))
		}
		failed <- err
	}), plainGet)
	if err := <-failed; !os.IsTimeout(err) {
		t.Errorf("a write to a client that takes nothing ended with %v", err)
	}
}

func TestAConnectionThatIsIdleAfterSkippingTheServerIsClosed(t *testing.T) {
	server := httptest.NewUnstartedServer(http.NotFoundHandler())
	server.Config.IdleTimeout = 50 * time.Millisecond
	usePlain(new(Servers), server, nil)
	server.Start()
	defer server.Close()
	if all, err := io.ReadAll(dialAndSend(t, server, plainGet)); err != nil || len(all) == 0 {
		t.Errorf("got %q, and then %v", all, err)
	}
}
