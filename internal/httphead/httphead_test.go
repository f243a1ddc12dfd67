package httphead

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/testkit"
)

// Each is the end of a head, with what follows. Those of plain are to be read, and those of unusual declined.
var (
	plain = []string{
		"Content-Length: 2\r\n\r\nhi", "content-length:\t0 \r\nA: 1\r\na:\r\nB: \xff\r\n\r\n",
		"Content-Length: 0\r\nPragma: no-cache\r\nConnection: Keep-Alive\r\n\r\n",
		"Content-Length: 0\r\nCookie: " + strings.Repeat("x", maxSharedBytes) + "\r\n\r\n",
	}
	unusual = []string{
		"Content-Length : 2\r\n\r\nhi", "Content-Length: 2\r\nContent-Length: 2\r\n\r\nhi", "Content-Length: +2\r\n\r\nhi",
		"Content-Length:\r\n\r\n", "Transfer-Encoding: chunked\r\nContent-Length: 5\r\n\r\n0\r\n\r\n",
		"Content-Length: 0\r\nA: b\r\n c\r\n\r\n", "Content-Length: 0\r\nA: b\nB: c\r\n\r\n", "Content-Length: 0\n\n\r\n\r\n",
		"Content-Length: 0\r\nA: \x00\r\n\r\n", "Content-Length: 0\r\n: a\r\n\r\n", "Content-Length: 0\r\nA: b\rB: c\r\n\r\n",
		"Content-Length: 0\r\nConnection: close\r\n\r\n", "Content-Length: 0\r\nTrailer: A\r\n\r\n", "Content-Length: 0\r\n",
	}
)

const requestStart, responseStart = "POST /a%2F?b HTTP/1.1\r\nHost: a\r\n", "HTTP/1.1 200 OK\r\n"

func TestOnlyPlainHeadsAreRead(t *testing.T) {
	for wanted, ends := range map[bool][]string{true: plain, false: unusual} {
		for _, end := range ends {
			response, _ := Response([]byte(responseStart + end))
			if request := Request([]byte(requestStart + end)); (request != nil) != wanted || (response != nil) != wanted {
				t.Errorf("%q gave %v and %v", end, request, response)
			}
		}
	}
}

func costOf(text []byte) testkit.Cost {
	return testkit.Cost{CPU: time.Second, AllocatedBytes: 1<<20 + 200*len(text)}
}

func addSeeds(f *testing.F, starts ...string) {
	for _, start := range starts {
		for _, end := range append(append([]string{"\r\n", "Host: b\r\n\r\n"}, plain...), unusual...) {
			f.Add([]byte(start + end))
		}
	}
}

func FuzzARequestIsReadAsNetHTTPReadsIt(f *testing.F) {
	addSeeds(f, requestStart, "GET http://b/ HTTP/1.1\r\nHost: a\r\n", "GET / HTTP/1.0\r\nHost: a\r\n",
		"GET  / HTTP/1.1\r\n")
	describe := func(r *http.Request) string {
		body, err := io.ReadAll(r.Body)
		return fmt.Sprintf("%q %q %#v %q %q %q %d %v %q %q %v %v", r.Method, r.RequestURI, r.URL, r.Proto, r.Host, r.Header,
			r.ContentLength, r.Close, r.TransferEncoding, body, err, r.Trailer)
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		var ours *http.Request
		buffer := bytes.Clone(text)
		costOf(text).Bound(t, func() { ours = Request(buffer) })
		if ours == nil {
			return
		}
		clear(buffer)
		source := bufio.NewReader(bytes.NewReader(text))
		theirs, err := http.ReadRequest(source)
		if err != nil {
			t.Fatal(err)
		}
		got, want := describe(ours), describe(theirs)
		if rest, _ := io.ReadAll(source); got != want || len(rest) > 0 {
			t.Errorf("got\n%s\nwant\n%s\nand then %q", got, want, rest)
		}
	})
}

func FuzzAResponseIsReadAsNetHTTPReadsIt(f *testing.F) {
	addSeeds(f, responseStart, "HTTP/1.1 204\r\n", "HTTP/1.1  200 OK\r\n", "HTTP/1.1 999\r\n", "HTTP/1.0 200 OK\r\n")
	describe := func(r *http.Response) string {
		return fmt.Sprintf("%q %d %q %d %v %q",
			r.Status, r.StatusCode, r.Header, r.ContentLength, r.Close, r.TransferEncoding)
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		var ours *http.Response
		var headBytes int
		costOf(text).Bound(t, func() { ours, headBytes = Response(text) })
		if ours == nil {
			return
		}
		source := bufio.NewReader(bytes.NewReader(text))
		theirs, err := http.ReadResponse(source, nil)
		if err != nil {
			t.Fatal(err)
		}
		got, want := describe(ours), describe(theirs)
		if rest, _ := io.ReadAll(source); got != want || len(rest) != len(text)-headBytes {
			t.Errorf("got\n%s\nwant\n%s\nand then %q", got, want, rest)
		}
	})
}

func FuzzAHeaderIsWrittenAsNetHTTPWritesIt(f *testing.F) {
	f.Add("A", " b\r\nC: d\n", "Skipped", "\xff")
	f.Add("A\r\nB", "c", "b", "")
	f.Fuzz(func(t *testing.T, name, value, otherName, otherValue string) {
		h := http.Header{name: {value, otherValue}, otherName: {otherValue}, "Flag": nil}
		var want bytes.Buffer
		testkit.Check(t, h.WriteSubset(&want, map[string]bool{"Skipped": true}))
		if got := Append(nil, h, func(name string) bool { return name == "Skipped" }); string(got) != want.String() {
			t.Errorf("got %q, want %q", got, &want)
		}
	})
}
