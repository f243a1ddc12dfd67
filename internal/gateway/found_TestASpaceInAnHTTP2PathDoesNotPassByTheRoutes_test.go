package gateway

import (
	"context"
	"crypto/tls"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/testkit"
)

// HTTP/2 lets a path end in a space, which no route has. In the request line that the app is sent it is only a separator.
func TestASpaceInAnHTTP2PathDoesNotPassByTheRoutes(t *testing.T) {
	w := newWorld(t)
	w.svc.Spec.Writes = []string{"GET /bump"}
	w.svc.Router = testkit.Must(w.svc.Spec.Router())
	w.set("a", func(ctx context.Context, req *exchange.Request) (*exchange.Answer, error) {
		if !req.Write {
			t.Errorf("the app is sent %q as a read", req.Method+" "+req.URI+" HTTP/1.1")
		}
		return primaryAt("a", 5)(ctx, req)
	})
	server := httptest.NewUnstartedServer(w)
	server.EnableHTTP2, server.TLS = true, &tls.Config{}
	server.StartTLS()
	defer server.Close()
	for _, path := range []string{"/bump", "/bump "} {
		r := testkit.Must(http.NewRequestWithContext(t.Context(), http.MethodGet, server.URL, nil))
		r.Host, r.URL.Opaque = "shop", path
		testkit.Check(t, testkit.Must(server.Client().Do(r)).Body.Close())
	}
}
