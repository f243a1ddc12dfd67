package gateway

import (
	"context"
	"net/http"
	"testing"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/testkit"
)

func redirectingTo(location string, wasWrite *bool) memberFunc {
	return func(ctx context.Context, req *exchange.Request) (*exchange.Answer, error) {
		answer, err := primaryAt("a", 1)(ctx, req)
		answer.Status, answer.Header, *wasWrite = http.StatusFound, http.Header{"Location": {location}}, req.Write
		return answer, err
	}
}

func TestOnlyAKeyedReadsRedirectToAWriteIsNumbered(t *testing.T) {
	for _, c := range []struct {
		uri, key, location, want string
		isWrite                  bool
	}{
		{uri: "/back", key: "k", location: "/pay?a=b#c", want: "/pay?a=b&driftwell-hop=0#c"},
		{uri: "/back", key: "k", location: "pay", want: "/pay?driftwell-hop=0"},
		{uri: "/back", location: "/pay", want: "/pay"},
		{uri: "/back", key: "k", location: "/list", want: "/list"},
		{uri: "/back", key: "k", location: "https://bank.example/pay", want: "https://bank.example/pay"},
		{uri: "/pay", key: "k", location: "/pay", want: "/pay", isWrite: true},
		{uri: "/back?driftwell-hop=2", key: "k", location: "/pay", want: "/pay", isWrite: true},
	} {
		testkit.Bubble(t, func(t *testing.T) {
			w := newWorld(t)
			w.redeploy("writes: [GET /pay]\n")
			var wasWrite bool
			w.set("a", redirectingTo(c.location, &wasWrite))
			r := request("GET", c.uri, "")
			if c.key != "" {
				r.Header.Set(headerKey, c.key)
			}
			response := w.do(r)
			expect(t, response, http.StatusFound, "")
			if got := response.Header.Get("Location"); got != c.want || wasWrite != c.isWrite {
				t.Errorf("%+v leads to %s, as a write: %t", c, got, wasWrite)
			}
		})
	}
}
