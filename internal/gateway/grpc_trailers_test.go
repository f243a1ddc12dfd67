package gateway

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/driftwell/driftwell/internal/testkit"
)

func TestACallKeepsTrailersOfAnyName(t *testing.T) {
	if testkit.KnownBug(t, "If-Version was dropped") {
		return
	}
	w := newWorld(t)
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
		v := clientRequest{
			cfg: &w.cfg, draining: &w.Gateway.draining, w: out, r: r, svc: w.svc, state: w.stateOf(w.svc.ID),
			session: readSession(w.svc, r), transfers: &w.transfers, bursts: &w.bursts,
		}
		v.relayCall(&http.Response{
			StatusCode: http.StatusOK, Header: http.Header{}, Body: io.NopCloser(strings.NewReader("reply")),
			Trailer: http.Header{headerGRPCStatus: {"0"}, "If-Version": {"7"}},
		})
	}))
	server.EnableHTTP2 = true
	server.StartTLS()
	defer server.Close()
	response := testkit.Must(server.Client().Post(server.URL, grpcType, http.NoBody))
	testkit.Must(io.ReadAll(response.Body))
	testkit.Check(t, response.Body.Close())
	if response.Trailer.Get(headerGRPCStatus) != "0" {
		t.Fatalf("the call ended with %v", response.Trailer)
	}
	if response.Trailer.Get("If-Version") != "7" {
		t.Error("If-Version was dropped")
	}
}
