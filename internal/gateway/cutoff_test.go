package gateway

import (
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/testkit"
)

func TestAGatewayThatHasLongBeenCutOffRefusesAtOnce(t *testing.T) {
	testkit.Bubble(t, func(t *testing.T) {
		w := newWorld(t)
		w.down["a"], w.down["b"] = true, true
		w.set("c", refusing(exchange.NoQuorum))
		timed := func(status int, code exchange.Code) time.Duration {
			began := time.Now()
			expect(t, w.do(request(http.MethodPost, "/", "")), status, code)
			return time.Since(began)
		}
		if took := timed(http.StatusServiceUnavailable, codeUnavailable); took < DefaultDeadline {
			t.Errorf("the first write of an outage waited for only %v", took)
		}

		var clients sync.WaitGroup
		var waited atomic.Int32
		for range 100 {
			clients.Go(func() {
				if took := timed(http.StatusServiceUnavailable, codeUnavailable); took > scoutFor+probeInterval {
					t.Errorf("a later one waited for %v", took)
				} else if took > probeInterval {
					waited.Add(1)
				}
			})
			<-time.After(100 * ms)
		}
		clients.Wait()
		if n := waited.Load(); n < 4 || n > 5 {
			t.Errorf("in ten seconds, %d looked for the primary", n)
		}

		// A member's return is a reason to wait again, however long the election then takes.
		w.set("b", electing("b", time.Now().Add(5*time.Second)))
		w.locked(func() { w.down["b"] = false })
		for range 10 {
			clients.Go(func() { timed(http.StatusOK, "") })
		}
		clients.Wait()

		<-time.After(time.Second)
		w.locked(func() { w.down["b"] = true })
		if took := timed(http.StatusServiceUnavailable, codeUnavailable); took < DefaultDeadline {
			t.Errorf("the first write of the next outage waited for only %v", took)
		}
	})
}

// As in a rolling restart, seen by a gateway that has no other requests.
func TestTwoShortOutagesAreNotTakenForOneLongOne(t *testing.T) {
	testkit.Bubble(t, func(t *testing.T) {
		w := newWorld(t)
		w.down["a"] = true
		w.set("b", electing("b", time.Now().Add(3*time.Second)))
		w.set("c", refusing(exchange.NoQuorum))
		expect(t, w.do(request(http.MethodPost, "/", "")), http.StatusOK, "")

		<-time.After(DefaultDeadline + 10*time.Second)
		w.set("a", refusing(exchange.NoQuorum))
		time.AfterFunc(3*time.Second, func() { w.set("c", primaryAt("c", 3)) })
		w.locked(func() { w.down["a"], w.down["b"] = false, true })
		expect(t, w.do(request(http.MethodPost, "/", "")), http.StatusOK, "")
	})
}
