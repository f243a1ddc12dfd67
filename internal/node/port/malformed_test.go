package port

import (
	"bufio"
	"encoding/json"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/driftwell/driftwell/internal/testkit"
)

var check = testkit.Check

func TestMalformedRequestsGetProblems(t *testing.T) {
	// An app may well answer with what looks like one of net/http's refusals.
	const lookalike = "HTTP/1.1 400 Bad Request\r\nContent-Type: text/plain; charset=utf-8\r\nConnection: close\r\n\r\n"
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Length", strconv.Itoa(len(lookalike)))
		w.(http.Flusher).Flush()
		_, _ = io.WriteString(w, lookalike)
	}))
	server.Config.MaxHeaderBytes = 1 << 10
	usePlain(new(Servers), server, nil)
	server.Start()
	defer server.Close()

	for request, want := range map[string]int{
		"nonsense\r\n\r\n":                                                    400,
		"GET / HTTP/1.1\r\n\r\n":                                              400,
		"GET /%zz HTTP/1.1\r\nHost: a\r\n\r\n":                                400,
		"POST / HTTP/1.1\r\nHost: a\r\nContent-Length: -1\r\n\r\n":            400,
		"GET / HTTP/1.1\r\nHost: " + strings.Repeat("a", 16<<10) + "\r\n\r\n": 431,
		"POST / HTTP/1.1\r\nHost: a\r\nTransfer-Encoding: zip\r\n\r\n":        501,
		"PUT / HTTP/1.0\r\ntransfer-Encoding: chunked\r\n\r\n0\r\n\r\n":       400,
		"GET / HTTP/3.0\r\nHost: a\r\n\r\n":                                   501,
	} {
		conn, err := net.Dial("tcp", server.Listener.Addr().String())
		check(t, err)
		_, err = io.WriteString(conn, "GET / HTTP/1.1\r\nHost: a\r\n\r\n"+request)
		check(t, err)
		answers := bufio.NewReader(conn)
		if _, body := read(t, answers); body != lookalike {
			t.Errorf("the app's answer became %q", body)
		}
		response, body := read(t, answers)
		var problem struct {
			Status int
			Code   string
		}
		check(t, json.Unmarshal([]byte(body), &problem))
		if response.StatusCode != want || problem.Status != want || problem.Code == "" || response.Header.Get("Driftwell-Error") != problem.Code {
			t.Errorf("%.60q: got %d %v %s", request, response.StatusCode, response.Header, body)
		}
		check(t, conn.Close())
	}
}

func read(t *testing.T, answers *bufio.Reader) (*http.Response, string) {
	t.Helper()
	response, err := http.ReadResponse(answers, nil)
	check(t, err)
	body, err := io.ReadAll(response.Body)
	check(t, err)
	return response, string(body)
}

func TestOnlyAnOldHeadWithAnEncodingIsFaulty(t *testing.T) {
	for text, want := range map[string]bool{
		"PUT /a/long/enough/path HTTP/1.0\r\nHost: a\r\nTransfer-Encoding: chunked\r\n\r\n": true,
		"PUT / HTTP/1.0\nContent-Length: 5\nTRANSFER-ENCODING:chunked\n\n":                  true,
		"PUT / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n":                              false,
		"POST / HTTP/1.0\r\nHost: a\r\n\r\n":                                                false,
		"PUT / HTTP/1.0\r\nContent-Length: 28\r\n\r\nTransfer-Encoding: chunked\r\n":        false,
	} {
		for size := 1; size <= len(text); size++ {
			var framing oldFraming
			for piece := range slices.Chunk([]byte(text), size) {
				framing.scan(piece)
			}
			if framing.isFaulty.Load() != want {
				t.Errorf("%q in pieces of %d is faulty: %t", text, size, !want)
			}
		}
	}
}
