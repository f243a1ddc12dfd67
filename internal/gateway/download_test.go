package gateway

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/stream"
	"github.com/driftwell/driftwell/internal/testkit"
)

type recordedStream struct {
	stream.Conn
	source io.Reader
}

func (r recordedStream) Read(p []byte) (int, error) { return r.source.Read(p) }

func TestADownloadLooksWholeOnlyIfItsStreamEndedWell(t *testing.T) {
	for _, c := range []struct {
		sent, want string
		end        error
	}{
		{"12345", "12345", io.EOF},
		{"12345", "1234", errors.New("the write's record did not commit")},
		{"123", "123", io.EOF},
		{"123456", "1234", io.EOF},
	} {
		a := &exchange.Answer{
			Header: http.Header{"Content-Length": {"5"}},
			Stream: recordedStream{source: io.MultiReader(strings.NewReader(c.sent), iotest.ErrReader(c.end))},
		}
		exchange.Download.Set(a.Header)
		var got strings.Builder
		if err := copyBody(&got, a); got.String() != c.want || (err == nil) != (len(c.want) == 5) {
			t.Errorf("%q and then %v gave %q and %v", c.sent, c.end, &got, err)
		}
	}
}

func (recordedStream) Close() error { return nil }

// downloading plays a primary whose stream has those bytes of ten, and then that end.
func downloading(sent string, end error, header ...string) memberFunc {
	return func(context.Context, *exchange.Request) (*exchange.Answer, error) {
		a := &exchange.Answer{
			Status: http.StatusOK, Header: request("GET", "/", "", append(header, "Content-Length", "10")...).Header,
			Stream: recordedStream{source: io.MultiReader(strings.NewReader(sent), iotest.ErrReader(end))},
		}
		exchange.Download.Set(a.Header)
		return a, nil
	}
}

func TestADownloadOutlivesItsPrimaryIfItIsStillTheSame(t *testing.T) {
	moved := errors.New("the primary has moved")
	whole := downloading("0123456789", io.EOF)
	for name, c := range map[string]struct {
		method string
		next   memberFunc
		want   string
	}{
		"moved twice":   {"GET", inTurn(downloading("0123456", moved), whole), "0123456789"},
		"other bytes":   {"GET", downloading("0x23456789", io.EOF), "0123 broken"},
		"another head":  {"GET", downloading("0123456789", io.EOF, "Etag", `"2"`), "0123 broken"},
		"always broken": {"GET", downloading("0123", moved), "0123 broken"},
		"a write":       {"POST", whole, "0123 broken"},
	} {
		t.Run(name, func(t *testing.T) {
			w, client := newWorld(t), httptest.NewRecorder()
			w.set("a", inTurn(downloading("0123", moved), c.next))
			defer func() {
				if recover() != nil {
					client.Body.WriteString(" broken")
				}
				if client.Body.String() != c.want {
					t.Errorf("got %q, want %q", client.Body, c.want)
				}
			}()
			w.ServeHTTP(client, request(c.method, "/file", ""))
		})
	}
}

func TestAFeedThatBeginsLikeADownloadEndsWithItsPrimary(t *testing.T) {
	for field, isFile := range map[string]bool{"Content-Type": false, "Content-Disposition": true, "Etag": true} {
		unsized := func(sent string, end error) memberFunc {
			return func(ctx context.Context, req *exchange.Request) (*exchange.Answer, error) {
				a, err := downloading(sent, end, field, "x")(ctx, req)
				a.Header.Del("Content-Length")
				return a, err
			}
		}
		t.Run(field, func(t *testing.T) {
			w := newWorld(t)
			w.set("a", inTurn(unsized("0123", errors.New("the primary has moved")), unsized("012345", io.EOF)))
			defer func() {
				if wentOn := recover() == nil; wentOn != isFile {
					t.Errorf("that the stream went on is %v", wentOn)
				}
			}()
			w.do(request("GET", "/feed", ""))
		})
	}
}

// slowClient takes a minute for each write, unless its deadline passes first.
type slowClient struct {
	*httptest.ResponseRecorder
	began    time.Time
	isMoving bool
	deadline *time.Timer
}

func (c slowClient) Undelivered() int { return 1 }

func (c slowClient) Delivered() uint64 {
	if !c.isMoving {
		return 1
	}
	return uint64(time.Since(c.began) / time.Second)
}

func (c slowClient) SetWriteDeadline(at time.Time) error {
	c.deadline.Reset(time.Until(at))
	return nil
}

func (c slowClient) Write(p []byte) (int, error) {
	select {
	case <-time.After(time.Minute):
		return c.ResponseRecorder.Write(p)
	case <-c.deadline.C:
		return 0, os.ErrDeadlineExceeded
	}
}

func TestAClientKeepsItsDownloadWhileItsLinkMoves(t *testing.T) {
	buffered := func(context.Context, *exchange.Request) (*exchange.Answer, error) {
		return &exchange.Answer{Status: http.StatusOK, Body: exchange.NewBody(make([]byte, 50_000))}, nil
	}
	for _, member := range []memberFunc{buffered, downloading("0123456789", io.EOF)} {
		for _, isMoving := range []bool{true, false} {
			testkit.Bubble(t, func(t *testing.T) {
				w := newWorld(t)
				w.set("a", member)
				client := slowClient{httptest.NewRecorder(), time.Now(), isMoving, time.NewTimer(time.Hour)}
				defer func() {
					if isWhole := recover() == nil; isWhole != isMoving {
						t.Errorf("that the link moves is %v, and that the download is whole %v", isMoving, isWhole)
					}
				}()
				ctx := context.WithValue(t.Context(), connectionKey{}, &connection{link: client})
				w.ServeHTTP(client, request("GET", "/file", "").WithContext(ctx))
			})
		}
	}
}

func TestADownloadOnAWriteRouteOutlivesItsPrimary(t *testing.T) {
	if testkit.KnownBug(t, "it broke off") {
		return
	}
	w := newWorld(t)
	w.set("a", downloading("0123", errors.New("the primary has moved")))
	defer func() {
		if recover() != nil {
			t.Error("it broke off")
		}
	}()
	w.do(request("POST", "/file", ""))
}

func TestASessionsDownloadOutlivesItsPrimaryBesideWrites(t *testing.T) {
	if testkit.KnownBug(t, "it broke off") {
		return
	}
	w := newWorld(t) // Its spec has a route at the session level.
	afterAWrite := func(ctx context.Context, req *exchange.Request) (*exchange.Answer, error) {
		a, err := downloading("0123456789", io.EOF)(ctx, req)
		a.Version++
		return a, err
	}
	w.set("a", inTurn(downloading("0123", errors.New("the primary has moved")), afterAWrite))
	defer func() {
		if recover() != nil {
			t.Error("it broke off")
		}
	}()
	w.do(request("GET", "/file", ""))
}

func TestAResumedDownloadHasTheHeadOfItsBody(t *testing.T) {
	const strong, weak = `"1"`, `W/"1"`
	for _, c := range []struct {
		field, etag string
		goesOn      bool
	}{
		{"Date", "", true},
		{"Keep-Alive", "", true},
		{"X-Total-Count", "", false},
		{"X-Total-Count", weak, false},
		{"X-Total-Count", strong, false},
		{"Link", "", false},
		{"Set-Cookie", "", false},
		{"Set-Cookie", weak, false},
		{"Set-Cookie", strong, true},
		{"X-Request-Id", "", true},
		{"X-Runtime", "", true},
		{"X-Request-Id", strong, true},
		{"Content-Security-Policy", "", false},
		{"Content-Security-Policy", strong, true},
	} {
		t.Run(c.field+" "+c.etag, func(t *testing.T) {
			head := func(value string) []string {
				if c.etag == "" {
					return []string{c.field, value}
				}
				return []string{c.field, value, "Etag", c.etag}
			}
			w := newWorld(t)
			first := downloading("0123", errors.New("the primary has moved"), head("20")...)
			w.set("a", inTurn(first, downloading("0123456789", io.EOF, head("21")...)))
			defer func() {
				if wentOn := recover() == nil; wentOn != c.goesOn {
					t.Errorf("that the download went on is %v", wentOn)
				}
			}()
			w.do(request("GET", "/export", ""))
		})
	}
}

func TestADownloadDoesNotGoOnWithAnotherRequestsIDInItsBody(t *testing.T) {
	for name, c := range map[string]struct {
		rest, encoding string
		goesOn         bool
	}{
		"no ID":                     {rest: "456789", goesOn: true},
		"its ID":                    {rest: "3-b..."},
		"its ID, across the break":  {rest: "-b...."},
		"a body that could hide it": {rest: "456789", encoding: "gzip"},
	} {
		t.Run(name, func(t *testing.T) {
			head := func(requestID string) []string {
				if c.encoding == "" {
					return []string{"X-Request-Id", requestID}
				}
				return []string{"X-Request-Id", requestID, "Content-Encoding", c.encoding}
			}
			w := newWorld(t)
			first := downloading("0123", errors.New("the primary has moved"), head("3-a")...)
			w.set("a", inTurn(first, downloading("0123"+c.rest, io.EOF, head("3-b")...)))
			defer func() {
				wentOn := recover() == nil
				if wentOn != c.goesOn {
					t.Errorf("that the download went on is %v", wentOn)
				}
			}()
			w.do(request("GET", "/export", ""))
		})
	}
}
