package gateway

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc/test/bufconn"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/testkit"
)

// thinLink delivers a hundred bytes at a time, each after a pause, once that is set.
type thinLink struct {
	net.Conn
	pause *atomic.Int64
}

func (l thinLink) Read(p []byte) (int, error) {
	if pause := time.Duration(l.pause.Load()); pause > 0 {
		<-time.After(pause)
		p = p[:min(len(p), 100)]
	}
	return l.Conn.Read(p)
}

// overHTTP2 serves a handler with a gateway's settings, in memory. post reads all of its response.
func overHTTP2(t *testing.T, pause *atomic.Int64, handler http.HandlerFunc) (post func(string, io.Reader) error) {
	listener := bufconn.Listen(1 << 10)
	server := &httptest.Server{Listener: listener, Config: newWorld(t).Server(), EnableHTTP2: true}
	server.Config.Handler = handler
	server.StartTLS()
	conn, client := testkit.Must(listener.Dial()), server.Client()
	t.Cleanup(func() { _ = conn.Close(); server.Close(); <-time.After(time.Minute) })
	client.Timeout = time.Hour
	client.Transport.(*http.Transport).DialContext = func(context.Context, string, string) (net.Conn, error) {
		return thinLink{conn, pause}, nil
	}
	post = func(path string, body io.Reader) error {
		response, err := client.Post("https://example.com"+path, grpcType, body) // the name in the server's certificate
		if err != nil {
			return err
		}
		defer response.Body.Close()
		_, err = io.Copy(io.Discard, response.Body)
		return err
	}
	testkit.Check(t, post("/", nil))
	return post
}

func TestAnHTTP2ConnectionOutlastsAVeryThinLink(t *testing.T) {
	download := func(pause time.Duration) (err error) {
		testkit.Bubble(t, func(t *testing.T) {
			var link atomic.Int64
			post := overHTTP2(t, &link, func(w http.ResponseWriter, _ *http.Request) {
				_, _ = w.Write(make([]byte, 64<<10)) // The client finds out.
			})
			link.Store(int64(pause))
			err = post("/", nil)
		})
		return err
	}
	if testkit.KnownBug(t, "the download broke off") {
		return
	}
	testkit.Check(t, download(50*ms))
	if err := download(400 * ms); err != nil {
		t.Errorf("at 2 kbit/s the download broke off: %v", err)
	}
}

func TestABurstOfUploadsThatAreHeldBackStopsNoOtherCall(t *testing.T) {
	if testkit.KnownBug(t, "the call has waited") {
		return
	}
	testkit.Bubble(t, func(t *testing.T) {
		post := overHTTP2(t, new(atomic.Int64), func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path == "/held" {
				<-r.Context().Done()
			}
			_, _ = io.Copy(w, r.Body) // The client finds out.
		})
		message, sender := io.Pipe()
		go func() {
			<-time.After(time.Second)
			for range heldStreams {
				go func() { _ = post("/held", endlessUpload{new(atomic.Int64)}) }()
			}
			<-time.After(2 * heldAfter)
			_, err := io.Copy(sender, strings.NewReader(strings.Repeat("x", 128<<10)))
			_ = sender.CloseWithError(err)
		}()
		if err := post("/", message); err != nil {
			t.Errorf("the call has waited: %v", err)
		}
	})
}

func TestAWriteIsAnsweredWithinTheDeadlineAndItsTimeout(t *testing.T) {
	testkit.Bubble(t, func(t *testing.T) {
		w, began := newWorld(t), time.Now()
		w.set("a", func(ctx context.Context, _ *exchange.Request) (*exchange.Answer, error) {
			if time.Since(began) < DefaultDeadline-2*time.Second {
				return nil, &exchange.Refused{Code: exchange.Starting}
			}
			<-ctx.Done()
			return nil, ctx.Err()
		})
		w.do(request(http.MethodPost, "/", ""))
		if waited := time.Since(began); waited > DefaultDeadline+w.svc.Spec.Limits.RequestTimeout {
			t.Errorf("the write has waited for %v", waited)
		}
	})
}

func TestASiteThatIsCutOffAnswersABrowsersSessionRead(t *testing.T) {
	if testkit.KnownBug(t, "Mozilla/5.0 got 503") {
		return
	}
	for _, agent := range []string{"curl/8.5.0", "Mozilla/5.0"} {
		testkit.Bubble(t, func(t *testing.T) {
			w := newWorld(t)
			w.down["a"], w.down["c"] = true, true
			w.set("b", func(_ context.Context, req *exchange.Request) (*exchange.Answer, error) {
				if req.Need.Linearizable {
					return nil, &exchange.Refused{Code: exchange.Unreachable}
				}
				return &exchange.Answer{Status: http.StatusOK, Version: 1}, nil
			})
			got := w.do(request(http.MethodGet, "/session", "", "User-Agent", agent))
			if got.StatusCode != http.StatusOK {
				t.Fatalf("%s got %d", agent, got.StatusCode)
			}
		})
	}
}
