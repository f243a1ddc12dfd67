package gateway

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/cookiejar"
	"net/url"
	"slices"
	"strings"
	"testing"

	"github.com/driftwell/driftwell/internal/consistency"
	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/testkit"
)

func TestABurstLeavesFewCookiesAndSetsNoBrowserBack(t *testing.T) {
	const requests, mostCookies = 800, 2 * exactNames
	for seed := range uint64(10) {
		testkit.Bubble(t, func(t *testing.T) {
			w, random := newWorld(t), rand.New(rand.NewPCG(seed, 0))
			jar, shop := testkit.Must(cookiejar.New(nil)), testkit.Must(url.Parse("http://shop/"))
			var need consistency.Need
			version, seen := id.Version(1), id.Version(0)
			w.set("a", func(ctx context.Context, req *exchange.Request) (*exchange.Answer, error) {
				need = req.Need
				return primaryAt("a", version)(ctx, req)
			})
			// browse returns what the browser does when the answer arrives.
			browse := func() (arrive func()) {
				r := request(http.MethodGet, "/session", "")
				for _, cookie := range jar.Cookies(shop) {
					r.AddCookie(cookie)
				}
				answer, shown := w.do(r), version
				if !need.Linearizable && need.MinVersion < seen {
					t.Fatalf("seed %d: a browser that has seen %d reads with %+v", seed, seen, need)
				}
				return func() { jar.SetCookies(shop, answer.Cookies()); seen = max(seen, shown) }
			}
			if seed%2 == 0 {
				browse()()
			}
			var onTheirWay []func()
			for range requests {
				version += id.Version(random.IntN(4))
				onTheirWay = append(onTheirWay, browse())
			}
			random.Shuffle(requests, func(i, j int) { onTheirWay[i], onTheirWay[j] = onTheirWay[j], onTheirWay[i] })
			for _, arrive := range onTheirWay {
				if arrive(); len(jar.Cookies(shop)) > mostCookies {
					t.Fatalf("seed %d: the browser has %d cookies", seed, len(jar.Cookies(shop)))
				}
				if next := browse(); seed >= 5 && random.IntN(50) == 0 {
					next()
				}
			}

			version *= 3
			browse()()
			if browse()(); need.Linearizable || len(jar.Cookies(shop)) != 1 {
				t.Errorf("seed %d: afterwards it reads with %+v, and has %v", seed, need, jar.Cookies(shop))
			}
		})
	}
}

// An older gateway takes a shared cookie for the version that set it last, which may not be the latest that the browser has seen.
func TestNoCookieIsSharedUntilEveryGatewayUnderstandsThat(t *testing.T) {
	testkit.Bubble(t, func(t *testing.T) {
		w := newWorld(t, func(cfg *Config) { cfg.HasOldGateways = func() bool { return true } })
		for version := range id.Version(4 * exactNames) {
			w.set("a", primaryAt("a", version+1))
			for _, cookie := range w.do(request(http.MethodGet, "/session", "")).Cookies() {
				if strings.Contains(cookie.Name, ceilingInfix) {
					t.Fatalf("version %d was given as %s", version+1, cookie.Name)
				}
			}
		}
	})
}

func TestWhatIsMadeOfATokenFromElsewhere(t *testing.T) {
	w := newWorld(t)
	w.set("a", primaryAt("a", 5))
	w.svc.SourceKeys = [][]byte{[]byte("the source's")}
	later := consistency.Token{Service: id.Service{Name: "shop", Incarnation: 3}, Version: 9}
	source, stranger := later.Sign(w.svc.SourceKeys[0]), later.Sign([]byte("a stranger's"))

	expect(t, w.do(request(http.MethodGet, "/session", "", headerSession, stranger)), http.StatusBadRequest, codeForgedToken)
	expect(t, w.do(request(http.MethodGet, "/session", "", headerSession, source)), http.StatusOK, "")
	answer := w.do(request(http.MethodGet, "/session", "", "Cookie", cookieName(later)+"="+stranger))
	expect(t, answer, http.StatusOK, "")
	if absent, foreign := w.attempts[0].req.Need, w.attempts[1].req.Need; absent != (consistency.Need{}) || !foreign.Linearizable {
		t.Errorf("the source's token needs %+v, and a stranger's cookie %+v", absent, foreign)
	}
	if set := strings.Join(answer.Header["Set-Cookie"], "\n"); !strings.Contains(set, cookieName(later)+"=; ") || !strings.Contains(set, w.token(2, 5)) {
		t.Errorf("the stranger's cookie is not replaced by %s", set)
	}
}

func TestOnlyAPredecessorsKeyIsInherited(t *testing.T) {
	w := newWorld(t)
	w.set("a", primaryAt("a", 5))
	w.svc.Predecessors = []id.Incarnation{1}
	for i, incarnation := range []id.Incarnation{1, 2, 3} {
		w.do(request(http.MethodPost, "/", "", headerKey, exchange.OwnKey(incarnation, 1)))
		if inherited := exchange.InheritedKey.In(w.attempts[i].req.Header); inherited != (incarnation == 1) {
			t.Errorf("a key of incarnation %d is inherited: %v", incarnation, inherited)
		}
	}
}

// A script on any tenant's page can set a cookie for the cluster's whole domain. The gateway's answer does not
// expire that one, since it names no domain. A cookie with a longer path stays too.
func TestAForeignSessionCookieDoesNotLockABrowserOut(t *testing.T) {
	for name, planted := range map[string]*http.Cookie{
		"the service's own": {Name: headerSession + ".1.1", Value: "damaged", Path: "/"},
		"a neighbour's":     {Name: headerSession + ".1.1", Value: "damaged", Path: "/", Domain: "apps.example"},
	} {
		t.Run(name, func(t *testing.T) {
			w, jar := newWorld(t), testkit.Must(cookiejar.New(nil))
			w.set("a", primaryAt("a", 5))
			shop, setter := &url.URL{Scheme: "http", Host: "shop.apps.example", Path: "/"}, "shop.apps.example"
			if planted.Domain != "" {
				setter = "neighbour.apps.example"
			}
			jar.SetCookies(&url.URL{Scheme: "http", Host: setter, Path: "/"}, []*http.Cookie{planted})
			var answer *http.Response
			for range 5 {
				r := request(http.MethodGet, "/", "")
				for _, cookie := range jar.Cookies(shop) {
					r.AddCookie(cookie)
				}
				answer = w.do(r)
				jar.SetCookies(shop, answer.Cookies())
			}
			if answer.StatusCode != http.StatusOK {
				t.Errorf("the fifth visit still gets %d %s", answer.StatusCode, answer.Header.Get(headerError))
			}
		})
	}
}

// A page that keeps many requests on their way sends each with other cookies, so that no two are of one burst.
func TestRequestsThatOverlapLeaveFewCookies(t *testing.T) {
	const overlapping, mostCookies = 250, 150 // HTTP/2 allows so many, and a browser keeps 180
	for _, path := range []string{"/session", "/events"} {
		for _, disorder := range []int{1, 20, overlapping} {
			t.Run(fmt.Sprint(path[1:], disorder), func(t *testing.T) {
				w, random := newWorld(t), rand.New(rand.NewPCG(1, 0))
				jar, shop := testkit.Must(cookiejar.New(nil)), testkit.Must(url.Parse("http://shop/"))
				jar.SetCookies(shop, []*http.Cookie{{Name: "login", Value: "alice"}})
				var need consistency.Need
				version, seen := id.Version(1), id.Version(0)
				w.set("a", func(_ context.Context, req *exchange.Request) (*exchange.Answer, error) {
					answer := &exchange.Answer{Status: 200, Version: version, Header: http.Header{}}
					if need = req.Need; req.URI == "/events" {
						app := newAppEnd()
						answer.Stream = app
						return answer, app.send.Close()
					}
					return answer, nil
				})
				browse := func(path string) (arrive func()) {
					r := request(http.MethodGet, path, "")
					for _, cookie := range jar.Cookies(shop) {
						r.AddCookie(cookie)
					}
					answer, shown := w.do(r), version
					return func() { jar.SetCookies(shop, answer.Cookies()); seen = max(seen, shown) }
				}
				var onTheirWay []func()
				for range 5 * overlapping {
					version++
					if onTheirWay = append(onTheirWay, browse(path)); len(onTheirWay) < overlapping {
						continue
					}
					i := random.IntN(disorder)
					onTheirWay[i]()
					if onTheirWay = slices.Delete(onTheirWay, i, i+1); len(jar.Cookies(shop)) > mostCookies {
						t.Fatalf("the browser has %d cookies", len(jar.Cookies(shop)))
					}
					if random.IntN(10) == 0 {
						if browse("/session"); !need.Linearizable && (need.MinVersion < seen || path == "/events") {
							t.Fatalf("a browser that has seen %d reads with %+v", seen, need)
						}
					}
				}
			})
		}
	}
}

func TestOldTokensAreTakenAfterARestoreFromABackupWithoutTheirKey(t *testing.T) {
	w := newWorld(t)
	w.set("a", primaryAt("a", 5))
	w.svc.KeylessSources = []id.Incarnation{7}
	old := func(incarnation id.Incarnation) string {
		return consistency.Token{Service: id.Service{Name: "shop", Incarnation: incarnation}, Version: 9}.Sign([]byte("lost"))
	}
	for _, token := range []string{old(7), old(7) + "," + old(0)} {
		answer := w.do(request(http.MethodGet, "/session", "", headerSession, token))
		if expect(t, answer, http.StatusOK, ""); answer.Header.Get(headerSession) != w.token(2, 5) {
			t.Errorf("%s is replaced by %s", token, answer.Header.Get(headerSession))
		}
	}
	for _, token := range []string{old(2), old(8), old(7)[:10], "damaged"} {
		expect(t, w.do(request(http.MethodGet, "/session", "", headerSession, token)), http.StatusBadRequest, codeForgedToken)
	}
}

func TestStreamsWhoseHeadsArriveInReverseLeaveFewCookies(t *testing.T) {
	w, jar, shop := newWorld(t), testkit.Must(cookiejar.New(nil)), testkit.Must(url.Parse("http://shop/"))
	w.set("a", func(context.Context, *exchange.Request) (*exchange.Answer, error) {
		app := newAppEnd()
		return &exchange.Answer{Status: 200, Version: 1, Header: http.Header{}, Stream: app}, app.send.Close()
	})
	var heads []*http.Response
	for range 200 {
		heads = append(heads, w.do(request(http.MethodGet, "/events", "", "Cookie", "login=alice")))
	}
	for _, head := range slices.Backward(heads) {
		jar.SetCookies(shop, head.Cookies())
	}
	if len(jar.Cookies(shop)) > 150 {
		t.Errorf("the browser has %d cookies", len(jar.Cookies(shop)))
	}
}

// Heads and answers arrive in any order, and streams end at any time.
func TestABrowserKeepsAMarkForAsLongAsItHasAStream(t *testing.T) {
	w, jar, shop := newWorld(t), testkit.Must(cookiejar.New(nil)), testkit.Must(url.Parse("http://shop/"))
	// The streams up to ended have ended, and the browser has the head of the one that is heard.
	var opened, ended, heard int
	var fresh bool
	w.set("a", func(_ context.Context, req *exchange.Request) (*exchange.Answer, error) {
		answer := &exchange.Answer{Status: 200, Version: 1, Header: http.Header{}}
		if fresh = req.Need.Linearizable; req.URI == "/events" {
			app := newAppEnd()
			opened, answer.Stream = opened+1, app
			return answer, app.send.Close()
		} else if opened == ended && exchange.AsksForStreams.In(req.Header) {
			exchange.NoStreams.Set(answer.Header)
		}
		return answer, nil
	})
	var onTheirWay []func()
	browse := func(path string) {
		r := request(http.MethodGet, path, "")
		for _, cookie := range jar.Cookies(shop) {
			r.AddCookie(cookie)
		}
		answer, stream := w.do(r), map[string]int{"/events": opened}[path]
		onTheirWay = append(onTheirWay, func() { jar.SetCookies(shop, answer.Cookies()); heard = max(heard, stream) })
	}
	random, unmarked := rand.New(rand.NewPCG(1, 0)), 0
	for range 5000 {
		switch n := random.IntN(20); {
		case n == 0:
			browse("/events")
		case n < 4:
			ended = opened
		case n < 10:
			if browse("/session"); !fresh && heard > ended {
				t.Fatalf("a browser with an open stream has only the cookies %v", jar.Cookies(shop))
			} else if !fresh {
				unmarked++
			}
		case len(onTheirWay) > 0:
			i := random.IntN(len(onTheirWay))
			onTheirWay[i]()
			onTheirWay = slices.Delete(onTheirWay, i, i+1)
		}
	}
	if unmarked < 100 {
		t.Errorf("only %d reads were without a mark", unmarked)
	}
}

// No gateway sees a burst, and each answer has a version of its own.
func TestAnswersFromManyGatewaysInReverseLeaveFewCookies(t *testing.T) {
	if testkit.KnownBug(t, "the browser has 20. cookies") {
		return
	}
	jar, shop := testkit.Must(cookiejar.New(nil)), testkit.Must(url.Parse("http://shop/"))
	var answers []*http.Response
	for range 20 {
		w := newWorld(t)
		for range 10 {
			w.set("a", primaryAt("a", id.Version(len(answers)+1)))
			answers = append(answers, w.do(request(http.MethodGet, "/session", "", "Cookie", "login=alice")))
		}
	}
	for _, answer := range slices.Backward(answers) {
		jar.SetCookies(shop, answer.Cookies())
	}
	if len(jar.Cookies(shop)) > 150 {
		t.Errorf("the browser has %d cookies", len(jar.Cookies(shop)))
	}
}
