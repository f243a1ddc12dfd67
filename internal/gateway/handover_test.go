package gateway

import (
	"context"
	"net/http"
	"testing"

	"github.com/driftwell/driftwell/internal/exchange"
)

func TestAnHeirIsToldWhoSentTheRequestOn(t *testing.T) {
	w := newWorld(t)
	w.set("a", failing(&exchange.Refused{Code: exchange.NotPrimary, Primary: "b"}))
	w.set("b", func(ctx context.Context, req *exchange.Request) (*exchange.Answer, error) {
		if req.Unreachable != "a" {
			t.Errorf("b would send the request back to a: %+v", req)
		}
		return primaryAt("b", 50)(ctx, req)
	})
	expect(t, w.do(request(http.MethodPost, "/", "")), http.StatusOK, "")
}
