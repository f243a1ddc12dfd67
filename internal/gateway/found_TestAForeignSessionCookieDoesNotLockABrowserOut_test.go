package gateway

import (
	"net/http"
	"net/http/cookiejar"
	"net/url"
	"testing"

	"github.com/driftwell/driftwell/internal/testkit"
)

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
