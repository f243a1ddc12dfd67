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

func TestARequestIsNotSentToAPrimaryThatIsSuspected(t *testing.T) {
	w := newWorld(t)
	w.suspected = "a"
	w.set("a", func(ctx context.Context, req *exchange.Request) (*exchange.Answer, error) {
		t.Error("the request would wait at a until that is down")
		return primaryAt("a", 50)(ctx, req)
	})
	w.set("b", primaryAt("b", 50))
	expect(t, w.do(request(http.MethodPost, "/", "")), http.StatusOK, "")
}
