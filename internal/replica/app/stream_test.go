package app

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httputil"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/testkit"
)

func TestWhichAnswersAreStreams(t *testing.T) {
	const (
		chunked = "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n"
		events  = chunked + "Content-Type: text/event-stream\r\n"
		limit   = 16 * downloadBytes
	)
	sized := func(bytes int) string { return fmt.Sprintf("HTTP/1.1 200 OK\r\nContent-Length: %d\r\n", bytes) }
	for name, c := range map[string]struct {
		head               string
		write              bool
		pieces, pieceBytes int
		gap                time.Duration
		isStream           bool
	}{
		"events":                    {events, false, 2, 1, time.Millisecond, true},
		"a write's few events":      {events, true, 2, 1, time.Millisecond, false},
		"a write's lasting events":  {events, true, 2, 1, streamAfter / 5, true},
		"a prompt answer":           {chunked, false, 3, 10, streamAfter / 5, false},
		"a trickle":                 {chunked, true, 10, 10, streamAfter / 3, true},
		"a download":                {chunked, false, 10, downloadBytes, streamAfter / 20, false},
		"a slow download":           {chunked, false, 10, downloadBytes, streamAfter / 3, true},
		"a file":                    {sized(limit), false, 16, downloadBytes, 0, false},
		"a slow file":               {sized(limit), true, 16, downloadBytes, 10 * time.Second, true},
		"a file past the limit":     {sized(2 * limit), false, 32, downloadBytes, 0, true},
		"a download past the limit": {chunked, false, 20, downloadBytes, 0, true},
		"a slow one with a length":  {"HTTP/1.1 200 OK\r\nContent-Length: 30\r\n", false, 3, 10, 2 * streamAfter, false},
	} {
		spool := testkit.Must(exchange.NewSpool(exchange.SpoolConfig{Dir: t.TempDir()}))
		testkit.Bubble(t, func(t *testing.T) {
			want := testkit.Noise(c.pieces * c.pieceBytes)
			app := &client{spool: spool, maxBodyBytes: limit, dial: func(context.Context) (net.Conn, error) {
				near, far := net.Pipe()
				go func() {
					testkit.Must(http.ReadRequest(bufio.NewReader(far)))
					testkit.Must(io.WriteString(far, c.head+"\r\n"))
					format, end := "%[2]s", ""
					if strings.HasPrefix(c.head, chunked) {
						format, end = "%x\r\n%s\r\n", "0\r\n\r\n"
					}
					for rest := bytes.NewBuffer(want); rest.Len() > 0; {
						time.Sleep(c.gap)
						testkit.Must(fmt.Fprintf(far, format, c.pieceBytes, rest.Next(c.pieceBytes)))
					}
					_, _ = io.WriteString(far, end) // without chunks, nobody may be reading
				}()
				return near, nil
			}}
			defer app.close()
			req := &exchange.Request{Method: http.MethodGet, URI: "/", Write: c.write, Header: http.Header{}}
			exchange.TakesStream.Set(req.Header)
			answer := testkit.Must(app.open(t.Context(), req, time.Now().Add(time.Minute), true))
			defer answer.Close()
			body := answer.Body.NewReader()
			if answer.Stream != nil {
				body = answer.Stream
			}
			if got, err := io.ReadAll(body); err != nil || !bytes.Equal(got, want) || (answer.Stream != nil) != c.isStream {
				t.Errorf("%s gave %d bytes of %d, and was a stream: %v; %v", name, len(got), len(want), answer.Stream != nil, err)
			}
		})
		if stats := spool.Stats(); stats != (exchange.SpoolStats{}) {
			t.Errorf("after %s the spool holds %+v", name, stats)
		}
	}
}

// stuttering times out before each byte.
type stuttering struct {
	io.Reader
	ready bool
}

func (s *stuttering) Read(p []byte) (int, error) {
	s.ready = !s.ready
	if s.ready {
		return 0, os.ErrDeadlineExceeded
	}
	return s.Reader.Read(p[:1])
}

// However its reads time out, a body is decoded as net/http does it.
func FuzzChunks(f *testing.F) {
	f.Add("2\r\nok\r\nA;name=value\r\n0123456789\r\n0\r\nTrailer: 1\r\n\r\n")
	f.Add("7fffffffffffffff\r\nendless")
	f.Fuzz(func(t *testing.T, body string) {
		c := &chunkedReader{r: bufio.NewReader(&stuttering{Reader: strings.NewReader(body + "\r\n\r\n")})}
		var got bytes.Buffer
		err := os.ErrDeadlineExceeded
		testkit.Cost{CPU: time.Second, AllocatedBytes: 1<<20 + 10*len(body)}.Bound(t, func() {
			for os.IsTimeout(err) {
				_, err = got.ReadFrom(c)
			}
		})
		want, wantErr := io.ReadAll(httputil.NewChunkedReader(strings.NewReader(body)))
		if wantErr == nil && !bytes.Equal(got.Bytes(), want) {
			t.Errorf("got %q (%v), want %q", got.Bytes(), err, want)
		}
	})
}

func TestStalledDownloadsLeaveRoomInTheSpool(t *testing.T) {
	const limit, spoolBytes = 1 << 20, 8 << 20
	want := string(testkit.Noise(2 * limit))
	c := serve(t, func(*http.Request) (string, bool) { return "HTTP/1.1 200 OK\r\n\r\n" + want, true })
	c.spool, c.maxBodyBytes = testkit.Must(exchange.NewSpool(exchange.SpoolConfig{Dir: t.TempDir(), DiskBytes: spoolBytes})), limit
	download := func(client string) *exchange.Answer {
		req := &exchange.Request{Method: http.MethodGet, URI: "/", Header: http.Header{"X-Forwarded-For": {client}}}
		exchange.TakesStream.Set(req.Header)
		answer, err := c.open(t.Context(), req, time.Now().Add(time.Minute), true)
		if err != nil {
			t.Fatalf("%s got %v", client, err)
		}
		t.Cleanup(answer.Close)
		return answer
	}
	var stalled []*exchange.Answer
	for range 2 * spoolBytes / limit {
		stalled = append(stalled, download("stranger"))
	}
	customer, whole := download("customer"), 0
	for _, answer := range stalled {
		if got, err := io.ReadAll(answer.Stream); err == nil && string(got) == want {
			whole++
		} else if err == nil || !strings.HasPrefix(want, string(got)) {
			t.Errorf("a download that was cut off gave %d bytes, and %v", len(got), err)
		}
	}
	if got := testkit.Must(io.ReadAll(io.LimitReader(customer.Stream, limit+1))); string(got) != want[:limit+1] || whole > spoolBytes/limit/2 {
		t.Errorf("the customer got %d bytes, and the stranger kept %d downloads", len(got), whole)
	}
	if stats := c.spool.Stats(); stats != (exchange.SpoolStats{}) {
		t.Errorf("the spool holds %+v for streams whose beginnings have been sent", stats)
	}
}

func TestTheAppIsHungUpOnWhenAnAnswerIsNoLongerWanted(t *testing.T) {
	ctx, hangUp := context.WithCancel(t.Context())
	c := serve(t, func(r *http.Request) (string, bool) {
		if _, _ = io.Copy(io.Discard, r.Body); r.Method == http.MethodGet {
			hangUp()
			<-t.Context().Done()
		}
		return ok, false
	})
	testkit.Must(post(c, []byte("body")))
	_, err := c.open(ctx, &exchange.Request{Method: http.MethodGet, URI: "/"}, time.Now().Add(time.Minute), true)
	if !errors.Is(err, context.Canceled) {
		t.Errorf("got %v", err)
	}
}
