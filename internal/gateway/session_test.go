package gateway

import (
	"context"
	"crypto/tls"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/cookiejar"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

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
				arrive()
				if len(jar.Cookies(shop)) > mostCookies {
					t.Fatalf("seed %d: the browser has %d cookies", seed, len(jar.Cookies(shop)))
				}
				if next := browse(); seed >= 5 && random.IntN(50) == 0 {
					next()
				}
			}

			version *= 3
			browse()()
			browse()()
			if need.Linearizable || len(jar.Cookies(shop)) != 1 {
				t.Errorf("seed %d: afterwards it reads with %+v, and has %v", seed, need, jar.Cookies(shop))
			}
		})
	}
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

// The original runs on, and passes its keys to the service that was restored from it.
func TestAKeyThatASourceMadeAfterTheRestoreIsNotInherited(t *testing.T) {
	for born, want := range map[id.Version]bool{99: true, 100: false, 1_000_000: false} {
		w := newWorld(t)
		w.set("a", primaryAt("a", 5))
		w.svc.Predecessors, w.svc.PartedAt = []id.Incarnation{1}, map[id.Incarnation]id.Version{1: 100}
		w.do(request(http.MethodPost, "/", "", headerKey, exchange.OwnKey(1, born)))
		if got := exchange.InheritedKey.In(w.attempts[0].req.Header); got != want {
			t.Errorf("a key of version %d is inherited: %t", born, got)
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
						browse("/session")
						if !need.Linearizable && (need.MinVersion < seen || path == "/events") {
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
		expect(t, answer, http.StatusOK, "")
		if answer.Header.Get(headerSession) != w.token(2, 5) {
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
			browse("/session")
			if !fresh && heard > ended {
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

func TestAPageThatSendsNoTokenMissesNoneOfItsWrites(t *testing.T) {
	for name, c := range map[string]struct {
		header []string
		want   bool
	}{
		"at another origin":        {[]string{"Sec-Fetch-Site", "same-site", "Sec-Fetch-Dest", "empty"}, true},
		"in another site's frame":  {[]string{"Sec-Fetch-Site", "cross-site", "Sec-Fetch-Dest", "iframe"}, true},
		"whose cookies were wiped": {[]string{"Sec-Fetch-Site", "same-origin", "Sec-Fetch-Dest", "document"}, true},
		"a script over plain HTTP": {[]string{"Origin", "http://page"}, true},
		"a frame over plain HTTP":  {[]string{"Referer", "http://page/"}, true},
		"a first visit":            {[]string{"Sec-Fetch-Site", "none", "Sec-Fetch-Dest", "document"}, true},
		"a link from elsewhere":    {[]string{"Sec-Fetch-Site", "cross-site", "Sec-Fetch-Dest", "document", "Referer", "http://page/"}, true},
		"a visit over plain HTTP":  {[]string{"Upgrade-Insecure-Requests", "1"}, true},
		"a neighbour's old cookie": {[]string{"Sec-Fetch-Site", "same-site", "Cookie", headerSession + ".0=" + blankToken, "Cookie", headerSession + ".whole=" + blankToken}, true},
		"its own, with a cookie":   {[]string{"Sec-Fetch-Site", "same-origin", "Cookie", headerSession + ".0=" + blankToken, "Cookie", headerSession + ".whole=" + blankToken}, true},
		"one that hides its page":  {[]string{"User-Agent", "Mozilla/5.0", "Cookie", headerSession + ".0=" + blankToken}, true},
		"another client's jar":     {[]string{"User-Agent", "curl/8.5.0", "Cookie", headerSession + ".0=" + blankToken}, false},
		"one from a weak read":     {[]string{"Sec-Fetch-Site", "same-origin", "Cookie", headerSession + ".0=" + blankToken}, true},
		"one that uses the header": {[]string{"Origin", "http://page", headerSession, blankToken}, false},
		"no browser":               {nil, false},
	} {
		w := newWorld(t)
		w.set("a", func(ctx context.Context, req *exchange.Request) (*exchange.Answer, error) {
			if req.Need.Linearizable != c.want {
				t.Errorf("%s: the read needs %+v", name, req.Need)
			}
			return primaryAt("a", 5)(ctx, req)
		})
		if answer := w.do(request(http.MethodGet, "/session", "", c.header...)); !slices.ContainsFunc(answer.Cookies(), func(c *http.Cookie) bool { return c.Value == w.token(w.svc.ID.Incarnation, 5) }) {
			t.Errorf("%s: got %d, and the cookies %v", name, answer.StatusCode, answer.Cookies())
		}
	}
}

// browser is at the service's own origin, and has the app's cookie from an earlier visit.
type browser struct{ jar *cookiejar.Jar }

func newBrowser() browser {
	b := browser{testkit.Must(cookiejar.New(nil))}
	b.jar.SetCookies(&url.URL{Scheme: "http", Host: "shop"}, []*http.Cookie{{Name: "login", Value: "alice"}})
	return b
}

// send returns what the browser does when the answer arrives.
func (b browser) send(w *world, method, path string, primary memberFunc) (arrive func()) {
	return b.sendRequest(w, request(method, path, "", "Sec-Fetch-Site", "same-origin"), primary)
}

func (b browser) sendRequest(w *world, r *http.Request, primary memberFunc) (arrive func()) {
	for _, cookie := range b.jar.Cookies(r.URL) {
		r.AddCookie(cookie)
	}
	w.set("a", primary)
	answer := w.do(r)
	return func() { b.jar.SetCookies(r.URL, answer.Cookies()) }
}

// read returns what a read at the session level needs.
func (b browser) read(w *world, version id.Version) consistency.Need {
	b.send(w, http.MethodGet, "/session", primaryAt("a", version))()
	return w.attempts[len(w.attempts)-1].req.Need
}

func TestAWeakReadDoesNotReplaceACookieThatWasCleared(t *testing.T) {
	w, b := newWorld(t), newBrowser()
	for range 3 {
		b.send(w, http.MethodGet, "/eventual", primaryAt("a", 5))()
	}
	b.send(w, http.MethodGet, "/session", failing(&exchange.Refused{Code: exchange.Full}))()
	if need := b.read(w, 9); !need.Linearizable {
		t.Errorf("the first read that is answered needs only %+v", need)
	}
	if need := b.read(w, 9); !need.Linearizable {
		t.Errorf("the second needs %+v", need)
	}
}

// A write over HTTPS replaces the token's cookie with one that is not sent over HTTP, and leaves the others as they are.
func TestAWeakReadOverHTTPDoesNotReplaceASecureCookie(t *testing.T) {
	w, b := newWorld(t), newBrowser()
	b.read(w, 5)
	b.jar.SetCookies(&url.URL{Scheme: "https", Host: "shop"}, []*http.Cookie{
		{Name: headerSession + ".2.5", MaxAge: -1}, {Name: headerSession + ".2.7", Value: w.token(2, 7), Secure: true},
	})
	b.send(w, http.MethodGet, "/eventual", primaryAt("a", 6))()
	if need := b.read(w, 7); !need.Linearizable {
		t.Errorf("a browser that has written version 7 reads with %+v", need)
	}
	if need := b.read(w, 7); !need.Linearizable {
		t.Errorf("its next read needs %+v", need)
	}
}

// A read over HTTP is under way while another tab uses HTTPS. Its answer brings the older token back.
func TestASlowAnswerOverHTTPDoesNotReplaceASecureCookie(t *testing.T) {
	for path, method := range map[string]string{"/": http.MethodPost, "/eventual": http.MethodGet} {
		w, b := newWorld(t), newBrowser()
		overHTTPS := func(method, path string) consistency.Need {
			r := request(method, path, "", "Sec-Fetch-Site", "same-origin")
			r.URL.Scheme, r.TLS = "https", &tls.ConnectionState{}
			b.sendRequest(w, r, primaryAt("a", 7))()
			return w.attempts[len(w.attempts)-1].req.Need
		}
		b.read(w, 5)
		arrive := b.send(w, http.MethodGet, "/eventual", primaryAt("a", 5))
		overHTTPS(method, path)
		arrive()
		if need := b.read(w, 7); !need.Linearizable {
			t.Errorf("%s: a browser that has seen version 7 reads with %+v", method, need)
		}
		overHTTPS(http.MethodGet, "/session")
		if need := overHTTPS(http.MethodGet, "/session"); !need.Linearizable {
			t.Errorf("%s: its second read over HTTPS needs %+v", method, need)
		}
	}
}

// The read over HTTPS leaves its later token in a cookie that is not sent over HTTP.
func TestAFirstSessionReadOverHTTPDoesNotHideAWeakReadOverHTTPS(t *testing.T) {
	for _, plainFirst := range []bool{true, false} {
		w, b := newWorld(t), newBrowser()
		r := request(http.MethodGet, "/eventual", "", "Sec-Fetch-Site", "same-origin")
		r.URL.Scheme, r.TLS = "https", &tls.ConnectionState{}
		first, second := b.send(w, http.MethodGet, "/session", primaryAt("a", 5)), b.sendRequest(newWorld(t), r, primaryAt("a", 7))
		if !plainFirst {
			first, second = second, first
		}
		first()
		second()
		if need := b.read(w, 7); !need.Linearizable && need.MinVersion < 7 {
			t.Errorf("a browser that has seen version 7 reads with %+v", need)
		}
	}
}

// The first read leaves an older cookie, which must not pass for the whole session.
func TestABrowserWhoseFirstRequestsOverlapMissesNothing(t *testing.T) {
	for name, c := range map[string]struct {
		method, path string
		primary      memberFunc
	}{
		"a write":                  {http.MethodPost, "/", primaryAt("a", 7)},
		"one that could be queued": {http.MethodPost, "/fallback", primaryAt("a", 7)},
		"one that is in doubt":     {http.MethodPost, "/", failing(&exchange.Final{Code: exchange.InDoubt, Version: 7})},
		"one whose answer is gone": {http.MethodPost, "/", failing(&exchange.Final{Code: exchange.AnswerGone, Version: 7})},
		"a weak read":              {http.MethodGet, "/eventual", primaryAt("a", 7)},
	} {
		for first := range 2 {
			w, b := newWorld(t, func(cfg *Config) { cfg.Queue = new(fakeQueue) }), newBrowser()
			w.redeploy("writes: [{match: POST /fallback, consistency: eventual, queue: fallback}]")
			answers := []func(){b.send(w, http.MethodGet, "/session", primaryAt("a", 5)), b.send(w, c.method, c.path, c.primary)}
			answers[first]()
			answers[1-first]()
			if need := b.read(w, 7); !need.Linearizable && need.MinVersion < 7 {
				t.Errorf("after %s at version 7, a read needs %+v", name, need)
			}
		}
	}
}

func TestASlowWeakReadExpiresNoCookieThatItDoesNotReplace(t *testing.T) {
	w, elsewhere, b := newWorld(t), newWorld(t), newBrowser()
	read := b.send(elsewhere, http.MethodGet, "/session", primaryAt("a", 5))
	write := b.send(w, http.MethodPost, "/", primaryAt("a", 6))
	weak := b.send(w, http.MethodGet, "/eventual", primaryAt("a", 7))
	read()
	write()
	weak()
	if need := b.read(w, 7); !need.Linearizable && need.MinVersion < 6 {
		t.Errorf("after a write at version 6, a read needs %+v", need)
	}
}

// Each host has cookies of its own, and a service that names one has its own name too.
func TestACookieOfOneHostDoesNotPassForTheSessionOfAll(t *testing.T) {
	w := newWorld(t)
	w.set("a", primaryAt("a", 7))
	w.redeploy("hosts: [www.shop.example]")
	cookie := headerSession + ".2.5=" + w.token(2, 5)
	for name, c := range map[string]struct {
		path   string
		header []string
		want   bool
	}{
		"a browser":                {"/session", []string{"Cookie", cookie, "Sec-Fetch-Site", "same-origin"}, true},
		"another client's jar":     {"/session", []string{"Cookie", cookie}, true},
		"one that uses the header": {"/session", []string{"Cookie", cookie, headerSession, w.token(2, 5)}, false},
		"one with no session":      {"/session", nil, false},
		"a weak read":              {"/eventual", []string{"Cookie", cookie}, false},
	} {
		w.do(request(http.MethodGet, c.path, "", c.header...))
		if need := w.attempts[len(w.attempts)-1].req.Need; need.Linearizable != c.want {
			t.Errorf("%s needs %+v", name, need)
		}
	}
}

func TestALaterIncarnationsTokenIsRefusedUntilTheCatalogShowsThatItWasUndone(t *testing.T) {
	testkit.Bubble(t, func(t *testing.T) {
		asked, current := 0, false
		w := newWorld(t, func(cfg *Config) {
			cfg.IsCurrent = func(context.Context, id.Service) bool { asked++; return current }
		})
		w.set("a", primaryAt("a", 5))
		send := func(header ...string) *http.Response { return w.do(request(http.MethodGet, "/session", "", header...)) }
		for range 3 {
			answer := send(headerSession, w.token(3, 9))
			expect(t, answer, http.StatusServiceUnavailable, codeUnavailable)
			if answer.Header.Get(headerSession) != w.token(3, 9) || asked != 1 {
				t.Fatalf("the token became %s, after %d questions", answer.Header.Get(headerSession), asked)
			}
		}

		current = true
		<-time.After(catalogPatience)
		answer := send("Cookie", headerSession+".3.9="+w.token(3, 9))
		expect(t, answer, http.StatusOK, "")
		if set := strings.Join(answer.Header["Set-Cookie"], "\n"); !strings.Contains(set, ".3.9=; ") || !strings.Contains(set, w.token(2, 5)) || !w.attempts[0].req.Need.Linearizable {
			t.Errorf("the read needed %+v, and set %s", w.attempts[0].req.Need, set)
		}

		current = false // That one is remembered, and says nothing of another.
		if token := send(headerSession, w.token(3, 9)+","+w.token(2, 7)).Header.Get(headerSession); token != w.token(2, 7) {
			t.Errorf("the present incarnation's token is replaced by %s", token)
		}
		expect(t, send(headerSession, w.token(4, 1)), http.StatusServiceUnavailable, codeUnavailable)
	})
}

// readAfterClearing has a slow read end after a write at version 7, which the app answered with Clear-Site-Data.
func readAfterClearing(t *testing.T, w *world, b browser) {
	t.Helper()
	slow := b.send(w, http.MethodGet, "/session", primaryAt("a", 6))
	b.send(w, http.MethodPost, "/", primaryAt("a", 7))()
	shop := &url.URL{Scheme: "http", Host: "shop"}
	for _, cookie := range b.jar.Cookies(shop) {
		b.jar.SetCookies(shop, []*http.Cookie{{Name: cookie.Name, MaxAge: -1}})
	}
	slow()
	if need := b.read(w, 7); !need.Linearizable && need.MinVersion < 7 {
		t.Errorf("a browser that has written version 7 reads with %+v", need)
	}
}

func TestASlowAnswerDoesNotReplaceACookieThatWasCleared(t *testing.T) {
	w, b := newWorld(t), newBrowser()
	b.read(w, 5)
	readAfterClearing(t, w, b)
}

func TestASlowFirstAnswerDoesNotReplaceACookieThatWasCleared(t *testing.T) {
	readAfterClearing(t, newWorld(t), newBrowser())
}

// The browser has used one origin, and the copy at b has all that it has seen.
func TestACutOffSiteServesTheSessionReadsOfABrowserThatSendsOnlyCookies(t *testing.T) {
	t.Parallel()
	testkit.Bubble(t, func(t *testing.T) {
		w, _ := readers(t)
		withDomain(&w.cfg)
		w.set("a", primaryAt("a", 5))
		b := newVisitor(w)
		b.reads(2)
		w.locked(func() { w.down["a"], w.down["c"] = true, true })
		w.set("b", copyAt(5))
		expect(t, b.start(http.MethodGet, home+"/session", headerSession, w.token(2, 5))(), http.StatusOK, "")
		expect(t, b.start(http.MethodGet, home+"/session")(), http.StatusOK, "")
	})
}

// Every service has both forms of its name, and a browser keeps their cookies apart.
func TestABrowserThatUsesBothFormsOfANameReadsItsWrite(t *testing.T) {
	w, b := newWorld(t), newBrowser()
	b.read(w, 5)
	w.set("a", primaryAt("a", 7))
	write := request(http.MethodPost, "/", "", "Sec-Fetch-Site", "same-origin")
	write.Host, write.URL.Host = "shop.edge.example", "shop.edge.example"
	answer := w.do(write)
	b.jar.SetCookies(write.URL, answer.Cookies())
	if answer.Header.Get(headerSession) != w.token(2, 7) {
		t.Fatalf("the write got %+v", answer)
	}
	if need := b.read(w, 7); !need.Linearizable && need.MinVersion < 7 {
		t.Errorf("a browser that has written version 7 at the other form of the name reads with %+v", need)
	}
}
