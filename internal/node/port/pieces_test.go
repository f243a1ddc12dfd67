package port

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/testkit"
)

// scripted is a connection whose reads return given pieces, so that a test chooses where each one ends.
type scripted struct {
	net.Conn
	pieces []string
}

func (c *scripted) NetConn() net.Conn { return c.Conn }

func (c *scripted) Read(p []byte) (int, error) {
	if len(p) == 1 { // The server only watches for the client to leave.
		return c.Conn.Read(p)
	}
	c.pieces = slices.DeleteFunc(c.pieces, func(piece string) bool { return piece == "" })
	if len(c.pieces) == 0 {
		return 0, io.EOF
	}
	n := copy(p, c.pieces[0])
	c.pieces[0] = c.pieces[0][n:]
	return n, nil
}

type scriptedListener struct {
	net.Listener
	scripts chan []string
}

func (l scriptedListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &scripted{conn, <-l.scripts}, nil
}

// obey describes its request in a field, and frames its response as the query says.
func obey(w http.ResponseWriter, r *http.Request) {
	body, err := io.ReadAll(r.Body)
	query := r.URL.Query()
	h := w.Header()
	seen := []any{r.Method, r.RequestURI, r.Host, r.Header, fmt.Sprint(r.ContentLength, err), body}
	h.Set("Seen", fmt.Sprintf("%q", seen))
	h["Echo"], h["Date"] = query["echo"], nil
	if length, err := strconv.ParseUint(query.Get("length"), 10, 16); err == nil {
		h.Set("Content-Length", fmt.Sprint(length))
	}
	if !query.Has("sniff") {
		h["Content-Type"] = query["type"]
	}
	if query.Has("close") {
		h.Set("Connection", "close")
	}
	status, _ := strconv.Atoi(query.Get("status"))
	w.WriteHeader(min(max(status, 200), 999))
	for _, step := range query["w"][:min(len(query["w"]), 8)] {
		if size, err := strconv.ParseUint(step, 10, 14); err == nil {
			_, _ = w.Write(bytes.Repeat([]byte("x"), int(size)))
		} else if _ = http.NewResponseController(w).Flush(); step == "abort" {
			panic(http.ErrAbortHandler)
		}
	}
}

// newPlayer returns a function that sends pieces to a server, and lists the responses as a client reads them.
func newPlayer(f *testing.F, hasShortcut bool) func(pieces []string) []string {
	server := &http.Server{Handler: http.HandlerFunc(obey), ErrorLog: log.New(io.Discard, "", 0)}
	server.DisableGeneralOptionsHandler = true
	f.Cleanup(func() { _ = server.Close() })
	scripts := make(chan []string, 1)
	listener := LimitClients(server, testkit.Must(net.Listen("tcp", "127.0.0.1:0")), ample)
	if listener = (scriptedListener{listener, scripts}); hasShortcut {
		listener = testkit.Must(new(Servers).Plain(server, listener, nil))
	}
	go func() { _ = server.Serve(listener) }()
	return func(pieces []string) []string {
		scripts <- append([]string{plainGet}, pieces...)
		conn := testkit.Must(net.Dial("tcp", listener.Addr().String())).(*net.TCPConn)
		defer conn.Close()
		_, _ = conn.SetLinger(0), conn.SetDeadline(time.Now().Add(time.Minute))
		all, _ := io.ReadAll(conn) // A reset ends it too.
		return listResponses(all)
	}
}

func listResponses(all []byte) (list []string) {
	for r := bufio.NewReader(bytes.NewReader(all)); ; {
		if _, err := r.Peek(1); err != nil {
			return list
		}
		response, err := http.ReadResponse(r, nil)
		if err != nil {
			return append(list, "unreadable")
		}
		if response.Header["Seen"] == nil && response.StatusCode >= http.StatusBadRequest {
			return append(list, "refused") // in words that differ on purpose
		}
		body, err := io.ReadAll(response.Body)
		framing := fmt.Sprint(response.ContentLength, response.TransferEncoding, response.Close, err)
		list = append(list, fmt.Sprintf("%s %q %s %q", response.Status[:3], response.Header, framing, body))
	}
}

// FuzzAPlainPortTakesTurnsWithTheServer sends the same bytes to a server with the shortcut and to one without.
// A vertical bar marks the end of a read.
func FuzzAPlainPortTakesTurnsWithTheServer(f *testing.F) {
	for _, query := range []string{
		"", "w=5", "w=2048", "w=2049", "w=2000&w=2000&w=9000", "w=5&w=flush&w=0&w=6", "w=flush", "w=5&w=abort",
		"length=5&w=5", "length=5&w=4", "length=5&w=6", "length=5&w=5&w=1", "length=9000&w=9000", "length=0",
		"status=204&length=0", "status=204&w=3", "status=304&length=7&type=a&w=7", "status=304&w=flush", "status=799",
		"close&w=1", "sniff&w=3", "sniff&w=3000", "sniff&length=3&w=3", "sniff", "echo=a%0d%0aEvil:+b&echo=+c+",
	} {
		f.Add("GET /?" + query + " HTTP/1.1\r\nHost: a\r\n\r\n|" + plainGet)
	}
	for _, rest := range []string{
		"\r\n", "\n", "Content-Length: 2\r\n\r\nhi", "Content-Length: 2\r\n\r\n|hi", "Content-Length: 2\r\n\r\nhi|\r\n",
		"Content-Length: 2\r\n\r\nhi\r\n", "Content-Length: 27\r\n\r\n", "Content-Length : 27\r\n\r\n", "Host: b\r\n\r\n",
		"Content-Length: 2\r\nContent-Length: 3\r\n\r\nhi", "Content-Length: +2\r\n\r\nhi", "A: b\r\n c\r\n\r\n",
		"Transfer-Encoding: chunked\r\n\r\n0\r\n\r\n", "Transfer-Encoding: chunked\r\nContent-Length: 5\r\n\r\n0\r\n\r\n",
		"Transfer-Encoding: identity\r\n\r\n", "Expect: 100-continue\r\nContent-Length: 2\r\n\r\nhi", "Expect: x\r\n\r\n",
		"Connection: close\r\n\r\n", "Connection: a close\r\n\r\n", "Connection: Keep-Alive\r\n\r\n", "A: \x00\r\n\r\n",
		"\r\n" + plainGet, "\r\nGET / HTTP/1.1\r\n", "\r\nG", "\r\n|\r\n\r\n\r\n", "\r\n|\r|\n",
	} {
		f.Add("POST / HTTP/1.1\r\nHost: a\r\n" + rest + "|" + plainGet + "|" + plainGet)
	}
	for _, head := range []string{
		"GET / HTTP/1.1", "GET / HTTP/1.1\r\nHost: a b", "GET http://a/ HTTP/1.1", "OPTIONS * HTTP/1.1\r\nHost: a",
		"GET / HTTP/1.0\r\nHost: a\r\nConnection: keep-alive", "GET / HTTP/1.2\r\nHost: a",
	} {
		f.Add(head + "\r\n\r\n|" + plainGet)
	}
	f.Add("0")
	withShortcut, without := newPlayer(f, true), newPlayer(f, false)
	f.Fuzz(func(t *testing.T, script string) {
		if strings.Contains(strings.ReplaceAll(script, "|", ""), "HEAD") || len(script) > 4000 {
			t.Skip("the responses cannot be told apart, or the server might read a single byte")
		}
		pieces := strings.Split(script, "|")
		got, want := withShortcut(pieces), without(pieces)
		// The server ignores empty lines after the last POST that it has seen, whatever the shortcut served since.
		startsBlank := func(piece string) bool { return strings.IndexAny(piece, "\r\n") == 0 }
		if last := len(want) - 1; want[last] == "refused" && slices.ContainsFunc(pieces, startsBlank) {
			got, want = got[:min(last, len(got))], want[:last]
		}
		// The server itself refuses a scrap that ends a connection only if it has seen no request there.
		if slices.Equal(got, append(want, "refused")) {
			return
		}
		if !slices.Equal(got, want) {
			t.Errorf("with the shortcut:\n%s\nwithout:\n%s", strings.Join(got, "\n"), strings.Join(want, "\n"))
		}
	})
}
