package auto

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/replica/reader"
	"github.com/driftwell/driftwell/internal/state/volume"
	"github.com/driftwell/driftwell/internal/testkit"
)

// A forgetfulApp has no files, so a new instance knows nothing of what the primary has been told.
type forgetfulApp struct {
	mu                       sync.Mutex
	name                     string
	isOut                    bool
	embargoed, inbox, latest string
	tokens, reads            int
}

func (a *forgetfulApp) serve(path string) *exchange.Answer {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.reads++
	status, header, body := http.StatusOK, http.Header{}, "secret "+path
	switch {
	case path == "/leave":
		a.isOut, status = true, http.StatusFound
	case path == "/bye":
		a.isOut, body = true, "bye"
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
	// writes counts those of the one client, whose token covers them all.
	writes atomic.Uint64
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

func (b *bench) version() id.Version { return id.Version(1 + b.writes.Load()) }
func (b *bench) Writes() reader.Writes {
	return reader.Writes{Committed: b.version(), Last: b.version()}
}
func (*bench) Refresh() {}

func (b *bench) Try(_ context.Context, req *exchange.Request, _ id.Version, admitted func()) (*reader.Trial, error) {
	if admitted != nil {
		admitted()
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	return &reader.Trial{Answer: b.reader.serve(req.URI), Base: b.version()}, nil
}

func (b *bench) askPrimary(_ context.Context, req *exchange.Request) (*exchange.Answer, error) {
	time.Sleep(200 * time.Millisecond)
	answer := b.primary.serve(req.URI)
	answer.Version = b.version()
	return answer, nil
}

// get returns once all that the read has set off is over.
func (b *bench) get(path string) (body string, isNear bool) {
	req := &exchange.Request{Method: http.MethodGet, URI: path, Header: headerOf("Cookie", "s=ann")}
	answer := testkit.Must(b.server.Serve(b.Context(), req, b.version(), b.askPrimary))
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

// bypass makes a read that does not pass the copy.
func (b *bench) bypass(path string) {
	req := &exchange.Request{Method: http.MethodGet, URI: path, Header: headerOf("Cookie", "s=ann")}
	amend := func(context.Context, func(*volume.View) error) (id.Version, error) {
		b.writes.Add(1)
		return b.version(), nil
	}
	answer := testkit.Must(b.server.RecordLogout(b.Context(), req, b.primary.serve(path), amend))
	if answer.Version != b.version() {
		b.Fatalf("%s has version %d, and its record %d", path, answer.Version, b.version())
	}
}

func TestALogoutThatDoesNotPassTheCopyEndsItsAgreements(t *testing.T) {
	for _, logout := range []string{"/leave", "/forget"} {
		onBench(t, func(b *bench) {
			b.learn("/me")
			b.bypass(logout)
			b.expectNoSecret("/me")
		})
	}
}

// The reader says the same, but only the primary's version ends the caller's agreements at other copies.
func TestALogoutThatPassesACopyRaisesItsToken(t *testing.T) {
	for _, logout := range []string{"/leave", "/forget"} {
		onBench(t, func(b *bench) {
			b.learn("/me")
			recording := func(ctx context.Context, req *exchange.Request) (*exchange.Answer, error) {
				time.Sleep(200 * time.Millisecond)
				b.writes.Add(1)
				return b.askPrimary(ctx, req)
			}
			req := &exchange.Request{Method: http.MethodGet, URI: logout, Header: headerOf("Cookie", "s=ann")}
			answer := testkit.Must(b.server.Serve(b.Context(), req, b.version(), recording))
			defer answer.Close()
			if answer.Version != b.version() {
				b.Errorf("%s has version %d, and its record %d", logout, answer.Version, b.version())
			}
		})
	}
}

func TestTheClientGetsAMessageThatItsSampleTook(t *testing.T) {
	onBench(t, func(b *bench) {
		b.learn("/inbox")
		b.primary.inbox = "hello"
		var got string
		for range 3 { // The second comes while the first is on its way to the primary.
			req := &exchange.Request{Method: http.MethodGet, URI: "/inbox", Header: headerOf("Cookie", "s=ann")}
			answer := testkit.Must(b.server.Serve(b.Context(), req, 1, b.askPrimary))
			got += string(testkit.Must(answer.Body.Bytes()))
			answer.Close()
		}
		if got != "hello" {
			b.Errorf("the client got %q", got)
		}
	})
}

func TestThePrimaryRunsEachReadOnceAndNoOther(t *testing.T) {
	onBench(t, func(b *bench) {
		const rounds = 5
		for range rounds {
			b.get("/me")
			if token, _ := b.get("/form"); token != b.primary.latest {
				b.Errorf("the client got %q, and the primary accepts only %q", token, b.primary.latest)
			}
		}
		if b.primary.reads != 2*rounds {
			b.Errorf("the primary ran %d reads of %d", b.primary.reads, 2*rounds)
		}
	})
}

// These are why `init` does not write `readers: auto`. Each takes a trip to the primary to rule out.
func TestAReadMayChangeTheAppsMemory(t *testing.T) {
	for name, test := range map[string]func(*bench){
		"a logout that looks like any page": func(b *bench) {
			b.learn("/me")
			b.bypass("/bye")
			b.expectNoSecret("/me")
		},
		"a message before a write": func(b *bench) {
			b.learn("/inbox")
			b.primary.inbox = "hello"
			first, _ := b.get("/inbox")
			b.writes.Add(1)
			if second, _ := b.get("/inbox"); first+second != "hello" {
				b.Error("the client got no message, since a sample took it")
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
