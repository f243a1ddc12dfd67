package gateway

import (
	"context"
	"net/http"
	"testing"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/id"
)

func TestATenantsResponseSetsNoCookieForItsNeighbours(t *testing.T) {
	const same = ""
	for set, want := range map[string]string{
		"id=1; Domain=apps.example.com; Path=/":                     "id=1; Path=/",
		"id=1;  dOMAIN = .APPS.example.com. ;Secure":                "id=1;Secure",
		"id=1; Domain=example.com":                                  "id=1",
		"id=1; Domain=apps%2eexample.com":                           "id=1",
		"id=1; Domain=ａpps.example.com":                             "id=1",
		`id=1; Domain="apps.example.com"`:                           "id=1",
		"id=1; Domain=blog.apps.example.com":                        "id=1",
		"id=1; Domain=shop.apps.example.com; Domain=example.com; a": "id=1; a",
		"id=1; Domain=shop.apps.example.com":                        same,
		"id=1; Domain=.shop.example; HttpOnly":                      same,
		"domain=apps.example.com; Path=/":                           same,
	} {
		for _, tenant := range []id.Tenant{"acme", ""} {
			w := newWorld(t, func(cfg *Config) { cfg.Domain = "apps.example.com" })
			w.svc.Tenant = tenant
			w.set("a", func(context.Context, *exchange.Request) (*exchange.Answer, error) {
				return &exchange.Answer{Status: http.StatusOK, Header: http.Header{"Set-Cookie": {set}}}, nil
			})
			wanted := want
			if want == same || tenant == "" { // The operator's own services may share cookies.
				wanted = set
			}
			got := w.do(request("POST", "/", "")).Header.Get("Set-Cookie")
			if got != wanted {
				t.Errorf("%q of the tenant %q became %q", set, tenant, got)
			}
		}
	}
}
