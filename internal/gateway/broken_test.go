package gateway

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/testkit"
)

// Chromium does not compare an HTTP/2 body with its stated length, so only a reset tells it that some is missing.
func TestABodyThatFailsResetsItsHTTP2Stream(t *testing.T) {
	w := newWorld(t)
	w.set("a", func(context.Context, *exchange.Request) (*exchange.Answer, error) {
		body := testkit.Must(w.spool.Read(strings.NewReader(strings.Repeat("x", 2<<20)), 1<<30))
		body.Close() // so that it cannot be read
		return &exchange.Answer{Status: 200, Version: 1, PrimaryNode: "a", Body: body}, nil
	})
	server := httptest.NewUnstartedServer(nil)
	server.Config, server.EnableHTTP2 = w.Server(), true
	server.StartTLS()
	defer server.Close()

	req := testkit.Must(http.NewRequestWithContext(t.Context(), http.MethodPost, server.URL, nil))
	req.Host = "shop"
	resp := testkit.Must(server.Client().Do(req))
	defer func() { _ = resp.Body.Close() }()
	if _, err := io.ReadAll(resp.Body); err == nil || !strings.Contains(err.Error(), "INTERNAL_ERROR") {
		t.Errorf("the body ended with %v, and not with a reset", err)
	}
}
