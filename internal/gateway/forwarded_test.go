package gateway

import (
	"net/http"
	"net/netip"
	"reflect"
	"testing"

	"github.com/driftwell/driftwell/internal/exchange"
)

func TestOnlyNamedProxiesAreBelieved(t *testing.T) {
	w := newWorld(t, func(cfg *Config) { cfg.Proxies = Proxies{netip.MustParsePrefix("10.0.0.0/8")} })
	w.cfg.ProxyFields = []string{"X-Forwarded-Port"}
	w.set("a", primaryAt("a", 1))
	for sender, want := range map[string]http.Header{
		"198.51.100.7:1": {"X-Forwarded-For": {"198.51.100.7"}, "X-Forwarded-Proto": {"http"}, "X-Real-Ip": {"198.51.100.7"}},
		"10.0.0.1:1": {
			"X-Forwarded-For": {"203.0.113.9, 10.0.0.2, 10.0.0.1"}, "X-Forwarded-Proto": {"https"},
			"X-Forwarded-Port": {"443"}, "X-Real-Ip": {"203.0.113.9"},
		},
	} {
		r := request("GET", "/", "",
			"X-Forwarded-For", "10.9.9.9, 1.1.1.1, 203.0.113.9:4711", "X-Forwarded-For", "10.0.0.2", "X-Forwarded-Proto", "https",
			"Forwarded", "for=1.1.1.1", "X-Forwarded-Port", "443", "X-Real-IP", "1.1.1.1", "X-Forwarded-Host", "evil.example",
			"X_Forwarded_Host", "evil.example", "X-Forwarded_For", "1.1.1.1", "Idempotency_Key", "other", "Transfer_Encoding", "chunked",
			"X-Forwarded-User", "admin", "X-Forwarded-Prefix", "//evil.example", "X-Url-Scheme", "https",
			"X.Forwarded.For", "1.1.1.1", "X~Real~IP", "1.1.1.1", "Driftwell.Primary", "mars", "Proxy", "evil.example",
			"Driftwell-Primary", "mars", "Driftwell_Served_By", "mars", headerSession, w.token(2, 1), "X_Own", "kept")
		r.RemoteAddr, w.attempts = sender, nil
		resp := w.do(r)
		want["X-Forwarded-Host"], want["X_own"] = []string{"shop"}, []string{"kept"}
		exchange.TakesStream.Set(want)
		exchange.FromPublic.Set(want)
		(&exchange.Request{Header: want}).SetRouting(w.svc.Router.Digest())
		if got := w.attempts[0].req.Header; !reflect.DeepEqual(got, want) {
			t.Errorf("from %s the app got %v, want %v", sender, got, want)
		}
		if secure := resp.Cookies()[0].Secure; secure != (want.Get("X-Forwarded-Proto") == "https") {
			t.Errorf("from %s the cookie is secure: %v", sender, secure)
		}
	}
}

func TestNoClientChoosesItsAddressOrPathByAFieldThatAProxyPassesOn(t *testing.T) {
	w := newWorld(t, func(cfg *Config) { cfg.Proxies = Proxies{netip.MustParsePrefix("10.0.0.0/8")} })
	w.set("a", primaryAt("a", 1))
	for sender, address := range map[string]string{"198.51.100.7:1": "", "10.0.0.1:1": "203.0.113.9"} {
		for field, want := range map[string]string{
			"Client-IP": address, "True-Client-IP": address, "CF-Connecting-IP": address, "Client_IP": "", "X-Original-URL": "", "X-Rewrite-URL": "",
		} {
			r := request("GET", "/", "", "X-Forwarded-For", "127.0.0.1, 203.0.113.9", field, "127.0.0.1")
			r.RemoteAddr, w.attempts = sender, nil
			w.do(r)
			if w.attempts[0].req.Header.Get(field) != want {
				t.Errorf("from %s the app got %v", sender, w.attempts[0].req.Header)
			}
		}
	}
}
