package gateway

import (
	"strings"
	"testing"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/testkit"
)

func TestAClientWhoseKeyAChallengeHasUsedUpIsToldWhatToDo(t *testing.T) {
	testkit.Bubble(t, func(t *testing.T) {
		w := newWorld(t)
		w.set("a", failing(&exchange.Final{Code: exchange.KeyReused}))
		p := expect(t, w.do(request("POST", "/", "body", headerKey, "k", "Authorization", "ada")), 422, exchange.KeyReused)
		for _, advice := range []string{"401", "again with a new key", "send Authorization with the first attempt"} {
			if !strings.Contains(p.Detail, advice) {
				t.Errorf("%q does not say %q", p.Detail, advice)
			}
		}
	})
}
