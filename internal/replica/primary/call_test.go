package primary

import (
	"context"
	"fmt"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/testkit"
)

func (r *rig) useAService() {
	r.uses = []spec.Use{{Service: "pay", Port: spec.HTTPPortName}}
	r.failOver()
}

// callBack sends a write as another service would.
func (r *rig) callBack() *call {
	hook := exchange.Request{Method: http.MethodPost, URI: "/", Write: true, Key: "hook"}
	hook.Header = http.Header{"X-Forwarded-For": {exchange.InnerAddress.String()}}
	return r.send(context.Background(), &hook)
}

// The order has called a service that answers only once its own write to this one has been answered.
func TestADrainLetsInTheWriteThatARunningOneWaitsFor(t *testing.T) {
	drainBesideAHook(t, (*rig).callBack)
}

// Nothing tells such a hook from any client's write.
func TestADrainLetsInAWebhookFromOutside(t *testing.T) {
	if !testkit.KnownBug(t, `outcome "held" .* want "2"`) {
		drainBesideAHook(t, func(r *rig) *call { return r.post("hook", "/") })
	}
}

func drainBesideAHook(t *testing.T, sendHook func(*rig) *call) {
	withRig(t, func(r *rig) {
		r.useAService()
		order, drained := r.post("order", "/slow"), make(chan func(), 1)
		r.expect(order, "held")
		go func() {
			resume, _ := r.primary.drains.hold(context.Background()) // The outcomes show a failure.
			drained <- resume
		}()
		r.expect(order, "held")
		next := r.post("next", "/")
		r.expect(next, "held")
		r.expect(sendHook(r), "2")
		close(r.finishSlow)
		r.expect(order, "1")
		resume := <-drained
		r.expect(next, "held")
		resume()
		r.expect(next, "3")
	})
}

func TestADrainOfAServiceThatMayCallLeavesItsBacklogQueued(t *testing.T) {
	withRig(t, func(r *rig) {
		r.useAService()
		r.expect(r.get(), "0")
		for i := range 200 {
			r.post(fmt.Sprint(i), "/slow")
		}
		time.Sleep(300 * time.Millisecond)
		ctx, cancel := context.WithTimeout(r.t.Context(), 2*time.Second)
		defer cancel()
		drained := make(chan error, 1)
		go func() {
			_, err := r.primary.drains.hold(ctx)
			drained <- err
		}()
		synctest.Wait()
		var inApp int
		r.primary.drains.tell(func() { inApp = r.primary.drains.writes.Running() })
		for range inApp {
			r.finishSlow <- struct{}{}
		}
		err := <-drained
		close(r.finishSlow)
		testkit.Check(r.t, err)
	})
}

func TestACallBackDoesNotQueueBehindTheWritesThatWaitForIt(t *testing.T) {
	callBackBehindWrites(t, (*rig).callBack)
}

// Nothing tells such a call back from any client's write.
func TestACallBackFromOutsideDoesNotQueueBehindTheWritesThatWaitForIt(t *testing.T) {
	if !testkit.KnownBug(t, "the call back is held") {
		callBackBehindWrites(t, func(r *rig) *call { return r.post("hook", "/") })
	}
}

func callBackBehindWrites(t *testing.T, sendHook func(*rig) *call) {
	withRig(t, func(r *rig) {
		r.useAService()
		r.expect(r.get(), "0")
		for i := range 48 {
			r.post(fmt.Sprint(i), "/slow")
		}
		synctest.Wait()
		hook := sendHook(r)
		<-time.After(100 * time.Millisecond)
		if !notify.Closed(hook.done) {
			r.t.Error("the call back is held")
		} else {
			testkit.Check(r.t, hook.err)
		}
	})
}

// The app's call is still in its socket, where the relay has counted none of it.
func TestAChallengeBesideACallOnItsWayUsesItsKeyUp(t *testing.T) {
	withRig(t, func(r *rig) {
		r.useAService()
		r.expect(r.sendKeyed("a", http.MethodPost, "/guarded"), "")
		again := keyedWrite("a", http.Header{"Authorization": {"ada"}})
		again.Method, again.URI = http.MethodPost, "/guarded"
		r.expect(r.send(r.t.Context(), again), "key-reused")
	})
}
