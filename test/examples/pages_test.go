//go:build examples

package examples_test

import (
	"cmp"
	"encoding/json"
	"flag"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"go.yaml.in/yaml/v4"

	"github.com/driftwell/driftwell/bench"
	"github.com/driftwell/driftwell/internal/disk"
	"github.com/driftwell/driftwell/internal/testkit"
	chromium "github.com/driftwell/driftwell/test/browser"
	"github.com/driftwell/driftwell/test/rig"
)

var (
	pageLoads  = flag.Int("page-loads", 9, "how many pages BenchmarkPages loads with each state of the cache")
	waterfalls = flag.Bool("waterfalls", false, "have BenchmarkPages print the requests of its last pages")
)

const tokyoToLondon = 220 * time.Millisecond

// A page is one that only a user who has logged in can see.
type page struct {
	example, variant string
	// drafted says that `init` writes the spec. Otherwise it is the example's own, which has what no image declares.
	drafted bool
	// initFlags are what `init` must be told about the image, and env is what the app needs for its first start.
	initFlags []string
	env       map[string]any
	// onlyFromInit marks an app that has no spec or samples of its own.
	onlyFromInit bool
	// login is a script that runs at loginPath.
	loginPath, login string
	// loginReady, if set, matches an element that the script needs.
	loginReady string
	// A page is ready once it has loaded, and has an element that matches ready.
	ready string
	// first is the page that Driftwell may learn from. No timed one is loaded twice: each is next, with a new number.
	first, next string
	// wantSpeedup is zero for a page that has no target.
	wantSpeedup float64
}

// formScript returns a script that submits a page's form, with those fields filled in.
func formScript(selector string, fields map[string]string) string {
	return fmt.Sprintf(`(form => fetch(form.action, {method: "POST", redirect: "manual",
		body: new URLSearchParams({...Object.fromEntries(new FormData(form)), ...%s})}))(document.querySelector(%q))`,
		testkit.Must(json.Marshal(fields)), selector)
}

var adminLogin = map[string]any{
	"ADMIN_EMAIL": "admin@example.com", "ADMIN_PASSWORD": "change-me-please", "LOG_DAYS": "5",
}

func mediaWiki(variant string, env map[string]any) page {
	return page{
		example: "mediawiki", variant: variant, env: env, onlyFromInit: true,
		first: "/mediawiki/index.php/Main_Page", next: "/mediawiki/index.php?title=Main_Page&action=history&limit=%d",
		ready:     "#pt-logout",
		loginPath: "/mediawiki/index.php?title=Special:UserLogin", loginReady: "#userloginForm form",
		login: formScript("#userloginForm form", map[string]string{
			"wpName": "Admin", "wpPassword": "change-me-please", "wploginattempt": "1",
		}),
	}
}

var pages = []page{
	{
		example: "django", drafted: true, ready: "#result_list", wantSpeedup: 3,
		first: "/admin/auth/user/", next: "/admin/auth/user/?id__lt=%d",
		loginPath: "/admin/login/?next=/admin/",
		login:     formScript("#login-form", map[string]string{"username": "admin", "password": "change-me-please"}),
	},
	{
		example: "dokuwiki", ready: "li.logout",
		first: "/dokuwiki/doku.php?id=wiki:welcome", next: "/dokuwiki/doku.php?id=notes:day%d",
		initFlags: []string{"--port", "80", "--state", "/var/lib/dokuwiki"}, env: adminLogin,
		loginPath: "/dokuwiki/doku.php?do=login",
		login:     formScript("#dw__login", map[string]string{"u": "admin", "p": "change-me-please"}),
	},
	{
		example: "pocketbase", ready: ".page-header .breadcrumbs", loginPath: "/api/health",
		first: "/_/", next: "/_/?visit=%d",
		initFlags: []string{"--port", "8090", "--state", "/pb_data"}, env: adminLogin,
		login: `fetch("/api/collections/_superusers/auth-with-password", {method: "POST",
			body: new URLSearchParams({identity: "admin@example.com", password: "change-me-please"})})
			.then(r => r.text()).then(auth => localStorage.setItem("__pb_superuser_auth__", auth))`,
	},
	mediaWiki("", nil), mediaWiki("-without-apcu", map[string]any{"MAIN_CACHE": "CACHE_NONE"}),
	{ // Its image is made by hand, since npm must compile some of it: see journal/automatic-readers.md.
		example: "directus", onlyFromInit: true, ready: ".layout-cards .card",
		first: "/admin/users", next: "/admin/users?visit=%d", loginPath: "/server/ping",
		login: `fetch("/auth/login", {method: "POST", headers: {"Content-Type": "application/json"},
			body: JSON.stringify({email: "admin@example.com", password: "change-me-please", mode: "session"})})`,
	},
	{
		example: "node-red", onlyFromInit: true, ready: ".red-ui-tabs .red-ui-tab", first: "/", next: "/?visit=%d",
		initFlags: []string{"--state", "/data"}, loginPath: "/settings", login: "Promise.resolve()",
	},
}

// A setting is one way to deploy an app, whose first primary is in London.
type setting struct {
	spec func(*rig.Cluster) rig.Spec
	// staysFar stands for an app with more users in Europe: the primary stays there, and somebody writes between loads.
	staysFar bool
	// hasCopy adds one in Tokyo, by hand.
	hasCopy     bool
	wantSpeedup float64
}

// BenchmarkPages times whole pages in Chromium, for a user in Tokyo, beside one bare server in London.
func BenchmarkPages(b *testing.B) {
	for _, p := range pages {
		name := p.example + p.variant
		b.Run(name+"/init", func(b *testing.B) { p.measure(b, setting{spec: p.draftedSpec, wantSpeedup: 3}) })
		b.Run(name+"/far", func(b *testing.B) { p.measure(b, setting{spec: p.draftedSpec, staysFar: true}) })
		if !p.onlyFromInit {
			checked := setting{spec: p.checkedSpec, hasCopy: true, wantSpeedup: p.wantSpeedup}
			b.Run(name+"/checked", func(b *testing.B) { p.measure(b, checked) })
		}
	}
}

const (
	// learningLoads come before any is timed, and readingTime follows each load.
	learningLoads, readingTime = 3, 2 * time.Second
	// longestVisit is for how long the user goes on loading pages, in the hope that the primary comes.
	longestVisit = 3 * time.Minute
)

func (p page) measure(b *testing.B, how setting) {
	topology := rig.Sites(tokyoToLondon, "london", "paris", "tokyo", "osaka")
	topology.RTTMillis["london"]["paris"], topology.RTTMillis["tokyo"]["osaka"] = 10, 10
	c := rig.Up(b, topology)
	spec := how.spec(c)
	bare := startBare(c, spec)
	farBare, nearBare := p.logIn(b, behind(b, tokyoToLondon, bare)), p.logIn(b, behind(b, 0, bare))
	if how.staysFar {
		spec["placement"] = "manual"
	}
	service := c.Deploy(spec, "--primary", "london")
	if how.hasCopy {
		c.Run("copy", "add", service.Name, "--site", "tokyo")
	}
	table, ours := bench.NewTable(b), p.logIn(b, c.Gateway("tokyo-1"))
	if !how.staysFar && !how.hasCopy {
		ours.awaitPrimary(b, service, table)
	}
	number := 100
	for _, cache := range []string{"empty", "warm"} {
		var millis [3][]float64
		for round := range learningLoads + *pageLoads {
			path := p.first
			number++
			if round >= learningLoads {
				path = fmt.Sprintf(p.next, number)
			}
			if how.staysFar {
				service.Send("london-1", "POST "+p.loginPath, "") // Whatever the app makes of it, that is a new version.
			}
			for i, side := range []*visit{farBare, nearBare, ours} {
				if cache == "empty" {
					side.tab.EmptyCache()
				}
				millis[i] = append(millis[i], side.load(path))
				bench.Hold(b, readingTime/2) // A page's scripts run on, and would slow the next browser.
			}
			if want, got := farBare.contents(), ours.contents(); got != want && round >= learningLoads {
				b.Errorf("%s is wrong: the bare server's has\n%s\nand this has\n%s", path, want, got)
			}
		}
		far, near, replicated := timed(millis[0]), timed(millis[1]), timed(millis[2])
		table.Notef(cache+" cache", "bare %s; replicated %s", far, replicated)
		table.Notef("  requests", "%s, of which %s went to London", ours.fetched(0), ours.fetched(tokyoToLondon))
		table.Notef("  a bare server next door", "%s: %.1f times as fast", near, far.median()/near.median())
		if speedup := far.median() / replicated.median(); how.wantSpeedup > 0 {
			table.AtLeast("  times as fast", "%.1f", speedup, how.wantSpeedup)
		} else {
			table.Notef("  times as fast", "%.1f", speedup)
		}
		if *waterfalls {
			fmt.Println(ours.waterfall())
		}
	}
	fmt.Printf("%s\n", c.Run("status", service.Name))
}

// awaitPrimary loads the first page, with a warm cache, until the planner has brought the primary.
func (v *visit) awaitPrimary(b *testing.B, service *rig.Service, table *bench.Table) {
	began, loads := time.Now(), 1
	for ; service.Primary() != "tokyo-1" && time.Since(began) < longestVisit; loads++ {
		v.tab.Follow(v.first) // If the primary has just moved, this may be a login page.
		bench.Hold(b, readingTime)
	}
	table.Notef("the primary", "at %s after %.0f s and %d pages", service.Primary(), time.Since(began).Seconds(), loads)
	v.tab.Follow(fmt.Sprintf(v.next, 100))
	bench.Hold(b, 3*readingTime)
	if v.tab.Eval(fmt.Sprintf("String(!document.querySelector(%q))", v.ready)) == "true" {
		table.Notef("  the move", "ended the login")
		v.enter(b)
	}
}

// loadTimes are in milliseconds, and in order.
type loadTimes []float64

func timed(millis []float64) loadTimes { return slices.Sorted(slices.Values(millis[learningLoads:])) }

func (t loadTimes) median() float64 { return t[len(t)/2] }

func (t loadTimes) String() string {
	return fmt.Sprintf("%.0f ms (%.0f to %.0f)", t.median(), t[0], t[len(t)-1])
}

// draftedSpec adds only the app's own settings to what `init` writes.
func (p page) draftedSpec(c *rig.Cluster) (spec rig.Spec) {
	image := filepath.Join("..", "..", "build", p.example+".tar")
	if disk.Exists(filepath.Join("..", "..", "examples", p.example)) {
		image = buildImage(c, p.example)
	} else if !disk.Exists(image) {
		c.T.Skipf("there is no %s", image)
	}
	var keys map[string]any
	args := append([]string{"init", testkit.Must(filepath.Abs(image)), "--output", "-"}, p.initFlags...)
	c.Must(yaml.Unmarshal(c.Run(args...), &keys))
	if p.env != nil {
		keys["env"] = p.env
	}
	return keys
}

// checkedSpec has `outbound: true` and what `check --write` adds.
func (p page) checkedSpec(c *rig.Cluster) rig.Spec {
	parse := func(text []byte) (spec map[string]any) {
		c.Must(yaml.Unmarshal(text, &spec))
		return spec
	}
	var spec rig.Spec
	if p.drafted {
		spec = p.draftedSpec(c)
	} else {
		spec = example{name: p.example}.spec(c)
	}
	file := c.WriteSpec(spec.With(rig.Spec{"outbound": true, "placement": "manual"}))
	// The trial of kill -9 comes after those of the routes, so a loss there changes only the readers.
	if report := exampleNamed(p.example).check(c, file, "--write"); report.MayLoseData() {
		return rig.Spec(parse(testkit.Must(os.ReadFile(file)))).With(rig.Spec{"readers": spec["readers"]})
	}
	return parse(testkit.Must(os.ReadFile(file)))
}

// behind returns a URL at which each request to a server takes one more round trip. That flatters the server,
// whose connections cost no handshake and no slow start.
func behind(b *testing.B, trip time.Duration, server http.RoundTripper) string {
	proxy := httptest.NewServer(&httputil.ReverseProxy{Transport: server, Rewrite: func(r *httputil.ProxyRequest) {
		r.Out.URL.Scheme, r.Out.URL.Host = "http", "container"
		<-time.After(trip)
	}})
	b.Cleanup(proxy.Close)
	return proxy.URL
}

// A visit is a browser that has logged in at one origin.
type visit struct {
	page
	tab    *chromium.Tab
	origin string
}

func (p page) logIn(b *testing.B, url string) *visit {
	v := &visit{page: p, origin: strings.Replace(url, "127.0.0.1", p.example+".localhost", 1)}
	v.tab = chromium.Open(b, "about:blank")
	v.tab.OnEachPage(fmt.Sprintf(`performance.setResourceTimingBufferSize(1000)
		addEventListener("load", function look() {
			if (!document.querySelector(%q)) return setTimeout(look, 2)
			document.documentElement.dataset.readyAt = performance.now()
		})`, p.ready))
	v.enter(b)
	return v
}

func (v *visit) enter(b *testing.B) {
	v.tab.Visit(v.origin + v.loginPath)
	bench.Hold(b, 2*time.Second) // to type. DokuWiki's response to a late request for its icon would undo the login.
	v.tab.Await(cmp.Or(v.loginReady, "html"), "")
	v.tab.Resolve(v.login)
	v.load(v.first)
}

// load follows a link to a page, and returns the milliseconds until it was ready.
func (v *visit) load(path string) float64 {
	v.tab.Follow(path)
	v.tab.Await("html[data-ready-at]", "")
	return testkit.Must(strconv.ParseFloat(v.tab.Eval("document.documentElement.dataset.readyAt"), 64))
}

// fetched counts the last page's requests whose forwarding took at least so long. The browser's cache answers others.
func (v *visit) fetched(forwarding time.Duration) string {
	return v.tab.Eval(fmt.Sprintf(`performance.getEntries().filter(r => r.transferSize > 0 &&
		r.serverTiming.some(t => t.name == "forwarding" && t.duration >= %d)).length`, forwarding.Milliseconds()))
}

// contents describes the last page by its title, and by the path, status and length of each script and style sheet.
// Queries are left out, since they may have the time of the installation. A 304 has the length that came before.
func (v *visit) contents() string {
	return v.tab.Eval(`[document.title, ...[...document.querySelectorAll("script[src], link[rel=stylesheet]")]
		.flatMap(e => performance.getEntriesByName(e.src || e.href).slice(0, 1))
		.map(r => [new URL(r.name).pathname, r.responseStatus,
			sessionStorage[r.name] = r.decodedBodySize || sessionStorage[r.name]].join(" ")).sort()].join("\n")`)
}

// waterfall lists the last page's requests that the browser's cache did not answer.
func (v *visit) waterfall() string {
	return v.tab.Eval(`performance.getEntries().filter(r => r.transferSize > 0).map(r => [
		Math.round(r.requestStart), Math.round(r.responseEnd), r.initiatorType, r.transferSize,
		r.serverTiming.map(t => t.name + "=" + Math.round(t.duration)).join(" "),
		r.name.slice(location.origin.length, location.origin.length + 80)].join("\t")).join("\n")`)
}
