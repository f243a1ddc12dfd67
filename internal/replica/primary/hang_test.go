package primary

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/replica/app"
	"github.com/driftwell/driftwell/internal/spec"
)

// postFrom returns a write that has ended.
func (r *rig) postFrom(client, uri string) *call {
	c := r.sendFrom(r.t.Context(), client, http.MethodPost, uri, fmt.Sprint(client, uri, time.Now().UnixNano()))
	<-c.done
	return c
}

func (r *rig) expectRestarts(since, want int32) {
	r.t.Helper()
	<-time.After(time.Second)
	if got := r.launches.Load() - since; got != want {
		r.t.Errorf("the app was restarted %d times, and not %d", got, want)
	}
}

func TestOneWriteThatHangsCostsOtherClientsNoRestart(t *testing.T) {
	withRig(t, func(r *rig) {
		r.expectService(time.Second)
		r.expect(r.postFrom(stranger, "/hang"), "no-answer")
		r.expectService(time.Second)
		r.expectRestarts(1, 0)
	})
}

func TestHangingWritesRestartNothingWhileOthersAreAnswered(t *testing.T) {
	for _, client := range []string{stranger, "10.0.0.66", exchange.InnerAddress.String()} {
		for _, isQueued := range []bool{false, true} {
			withRig(t, func(r *rig) {
				for i := range 6 {
					c := r.send(r.t.Context(), &exchange.Request{
						Method: http.MethodPost, URI: "/hang", Write: true, Key: fmt.Sprint("hang ", i), Queued: isQueued,
						Header: http.Header{"X-Forwarded-For": {client}},
					})
					r.expectService(time.Second)
					<-c.done
					r.expect(c, "no-answer")
				}
				if c := r.postFrom(client, "/"); c.err != nil {
					t.Errorf("the next write from %s got %v", client, c.err)
				}
				r.expectRestarts(1, 0)
			})
		}
	}
}

func TestOneClientsWritesSeldomRestartAnAppThatOthersOnlyRead(t *testing.T) {
	withRig(t, func(r *rig) {
		hang := func(want string) {
			t.Helper()
			time.AfterFunc(time.Second, func() { r.sendFrom(r.t.Context(), customer, http.MethodGet, "/", "") })
			r.expect(r.postFrom(stranger, "/hang"), want)
		}
		hang("no-answer")
		hang("in-doubt")
		for range loneJamInterval/spec.Default().Limits.RequestTimeout - 1 {
			hang("no-answer")
		}
		hang("in-doubt")
		r.expectRestarts(1, 2)
	})
}

// The second hanging write of each pair is another client's, or there is only one, which may be a load balancer.
func TestAnAppWhoseWritesAreJammedIsRestartedThoughItIsHealthy(t *testing.T) {
	for _, second := range []string{customer, stranger} {
		withRig(t, func(r *rig) {
			for range 3 {
				r.expect(r.postFrom(stranger, "/hang"), "no-answer")
				r.expect(r.postFrom(second, "/hang"), "in-doubt")
			}
			r.expectRestarts(1, 3)
			r.expectService(time.Second)
		})
	}
}

func TestAWriteThatHangsRestartsAnAppThatFailsItsHealthCheck(t *testing.T) {
	withRig(t, func(r *rig) {
		r.health = "/healthz"
		r.failOver()
		r.expectService(time.Second)
		launches := r.launches.Load()
		r.expect(r.postFrom(stranger, "/hang"), "no-answer")
		r.expectService(time.Second)
		r.primary.app.current().App.(*counter).slowHealth.Store(true)
		r.expect(r.postFrom(stranger, "/hang"), "in-doubt")
		r.expectRestarts(launches, 1)
	})
}

func TestReadersAreShownNothingUntilAnAppThatKeepsAWriteIsDead(t *testing.T) {
	withRig(t, func(r *rig) {
		r.readers = spec.ReadersSnapshot
		r.failOver()
		r.expectService(time.Second)
		launches := r.launches.Load()
		r.expect(r.postFrom(stranger, "/kept"), "no-answer")
		<-time.After(app.LongestWrite - time.Minute)
		r.expectService(time.Second)
		r.expectRestarts(launches, 0)
		if !r.primary.viewer.isHiding() {
			t.Error("readers are shown a write that the app is working on")
		}
		<-time.After(time.Minute)
		r.expectService(time.Second)
		r.expectRestarts(launches, 1)
		if r.primary.viewer.isHiding() {
			t.Error("readers are still shown nothing")
		}
	})
}

// Bookings wait for a lock, and logins do not need it. One address with no other beside it may be a load balancer.
func TestAnAppIsRestartedIfSomeOfItsWritesAreJammed(t *testing.T) {
	for _, clients := range [][]string{{customer, stranger}, {customer}} {
		withRig(t, func(r *rig) {
			book := func(writes int) {
				for i := range writes {
					time.AfterFunc(time.Second, func() { r.postFrom(customer, "/") })
					r.postFrom(clients[i%len(clients)], "/hang")
				}
			}
			book(manyHangs - 1)
			r.expectRestarts(1, 0)
			book(1)
			r.expectRestarts(1, 1)
			book(manyHangs) // That takes less than loneJamInterval.
			r.expectRestarts(1, 1)
		})
	}
}

func TestAStreamOfOneClientsHangingWritesCostsOthersNothing(t *testing.T) {
	withRig(t, func(r *rig) {
		defer func() { r.primary.Stop(); <-time.After(time.Minute) }()
		r.expectService(5 * time.Second) // The app is no longer new.
		go func() {
			for i := range 4000 {
				r.sendFrom(r.t.Context(), stranger, http.MethodPost, "/hang", fmt.Sprint("hang ", i))
				<-time.After(time.Second / 100)
			}
		}()
		for began := time.Now(); time.Since(began) < 80*time.Second; <-time.After(time.Second) {
			sent := time.Now()
			if c := r.postFrom(customer, "/"); c.err != nil || time.Since(sent) > 2*time.Second {
				t.Fatalf("after %v a write took %v, and got %v", sent.Sub(began), time.Since(sent), c.err)
			}
		}
		r.expectRestarts(1, 0)
	})
}
