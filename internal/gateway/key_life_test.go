package gateway

import (
	"context"
	"errors"
	"net/http"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/testkit"
)

func TestAWriteOfUnknownFateIsNotSentAgainOnceItsKeyMayBeForgotten(t *testing.T) {
	testkit.Bubble(t, func(t *testing.T) {
		w, began := newWorld(t), time.Now()
		w.redeploy("idempotency: {keys: 10s, answers: 10s}")
		w.set("a", func(ctx context.Context, req *exchange.Request) (*exchange.Answer, error) {
			if time.Since(began) < 10*time.Second {
				return nil, errors.New("the reply was lost")
			}
			return primaryAt("a", 1)(ctx, req)
		})
		expect(t, w.do(request(http.MethodPost, "/", "body", headerKey, "k")), http.StatusGatewayTimeout, codeOutcomeUnknown)
	})
}
