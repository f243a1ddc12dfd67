package gateway

import (
	"context"
	"fmt"
	"log"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/netip"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/testkit"
	browsers "github.com/driftwell/driftwell/test/browser"
)

// labPage has the steps of which the cases are made. A request ends with "near" or "far", or with "WRONG" if it shows
// less than the page had seen when it was sent.
const labPage = `<!DOCTYPE html><link rel=icon href="data:,"><body><script>
let seen = 0
const judge = (text, least) => {
	const [version, place] = text.split(" ")
	seen = Math.max(seen, version)
	return version < least ? "WRONG" : place
}
const send = async (url, options) => {
	const least = seen, response = await fetch(url, options)
	return response.ok ? judge(await response.text(), least) : response.status
}
const read = () => send("/session"), write = (query = "") => send("/" + query, {method: "POST"})
const settle = async () => { await read(); await read() }
const hold = async () => {
	const name = Math.random(), response = send("/session?hold=" + name)
	await fetch("/lab/await?hold=" + name)
	return async () => { await fetch("/lab/release?hold=" + name); await response }
}
const submit = action => new Promise(resolve => {
	document.body.innerHTML = '<iframe name=frame></iframe><form method=post target=frame></form>'
	const [frame, form] = document.body.children
	frame.onload = () => frame.contentWindow.location.search &&
		resolve(judge(frame.contentDocument.body.textContent, +frame.contentWindow.location.search.slice(1)))
	Object.assign(form, {action}).submit()
})
const flood = () => { for (let i = 0; i < 250; i++) document.cookie = "c" + i + "=1; Path=/; Secure" }
</script>`

// lab is a primary at which somebody writes before each request, and the stalest copy that there can be.
type lab struct {
	latest atomic.Uint64
	gates  sync.Map
}

func (l *lab) gate(name string) chan struct{} {
	gate, _ := l.gates.LoadOrStore(name, make(chan struct{}))
	return gate.(chan struct{})
}

func (l *lab) answer(ctx context.Context, req *exchange.Request) (*exchange.Answer, error) {
	shown, place := req.Need.MinVersion, "near"
	if req.Need.Linearizable {
		shown, place = id.Version(l.latest.Add(1)), "far"
	}
	a := &exchange.Answer{
		Status: 200, Version: shown, Body: exchange.NewBody(fmt.Appendf(nil, "%d %s", shown, place)),
		Header: http.Header{"Content-Type": {"text/html"}, "Cache-Control": {"no-store"}},
	}
	if exchange.AsksForStreams.In(req.Header) {
		exchange.NoStreams.Set(a.Header)
	}
	switch query := testkit.Must(url.Parse(req.URI)).Query(); {
	case query.Has("clear"):
		a.Header.Set("Clear-Site-Data", `"cookies"`)
	case query.Has("redirect"):
		a.Status, a.Header["Location"] = http.StatusSeeOther, []string{fmt.Sprint("/session?", shown)}
	case query.Has("hold"):
		close(l.gate("arrived" + query.Get("hold")))
		select {
		case <-l.gate(query.Get("hold")):
		case <-ctx.Done():
		}
	}
	return a, nil
}

// before serves the lab's own paths, and passes the rest to a gateway as a load balancer would.
func (l *lab) before(gateway *url.URL) http.Handler {
	mux := http.NewServeMux()
	mux.Handle("/", &httputil.ReverseProxy{Rewrite: func(r *httputil.ProxyRequest) {
		r.Out.URL.Scheme, r.Out.URL.Host = gateway.Scheme, gateway.Host
		r.SetXForwarded()
	}})
	mux.HandleFunc("/lab/page", func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Clear-Site-Data", `"cookies"`)
		fmt.Fprint(w, labPage)
	})
	mux.HandleFunc("/lab/await", func(_ http.ResponseWriter, r *http.Request) {
		select {
		case <-l.gate("arrived" + r.FormValue("hold")):
		case <-r.Context().Done():
		}
	})
	mux.HandleFunc("/lab/release", func(_ http.ResponseWriter, r *http.Request) { close(l.gate(r.FormValue("hold"))) })
	return mux
}

// labCases end with a read. Without a place, either will do.
var labCases = []struct{ name, steps, place string }{
	{"a write", `await settle(); await write(); return read()`, "near"},
	{"a form", `await settle(); return submit("/?redirect")`, "near"},
	{"a slow read", `await settle(); const end = await hold(); await write(); await end(); return read()`, "near"},
	{"many writes", `await settle(); await Promise.all(Array.from(Array(200), () => write())); return read()`, ""},
	{"clearing", `await settle(); const end = await hold(); await write("?clear"); await end(); return read()`, "far"},
	{"clearing behind the first reads", `const first = await hold(); await read(); const second = await hold()
		await write("?clear"); await first(); await second(); return read()`, "far"},
	{"eviction", `await settle(); const end = await hold(); await write(); flood(); await end(); return read()`, ""},
	{"the other name", `return send(origin.replace(".localhost", ".old.localhost"), {method: "POST"})`, "421"},
}

func TestRealBrowsersReadNearbyAndMissNothing(t *testing.T) {
	t.Parallel()
	browsers.InBoth(t, func(t *testing.T, page browsers.Page) {
		w, l := newWorld(t, func(cfg *Config) {
			cfg.Domain, cfg.Proxies = "localhost", Proxies{netip.MustParsePrefix("127.0.0.0/8")}
		}), new(lab)
		w.set("a", l.answer)
		gateway := httptest.NewServer(w)
		defer gateway.Close()
		for _, start := range []func(*httptest.Server){(*httptest.Server).Start, (*httptest.Server).StartTLS} {
			proxy := httptest.NewUnstartedServer(l.before(testkit.Must(url.Parse(gateway.URL))))
			proxy.EnableHTTP2, proxy.Config.ErrorLog = true, quietLog()
			start(proxy)
			for _, c := range labCases {
				page.Visit(strings.Replace(proxy.URL, "127.0.0.1", "shop.localhost", 1) + "/lab/page")
				got := page.Resolve("(async () => {" + c.steps + "})()")
				if anyPlace := c.place == "" && (got == "near" || got == "far"); got != c.place && !anyPlace {
					t.Errorf("%s: %s: got %s", proxy.URL, c.name, got)
				}
			}
			proxy.CloseClientConnections()
			proxy.Close()
		}
	})
}

func quietLog() *log.Logger { return slog.NewLogLogger(slog.DiscardHandler, slog.LevelError) }
