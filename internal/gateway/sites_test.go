package gateway

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/testkit"
)

type unreadBody struct{ *testing.T }

func (b unreadBody) Read([]byte) (int, error) {
	b.Error("the body was read")
	return 0, http.ErrBodyReadAfterClose
}

func (unreadBody) Close() error { return nil }

func TestAGatewayOutsideAServicesSitesTakesNoneOfItsRequests(t *testing.T) {
	const confined = "sites: [a, b, c]\nwrites: [{match: POST /later, consistency: eventual, queue: always}]\n"
	testkit.Bubble(t, func(t *testing.T) {
		s := newShelfWorld(t, confined)
		s.cfg.Site, s.cfg.Queue = "abroad", new(fakeQueue)
		call := request("POST", "/shop.Till/Pay", "data", "Content-Type", grpcType)
		call.ProtoMajor = 2
		for _, r := range []*http.Request{
			request("POST", "/", "data"), request("POST", "/later", "data"), request("GET", "/static/a", "data"), call,
			request("GET", "/", ""), request("GET", "/eventual", ""), request("GET", "/.driftwell/requests/x", ""),
		} {
			r.Body = unreadBody{t}
			response := s.do(r)
			if r != call { // whose status is in a field
				expect(t, response, http.StatusMisdirectedRequest, codeWrongSite)
			}
			if response.Header.Get(headerError) != string(codeWrongSite) || response.Header.Get(headerSession) == "" {
				t.Errorf("%s gets %v", r.URL, response.Header)
			}
		}
		if len(s.attempts) > 0 {
			t.Errorf("%d requests were passed on", len(s.attempts))
		}

		expect(t, s.get("/static/a"), http.StatusOK, "")
		own := httptest.NewRecorder()
		s.ForTenant(func() (Service, error) { return s.svc, nil }).ServeHTTP(own, request("GET", "/", ""))
		expect(t, own.Result(), http.StatusOK, "")
		s.cfg.Site = "b"
		expect(t, s.get("/"), http.StatusOK, "")
	})
}

func TestAGatewayWithAnOldRecordPassesOnNoResponseAtASiteThatWasGivenUp(t *testing.T) {
	for name, c := range map[string]struct {
		method string
		first  []memberFunc
		status int
		code   exchange.Code
	}{
		"a read":                    {"GET", nil, http.StatusMisdirectedRequest, codeWrongSite},
		"a write":                   {"POST", nil, http.StatusMisdirectedRequest, codeWrongSite},
		"a write that may have run": {"POST", []memberFunc{failing(&exchange.Unknown{})}, 504, codeOutcomeUnknown},
	} {
		t.Run(name, func(t *testing.T) {
			testkit.Bubble(t, func(t *testing.T) {
				w := newWorld(t, func(cfg *Config) { cfg.Site = "abroad" })
				confined := *w.svc.Spec
				confined.Sites = []id.Site{"a", "b", "c"}
				w.set("a", inTurn(append(c.first, atRelease(2, confined))...))
				expect(t, w.do(request(c.method, "/", "")), c.status, c.code)
			})
		})
	}
}
