package auto

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/replica/reader"
	"github.com/driftwell/driftwell/internal/testkit"
)

// A forgetfulApp has no files, so a new instance knows nothing of what the primary has been told.
type forgetfulApp struct {
	mu                       sync.Mutex
	name                     string
	isOut                    bool
	embargoed, inbox, latest string
	tokens                   int
}

func (a *forgetfulApp) serve(path string) *exchange.Answer {
	a.mu.Lock()
	defer a.mu.Unlock()
	status, header, body := http.StatusOK, http.Header{}, "secret "+path
	switch {
	case path == "/leave":
		a.isOut, status = true, http.StatusFound
	case path == "/forget":
		a.isOut = true
		header.Set("Set-Cookie", "s=; Expires=Thu, 01 Jan 1970 00:00:00 GMT")
	case path == "/old":
		status = http.StatusMovedPermanently
	case a.isOut:
		body = "please log in"
	case path == a.embargoed:
		status, body = http.StatusForbidden, "not yet"
	case path == "/inbox":
		body, a.inbox = a.inbox, ""
	case path == "/form":
		a.tokens++
		a.latest = fmt.Sprint(a.name, a.tokens)
		body = a.latest
	}
	return &exchange.Answer{Status: status, Header: header, Body: exchange.NewBody([]byte(body)), Version: 1}
}

// A bench has a Server whose primary is far away. It is that Server's reader too.
type bench struct {
	*testing.T
	server  *Server
	primary forgetfulApp
	mu      sync.Mutex
	reader  *forgetfulApp
}

func onBench(t *testing.T, test func(*bench)) {
	testkit.Bubble(t, func(t *testing.T) {
		b := &bench{T: t, primary: forgetfulApp{name: "primary"}}
		b.server = New(b)
		defer b.server.Close()
		b.replaceReader()
		test(b)
	})
}

func (b *bench) replaceReader() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.reader = &forgetfulApp{name: "reader"}
}

func (*bench) Writes() reader.Writes { return reader.Writes{Committed: 1, Last: 1} }
func (*bench) Refresh()              {}

func (b *bench) Try(_ context.Context, req *exchange.Request, _ id.Version, admitted func()) (*reader.Trial, error) {
	if admitted != nil {
		admitted()
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	return &reader.Trial{Answer: b.reader.serve(req.URI), Base: 1}, nil
}

func (b *bench) askPrimary(_ context.Context, req *exchange.Request) (*exchange.Answer, error) {
	time.Sleep(200 * time.Millisecond)
	return b.primary.serve(req.URI), nil
}

// get returns once all that the read has set off is over.
func (b *bench) get(path string) (body string, isNear bool) {
	req := &exchange.Request{Method: http.MethodGet, URI: path, Header: headerOf("Cookie", "s=ann")}
	answer := testkit.Must(b.server.Serve(b.Context(), req, 1, b.askPrimary))
	defer answer.Close()
	time.Sleep(3 * time.Second)
	synctest.Wait()
	return string(testkit.Must(answer.Body.Bytes())), exchange.CopyCanServe.In(answer.Header)
}

func (b *bench) learn(paths ...string) {
	b.Helper()
	for _, path := range paths {
		b.get(path)
		if _, isNear := b.get(path); !isNear {
			b.Fatalf("%s is not served nearby", path)
		}
	}
}

func (b *bench) expectNoSecret(path string) {
	b.Helper()
	if body, _ := b.get(path); strings.Contains(body, "secret") {
		b.Errorf("the client got %q, which the primary would not have said", body)
	}
}

func TestNoIDIsServedOnTheStrengthOfItsNeighbours(t *testing.T) {
	onBench(t, func(b *bench) {
		b.primary.embargoed = "/doc/5"
		b.learn("/doc/1", "/doc/2", "/doc/3", "/doc/4")
		b.expectNoSecret("/doc/5")
	})
}

func TestAReadThatLooksLikeALogoutEndsItsCallersAgreements(t *testing.T) {
	for _, logout := range []string{"/leave", "/forget"} {
		onBench(t, func(b *bench) {
			b.learn("/me")
			b.get(logout)
			b.replaceReader()
			b.expectNoSecret("/me")
		})
	}
}

func TestARedirectAtEveryVisitEndsAgreementsOnlyOnce(t *testing.T) {
	onBench(t, func(b *bench) {
		b.get("/old")
		b.learn("/me")
		b.get("/old")
		if _, isNear := b.get("/me"); !isNear {
			b.Error("the page is no longer served nearby")
		}
	})
}

func TestOneSampleThatDiffersEndsAllOfItsCallersAgreements(t *testing.T) {
	onBench(t, func(b *bench) {
		b.learn("/me", "/mail")
		b.primary.serve("/leave")
		b.get("/me")
		b.expectNoSecret("/mail")
	})
}

func TestReadsThatRunAtOnceAreAllAnswered(t *testing.T) {
	onBench(t, func(b *bench) {
		var clients sync.WaitGroup
		for i := range 2 * maxComparisons {
			clients.Go(func() {
				for _, path := range []string{"/form", "/me", "/old", fmt.Sprint("/doc/", i%3), "/form", "/me"} {
					req := &exchange.Request{Method: http.MethodGet, URI: path, Header: headerOf("Cookie", fmt.Sprint(i%5))}
					answer := testkit.Must(b.server.Serve(b.Context(), req, 1, b.askPrimary))
					body := string(testkit.Must(answer.Body.Bytes()))
					answer.Close()
					if body != "secret "+path && (path != "/form" || !strings.HasPrefix(body, "primary")) {
						b.Errorf("%s got %q", path, body)
					}
				}
			})
		}
		clients.Wait()
	})
}

// These are why `init` does not write `readers: auto`.
func TestAReadMayChangeTheAppsMemory(t *testing.T) {
	for name, test := range map[string]func(*bench){
		"logout": func(b *bench) {
			b.learn("/me")
			b.primary.serve("/leave") // It does not pass this copy.
			b.expectNoSecret("/me")
		},
		"message": func(b *bench) {
			b.learn("/inbox")
			b.primary.inbox = "hello"
			first, _ := b.get("/inbox")
			if second, _ := b.get("/inbox"); first+second != "hello" {
				b.Error("the client got no message, since a sample took it")
			}
		},
		"token": func(b *bench) {
			if token, _ := b.get("/form"); token != b.primary.latest {
				b.Errorf("the client got %q, and the primary accepts only %q", token, b.primary.latest)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			if !testkit.KnownBug(t, "the client got") {
				onBench(t, test)
			}
		})
	}
}
