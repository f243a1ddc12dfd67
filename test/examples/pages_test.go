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

var pageLoads = flag.Int("page-loads", 9, "how often BenchmarkPages loads each page, with each state of the cache")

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
	// The page at path is ready once it has loaded, and has an element that matches ready.
	path, ready string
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
		path: "/mediawiki/index.php/Main_Page", ready: "#pt-logout",
		loginPath: "/mediawiki/index.php?title=Special:UserLogin", loginReady: "#userloginForm form",
		login: formScript("#userloginForm form", map[string]string{
			"wpName": "Admin", "wpPassword": "change-me-please", "wploginattempt": "1",
		}),
	}
}

var pages = []page{
	{
		example: "django", drafted: true, path: "/admin/auth/user/", ready: "#result_list", wantSpeedup: 3,
		loginPath: "/admin/login/?next=/admin/",
		login:     formScript("#login-form", map[string]string{"username": "admin", "password": "change-me-please"}),
	},
	{
		example: "dokuwiki", path: "/dokuwiki/doku.php?id=wiki:welcome", ready: "li.logout",
		initFlags: []string{"--port", "80", "--state", "/var/lib/dokuwiki"}, env: adminLogin,
		loginPath: "/dokuwiki/doku.php?do=login",
		login:     formScript("#dw__login", map[string]string{"u": "admin", "p": "change-me-please"}),
	},
	{
		example: "pocketbase", path: "/_/", ready: ".page-header .breadcrumbs", loginPath: "/api/health",
		initFlags: []string{"--port", "8090", "--state", "/pb_data"}, env: adminLogin,
		login: `fetch("/api/collections/_superusers/auth-with-password", {method: "POST",
			body: new URLSearchParams({identity: "admin@example.com", password: "change-me-please"})})
			.then(r => r.text()).then(auth => localStorage.setItem("__pb_superuser_auth__", auth))`,
	},
	mediaWiki("", nil), mediaWiki("-without-apcu", map[string]any{"MAIN_CACHE": "CACHE_NONE"}),
	{ // Its image is made by hand, since npm must compile some of it: see journal/automatic-readers.md.
		example: "directus", onlyFromInit: true, path: "/admin/users", ready: ".layout-cards .card",
		loginPath: "/server/ping",
		login: `fetch("/auth/login", {method: "POST", headers: {"Content-Type": "application/json"},
			body: JSON.stringify({email: "admin@example.com", password: "change-me-please", mode: "session"})})`,
	},
	{
		example: "node-red", onlyFromInit: true, path: "/", ready: ".red-ui-tabs .red-ui-tab",
		initFlags: []string{"--state", "/data"}, loginPath: "/settings", login: "Promise.resolve()",
	},
}

// BenchmarkPages times whole pages in Chromium, for a user in Tokyo: from one bare server in London, and from a
// cluster with the primary there and a copy in Tokyo. The spec is either that of `init` with `readers: auto`, or has
// `outbound: true` and what `check --write` adds.
func BenchmarkPages(b *testing.B) {
	for _, p := range pages {
		b.Run(p.example+p.variant+"/init", func(b *testing.B) { p.measure(b, p.draftedSpec, 3) })
		if !p.onlyFromInit {
			b.Run(p.example+"/checked", func(b *testing.B) { p.measure(b, p.checkedSpec, p.wantSpeedup) })
		}
	}
}

// learningLoads come before any is timed, and readingTime follows each load.
const learningLoads, readingTime = 4, 2 * time.Second

func (p page) measure(b *testing.B, makeSpec func(*rig.Cluster) rig.Spec, wantSpeedup float64) {
	topology := rig.Sites(tokyoToLondon, "london", "paris", "tokyo")
	topology.RTTMillis["london"]["paris"] = 10
	c := rig.Up(b, topology)
	service := c.Deploy(makeSpec(c), "--primary", "london")
	c.Run("copy", "add", service.Name, "--site", "tokyo")
	sides := []*visit{
		p.logIn(b, acrossTheWorld(b, startBare(c, service.Spec))), p.logIn(b, c.Gateway("tokyo-1")),
	}
	table := bench.NewTable(b)
	for _, cache := range []string{"empty", "warm"} {
		var millis [2][]float64
		for range learningLoads + *pageLoads {
			for i, side := range sides {
				if cache == "empty" {
					side.tab.EmptyCache()
				}
				millis[i] = append(millis[i], side.load())
			}
			bench.Hold(b, readingTime)
		}
		sorted := func(side int) []float64 { return slices.Sorted(slices.Values(millis[side][learningLoads:])) }
		bare, ours := sorted(0), sorted(1)
		table.Notef(cache+" cache", "bare %s; replicated %s", describeLoads(bare), describeLoads(ours))
		table.Notef("  the first loads", "%.0f ms", millis[1][:learningLoads])
		table.Notef("  requests", "%s, of which %s went to London", sides[1].fetched(0), sides[1].fetched(tokyoToLondon))
		if speedup := bare[len(bare)/2] / ours[len(ours)/2]; wantSpeedup > 0 {
			table.AtLeast("  times as fast", "%.1f", speedup, wantSpeedup)
		} else {
			table.Notef("  times as fast", "%.1f", speedup)
		}
	}
	fmt.Printf("%s\n", c.Run("status", service.Name))
}

// draftedSpec adds only readers and the app's own settings, and keeps the primary from moving to the one user.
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
	return rig.Spec(keys).With(rig.Spec{"placement": "manual", "readers": "auto"})
}

func describeLoads(sorted []float64) string {
	return fmt.Sprintf("%.0f ms (%.0f to %.0f)", sorted[len(sorted)/2], sorted[0], sorted[len(sorted)-1])
}

func (p page) checkedSpec(c *rig.Cluster) rig.Spec {
	parse := func(text []byte) (spec map[string]any) {
		c.Must(yaml.Unmarshal(text, &spec))
		return spec
	}
	var spec rig.Spec
	if p.drafted {
		spec = p.draftedSpec(c)
		delete(spec, "readers")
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

// acrossTheWorld returns a URL at which each request to a server takes one more round trip. That flatters the server,
// whose connections cost no handshake and no slow start.
func acrossTheWorld(b *testing.B, server http.RoundTripper) string {
	proxy := httptest.NewServer(&httputil.ReverseProxy{Transport: server, Rewrite: func(r *httputil.ProxyRequest) {
		r.Out.URL.Scheme, r.Out.URL.Host = "http", "container"
		<-time.After(tokyoToLondon)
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
	v.tab = chromium.Open(b, v.origin+p.loginPath)
	bench.Hold(b, 2*time.Second) // to type. DokuWiki's response to a late request for its icon would undo the login.
	v.tab.Await(cmp.Or(p.loginReady, "html"), "")
	v.tab.Resolve(p.login)
	v.tab.OnEachPage(fmt.Sprintf(`addEventListener("load", function look() {
		if (!document.querySelector(%q)) return setTimeout(look, 2)
		document.documentElement.dataset.readyAt = performance.now()
	})`, p.ready))
	v.load()
	return v
}

// load follows a link to the page, and returns the milliseconds until it was ready.
func (v *visit) load() float64 {
	v.tab.Follow(v.path)
	v.tab.Await("html[data-ready-at]", "")
	return testkit.Must(strconv.ParseFloat(v.tab.Eval("document.documentElement.dataset.readyAt"), 64))
}

// fetched counts the last page's requests whose forwarding took at least so long. The browser's cache answers others.
func (v *visit) fetched(forwarding time.Duration) string {
	return v.tab.Eval(fmt.Sprintf(`performance.getEntries().filter(r => r.transferSize > 0 &&
		r.serverTiming.some(t => t.name == "forwarding" && t.duration >= %d)).length`, forwarding.Milliseconds()))
}
