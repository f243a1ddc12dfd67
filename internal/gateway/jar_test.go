package gateway

import (
	"context"
	"math/rand/v2"
	"net/http"
	"net/http/cookiejar"
	"net/http/httptest"
	"net/netip"
	"strings"
	"testing"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/testkit"
)

const home = "https://shop.edge.example"

func withDomain(cfg *Config) { cfg.Domain = "edge.example" }

// visitor is a browser whose pages are at the home.
type visitor struct {
	*world
	jar *cookiejar.Jar
}

func newVisitor(w *world) *visitor { return &visitor{w, testkit.Must(cookiejar.New(nil))} }

// start sends a page's request. The browser takes the response's cookies when arrive is called.
func (b *visitor) start(method, url string, header ...string) (arrive func() *http.Response) {
	r := httptest.NewRequest(method, url, nil)
	r.Header.Set("Sec-Fetch-Site", "same-origin")
	for i := 0; i < len(header); i += 2 {
		r.Header.Set(header[i], header[i+1])
	}
	for _, cookie := range b.jar.Cookies(r.URL) {
		r.AddCookie(cookie)
	}
	if r.Header["X-Forwarded-Proto"] != nil {
		r.TLS = nil
	}
	response := b.do(r)
	return func() *http.Response { b.jar.SetCookies(r.URL, response.Cookies()); return response }
}

func (b *visitor) lastRequest() (last *exchange.Request) {
	b.locked(func() { last = b.attempts[len(b.attempts)-1].req })
	return last
}

// reads makes session reads, and says of each whether a copy could have served it.
func (b *visitor) reads(count int, header ...string) string {
	var all []string
	for range count {
		b.start(http.MethodGet, home+"/session", header...)()
		all = append(all, map[bool]string{true: "far", false: "near"}[b.lastRequest().Need.Linearizable])
	}
	return strings.Join(all, " ")
}

func TestWhenABrowsersCookiesStandForItsSession(t *testing.T) {
	const settles, never = "far far near near", "far far far far"
	proxies := func(cfg *Config) { cfg.Proxies = Proxies{netip.MustParsePrefix("192.0.2.0/24")} }
	for name, c := range map[string]struct {
		adjust func(*Config)
		spec   string
		header []string
		want   string
	}{
		"by default":             {want: settles},
		"behind a trusted proxy": {adjust: proxies, header: []string{"X-Forwarded-Proto", "https"}, want: settles},
		"behind another":         {header: []string{"X-Forwarded-Proto", "https"}, want: never},
		"from a neighbour":       {header: []string{"Sec-Fetch-Site", "same-site"}, want: never},
		"from a bookmark":        {header: []string{"Sec-Fetch-Site", "none"}, want: never},
		"with a planted proof":   {header: []string{"Cookie", "Driftwell-Jar=x; Driftwell-Proof=x.2.0"}, want: settles},
		"turned off":             {spec: "browsers: linearizable", want: never},
		"with two hosts":         {spec: "hosts: [a.example, b.example]", want: never},
		"and a home":             {spec: "hosts: [a.example, b.example]\nhome: shop.edge.example", want: settles},
	} {
		b := newVisitor(newWorld(t, withDomain, func(cfg *Config) {
			if c.adjust != nil {
				c.adjust(cfg)
			}
		}))
		b.redeploy(c.spec)
		b.set("a", primaryAt("a", 5))
		if got := b.reads(4, c.header...); got != c.want {
			t.Errorf("%s: the reads were %s", name, got)
		}
		if cookies := b.lastRequest().Header["Cookie"]; cookies != nil {
			t.Errorf("%s: the app got %q", name, cookies)
		}
	}
}

func TestAProofComesOnlyFromALinearizableReadOfThisRelease(t *testing.T) {
	b := newVisitor(newWorld(t, withDomain))
	b.set("a", primaryAt("a", 5))
	for range 3 {
		b.start(http.MethodGet, home+"/eventual")()
	}
	b.set("a", inTurn(failing(&exchange.Refused{Code: exchange.Full}), primaryAt("a", 5)))
	if got := b.reads(3); got != "far far near" {
		t.Errorf("after weak reads, a read that was refused and two more were %s", got)
	}
	b.svc.Release++
	if b.reads(2) != "far near" {
		t.Error("a deploy did not cost exactly one linearizable read")
	}
}

func TestBrowsersAreSentHomeAndOtherClientsAreNot(t *testing.T) {
	const agent, site = "User-Agent", "Sec-Fetch-Site"
	for name, c := range map[string]struct {
		method string
		header []string
		want   int
	}{
		"a link":                 {"GET", []string{site, "none", "Sec-Fetch-Mode", "navigate"}, 307},
		"a form over plain HTTP": {"POST", []string{"Upgrade-Insecure-Requests", "1"}, 307},
		"a script":               {"POST", []string{site, "same-origin"}, 421},
		"one over plain HTTP":    {"GET", []string{agent, "Mozilla/5.0", "Referer", "http://shop/"}, 421},
		"one with the header":    {"POST", []string{site, "cross-site", headerSession, blankToken}, 200},
		"its preflight":          {"OPTIONS", []string{site, "cross-site", "Access-Control-Request-Method", "PUT"}, 200},
		"a monitor":              {"GET", []string{agent, "Mozilla/5.0 (compatible; monitor)"}, 200},
		"a library":              {"POST", []string{"Origin", "http://shop"}, 200},
	} {
		for _, host := range []string{"shop:8080", "shop.edge.example.:8080"} {
			w, r := newWorld(t, withDomain), request(c.method, "//a%2Fb?c=d", "", c.header...)
			w.set("a", primaryAt("a", 5))
			r.Host = host
			response := w.do(r)
			if reachedApp := len(w.attempts) > 0; response.StatusCode != c.want || reachedApp != (c.want == 200) {
				t.Errorf("%s at %s got %d, after %d attempts", name, host, response.StatusCode, len(w.attempts))
			}
			if to := response.Header.Get("Location"); c.want == 307 && to != "http://shop.edge.example:8080//a%2Fb?c=d" {
				t.Errorf("%s at %s is sent to %s", name, host, to)
			}
		}
	}
}

// Responses arrive in any order, from two gateways and over both schemes, and the cookies are cleared at any time.
// Each read gets the oldest version that it allows.
func TestABrowserNeverReadsLessThanItHasSeen(t *testing.T) {
	for seed := range uint64(4) {
		random := rand.New(rand.NewPCG(seed, 0))
		worlds := []*world{newWorld(t, withDomain), newWorld(t, withDomain)}
		var latest, shown, seen id.Version
		for _, w := range worlds {
			w.set("a", func(ctx context.Context, req *exchange.Request) (*exchange.Answer, error) {
				if shown = req.Need.MinVersion; req.Need.Linearizable {
					latest++
					shown = latest
				}
				return primaryAt("a", shown)(ctx, req)
			})
		}
		b, near := newVisitor(worlds[0]), 0
		var onTheirWay []func()
		send := func(method, url string) {
			b.world = worlds[random.IntN(2)]
			arrive := b.start(method, url)
			shown := shown
			onTheirWay = append(onTheirWay, func() { arrive(); seen = max(seen, shown) })
		}
		for range 8000 {
			switch n := random.IntN(40); {
			case n == 0:
				b.jar = testkit.Must(cookiejar.New(nil))
			case n == 1:
				send(http.MethodPost, "http://shop.edge.example/")
			case n < 5:
				send(http.MethodPost, home+"/")
			case n < 7:
				send(http.MethodGet, home+"/eventual")
			case n < 18:
				send(http.MethodGet, home+"/session")
				if shown < seen {
					t.Fatalf("seed %d: a browser that has seen version %d is shown %d", seed, seen, shown)
				} else if !b.lastRequest().Need.Linearizable {
					near++
				}
			case len(onTheirWay) > 0:
				i := random.IntN(len(onTheirWay))
				onTheirWay[i]()
				onTheirWay = append(onTheirWay[:i], onTheirWay[i+1:]...)
			}
		}
		if near < 200 {
			t.Errorf("seed %d: only %d reads were near", seed, near)
		}
	}
}

func TestAnAppCannotSetAProof(t *testing.T) {
	w := newWorld(t)
	w.set("a", func(context.Context, *exchange.Request) (*exchange.Answer, error) {
		set := []string{"__Host-Driftwell-Jar=app", " Driftwell-Proof =app", "Driftwell-Jars=own"}
		return &exchange.Answer{Status: 200, Header: http.Header{"Set-Cookie": set}}, nil
	})
	set := strings.Join(w.do(request(http.MethodGet, "/", "")).Header["Set-Cookie"], "\n")
	if strings.Contains(set, "=app") || !strings.Contains(set, "=own") {
		t.Errorf("the client got %s", set)
	}
}

func TestANameThatWouldNeedQuotingIsNeverRepeatedInAProof(t *testing.T) {
	b := newVisitor(newWorld(t, withDomain))
	b.set("a", primaryAt("a", 5))
	response := b.start(http.MethodGet, home+"/session", "Cookie", hostPrefix+nameCookie+`=a", b=c`)()
	set := strings.Join(response.Header["Set-Cookie"], "\n")
	if strings.Contains(set, proofCookie) || !strings.Contains(set, nameCookie) {
		t.Errorf("the response set %s", set)
	}
}

// The stream may be that of a page whose cookies have been cleared, and with them the stream's mark.
func TestANewJarIsNotProvedWhileAStreamIsOpen(t *testing.T) {
	b := newVisitor(newWorld(t, withDomain))
	streaming := func(ctx context.Context, req *exchange.Request) (*exchange.Answer, error) {
		answer, err := primaryAt("a", 5)(ctx, req)
		answer.Header = nil
		return answer, err
	}
	for _, step := range []struct {
		primary memberFunc
		want    string
	}{{streaming, "far far far"}, {primaryAt("a", 5), "far near near"}, {streaming, "far near near"}} {
		b.set("a", step.primary)
		if got := b.reads(3); got != step.want {
			t.Errorf("at release %d the reads were %s, want %s", b.svc.Release, got, step.want)
		}
		b.svc.Release++
	}
}

// A fetch that omits its credentials carries no token, so it is another client's.
func TestAReadWithoutCookiesIsLinearizableAndLeavesTheSessionAsItWas(t *testing.T) {
	b := newVisitor(newWorld(t, withDomain))
	b.set("a", primaryAt("a", 1))
	b.reads(3)
	b.set("a", primaryAt("a", 2))
	without := newVisitor(b.world).reads(1)
	if without != "far" {
		t.Errorf("the read without cookies was %s", without)
	}
	with := b.reads(1)
	need := b.lastRequest().Need.MinVersion
	if with != "near" || need != 1 {
		t.Errorf("the next read with cookies was %s and needed version %d, want near and 1", with, need)
	}
}
