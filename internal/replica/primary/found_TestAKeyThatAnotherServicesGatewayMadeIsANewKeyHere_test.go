package primary

import (
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/exchange"
)

// docs/http.md invites an app to pass its key on, and the service that it calls may run on Driftwell too.
func TestAKeyThatAnotherServicesGatewayMadeIsANewKeyHere(t *testing.T) {
	withRig(t, func(r *rig) {
		other := r.service.Incarnation + 1000
		r.expect(r.post(exchange.OwnKey(other, 1), "/"), "1")
		// Some hours of ordinary use, with one write that had no key.
		r.expect(r.post(exchange.OwnKey(r.service.Incarnation, 1), "/"), "2")
		time.Sleep(time.Hour)
		r.expect(r.post("a", "/"), "3")
		time.Sleep(time.Hour)
		r.expect(r.post("b", "/"), "4")

		r.expect(r.post(exchange.OwnKey(other, 1000), "/"), "5")
		// The gateway turns a refusal of this one into 409 in-doubt.
		r.expect(r.post(exchange.OwnKey(other, 2), "/"), "6")
	})
}
