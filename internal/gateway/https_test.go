package gateway_test

import (
	"net/http"
	"net/http/httptest"
	"net/netip"
	"testing"

	"github.com/driftwell/driftwell/internal/gateway"
)

func TestOnlyPlainRequestsAreRedirected(t *testing.T) {
	handler := gateway.RedirectToHTTPS(http.NotFoundHandler(), gateway.Proxies{netip.MustParsePrefix("192.0.2.0/24")})
	for _, test := range []struct{ url, proto, want string }{
		{"http://shop.example:8080/a%2Fb?c=d", "", "https://shop.example/a%2Fb?c=d"},
		{"http://shop.example//elsewhere.example/", "http", "https://shop.example//elsewhere.example/"},
		{"http://shop.example/", "https", ""},
		{"https://shop.example/", "", ""},
		{"http://192.0.2.1" + gateway.HealthPath, "", ""},
	} {
		r, w := httptest.NewRequest(http.MethodGet, test.url, nil), httptest.NewRecorder()
		r.Header.Set("X-Forwarded-Proto", test.proto)
		handler.ServeHTTP(w, r)
		if got := w.Header().Get("Location"); got != test.want || (w.Code == http.StatusPermanentRedirect) != (got != "") {
			t.Errorf("%+v: got %d %q", test, w.Code, got)
		}
	}
}
