package gateway

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/testkit"
)

// A read may spend a one-time link or renew a cookie, so the gateway must not guess at one.
// See journal/bugs/a-stranger-chose-a-browsers-requests.md.
func TestTheAppGetsALoginOnlyWithTheRequestsOfItsOwner(t *testing.T) {
	testkit.Bubble(t, func(t *testing.T) {
		w := newWorld(t, func(cfg *Config) { cfg.Domain = "localhost" })
		const text = "name: shop\nimage: shop.tar\nport: 80\nconsistency: session\nreads: [GET /]\n"
		shop := testkit.Must(spec.Parse("shop.yaml", []byte(text)))
		w.svc.Spec, w.svc.Router, w.svc.Release, w.rtt["a"] = &shop, testkit.Must(shop.Router()), 1, ocean
		var asBob []string
		w.set("a", func(ctx context.Context, req *exchange.Request) (*exchange.Answer, error) {
			if strings.Contains(req.Header.Get("Cookie"), "user=bob") {
				w.locked(func() { asBob = append(asBob, req.URI) })
			}
			a, err := primaryAt("a", 1)(ctx, req)
			a.Status = http.StatusOK
			a.Header.Set("Content-Type", "image/png")
			a.Header.Set("Last-Modified", "Mon, 01 Jan 2001 00:00:00 GMT")
			return a, err
		})
		load := func(jar, login string, paths ...string) {
			cookies := fmt.Sprintf("%s=%s; user=%s", nameCookie, jar, login)
			for _, path := range paths {
				r := request("GET", path, "", "Cookie", cookies, "Sec-Fetch-Site", "same-origin", "Sec-Fetch-Dest", "image")
				r.Host = "shop.localhost"
				w.do(r)
			}
			time.Sleep(time.Minute)
		}

		load("one", "nobody", "/logo.png", "/open-once?letter=7")
		load("two", "nobody", "/logo.png", "/open-once?letter=7")
		load("three", "bob", "/logo.png")
		w.locked(func() {
			if !slices.Equal(asBob, []string{"/logo.png"}) {
				t.Errorf("the app got these with bob's login: %q", asBob)
			}
		})
	})
}
