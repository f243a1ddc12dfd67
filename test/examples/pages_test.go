//go:build examples

package examples_test

import (
	"encoding/json"
	"flag"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"go.yaml.in/yaml/v4"

	"github.com/driftwell/driftwell/bench"
	"github.com/driftwell/driftwell/internal/testkit"
	chromium "github.com/driftwell/driftwell/test/browser"
	"github.com/driftwell/driftwell/test/rig"
)

var pageLoads = flag.Int("page-loads", 9, "how often BenchmarkPages loads each page, with each state of the cache")

const tokyoToLondon = 220 * time.Millisecond

// A page is one that only a user who has logged in can see.
type page struct {
	example string
	// drafted says that `init` writes the spec. Otherwise it is the example's own, which has what no image declares.
	drafted bool
	// login is a script that runs at loginPath.
	loginPath, login string
	// The page at path is ready once it has loaded, and has an element that matches ready.
	path, ready string
	// wantSpeedup is zero for a page that has no target.
	wantSpeedup float64
}

// formScript returns a script that submits a page's form, with those fields filled in.
func formScript(selector string, fields map[string]string) string {
	return fmt.Sprintf(`(form => fetch(form.action, {method: "POST",
		body: new URLSearchParams({...Object.fromEntries(new FormData(form)), ...%s})}))(document.querySelector(%q))`,
		testkit.Must(json.Marshal(fields)), selector)
}

var pages = []page{
	{
		example: "django", drafted: true, path: "/admin/auth/user/", ready: "#result_list", wantSpeedup: 3,
		loginPath: "/admin/login/?next=/admin/",
		login:     formScript("#login-form", map[string]string{"username": "admin", "password": "change-me-please"}),
	},
	{
		example: "dokuwiki", path: "/dokuwiki/doku.php?id=wiki:welcome", ready: "li.logout",
		loginPath: "/dokuwiki/doku.php?do=login",
		login:     formScript("#dw__login", map[string]string{"u": "admin", "p": "change-me-please"}),
	},
	{
		example: "pocketbase", path: "/_/", ready: ".page-header .breadcrumbs", loginPath: "/api/health",
		login: `fetch("/api/collections/_superusers/auth-with-password", {method: "POST",
			body: new URLSearchParams({identity: "admin@example.com", password: "change-me-please"})})
			.then(r => r.text()).then(auth => localStorage.setItem("__pb_superuser_auth__", auth))`,
	},
}

// BenchmarkPages times whole pages in Chromium, for a user in Tokyo: from one bare server in London, and from a
// cluster with the primary there and a copy in Tokyo. The spec has `outbound: true` and what `check --write` adds.
func BenchmarkPages(b *testing.B) {
	for _, p := range pages {
		b.Run(p.example, func(b *testing.B) {
			topology := rig.Sites(tokyoToLondon, "london", "paris", "tokyo")
			topology.RTTMillis["london"]["paris"] = 10
			c := rig.Up(b, topology)
			service := c.Deploy(p.checkedSpec(c), "--primary", "london")
			c.Run("copy", "add", service.Name, "--site", "tokyo")
			sides := []*visit{
				p.logIn(b, acrossTheWorld(b, startBare(c, service.Spec))), p.logIn(b, c.Gateway("tokyo-1")),
			}
			c.Eventually("the reader in Tokyo to start", func() error {
				sides[1].load()
				if c.Metrics("tokyo-1").Sum("driftwell_reader_served_total") == 0 {
					return fmt.Errorf("it has served nothing: %s", c.Run("status", service.Name))
				}
				return nil
			})

			table := bench.NewTable(b)
			for _, cache := range []string{"empty", "warm"} {
				var millis [2][]float64
				for range *pageLoads {
					for i, side := range sides {
						if cache == "empty" {
							side.tab.EmptyCache()
						}
						millis[i] = append(millis[i], side.load())
					}
				}
				bare, ours := slices.Sorted(slices.Values(millis[0])), slices.Sorted(slices.Values(millis[1]))
				table.Notef(cache+" cache", "bare %s; replicated %s", describeLoads(bare), describeLoads(ours))
				table.Notef("  requests", "%s, of which %s went to London", sides[1].fetched(0), sides[1].fetched(tokyoToLondon))
				if speedup := bare[len(bare)/2] / ours[len(ours)/2]; p.wantSpeedup > 0 {
					table.AtLeast("  times as fast", "%.1f", speedup, p.wantSpeedup)
				} else {
					table.Notef("  times as fast", "%.1f", speedup)
				}
			}
		})
	}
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
		spec = parse(c.Run("init", buildImage(c, p.example), "--output", "-"))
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
