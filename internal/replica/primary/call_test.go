package primary

import (
	"context"
	"net/http"
	"testing"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/testkit"
)

// The order has called a service that answers only once its own write to this one has been answered.
func TestADrainLetsInTheWriteThatARunningOneWaitsFor(t *testing.T) {
	if testkit.KnownBug(t, `outcome "held" .* want "2"`) {
		return
	}
	withRig(t, func(r *rig) {
		r.uses = []spec.Use{{Service: "pay", Port: spec.HTTPPortName}}
		r.failOver()
		order, drained := r.post("order", "/slow"), make(chan func(), 1)
		r.expect(order, "held")
		go func() {
			resume, _ := r.primary.Drain(context.Background()) // The outcomes show a failure.
			drained <- resume
		}()
		r.expect(order, "held")
		next := r.post("next", "/")
		r.expect(next, "held")
		hook := exchange.Request{Method: http.MethodPost, URI: "/", Write: true, Key: "hook"}
		hook.Header = http.Header{"X-Forwarded-For": {exchange.InnerAddress.String()}}
		r.expect(r.send(context.Background(), &hook), "2")
		close(r.finishSlow)
		r.expect(order, "1")
		resume := <-drained
		r.expect(next, "held")
		resume()
		r.expect(next, "3")
	})
}
