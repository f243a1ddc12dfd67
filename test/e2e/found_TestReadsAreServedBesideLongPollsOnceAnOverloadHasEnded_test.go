package e2e_test

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/test/rig"
)

// Long polls cost the app nothing. So once an overload has ended, ordinary reads must be served again.
func TestReadsAreServedBesideLongPollsOnceAnOverloadHasEnded(t *testing.T) {
	for _, overload := range []bool{false, true} {
		t.Run(fmt.Sprint("overload=", overload), func(t *testing.T) {
			c := rig.Up(t, threeSites())
			s := c.Deploy(rig.Hostile("cached").With(rig.Spec{"readers": "none", "reads": []any{"GET /", "POST /faults/dawdle"}}), "--primary", "london")
			gateway := c.Gateway("paris-1")
			var clients sync.WaitGroup
			ctx, stop := context.WithCancel(t.Context())
			defer func() { stop(); clients.Wait() }()

			const pollers = 400
			var waiting atomic.Int32
			poll := func(number int) {
				client := afterloadClient(number)
				for ctx.Err() == nil {
					waiting.Add(1)
					_, pause := afterloadSend(ctx, client, "GET", gateway+"/live/poll", s.Name, "")
					waiting.Add(-1)
					notify.Sleep(ctx, pause)
				}
			}
			time.Sleep(5 * time.Second) // Nothing is refused in an app's first seconds.
			writes := c.Gateway("rome-1") + "/stalls/1/bookings"
			clients.Go(func() { // Each booking answers all the polls, within the default request_timeout.
				for notify.Sleep(ctx, 25*time.Second) {
					afterloadSend(ctx, afterloadClient(2999), "POST", writes, s.Name, aBooking)
				}
			})
			flood, endFlood := context.WithTimeout(ctx, 12*time.Second)
			defer endFlood()
			for number := range pollers {
				clients.Go(func() {
					if notify.Sleep(ctx, 8*time.Second) {
						poll(number)
					}
				})
			}
			for i := 0; overload && flood.Err() == nil; i++ { // slow reads, whose clients give up after a while
				clients.Go(func() {
					patience, cancel := context.WithTimeout(flood, 500*time.Millisecond)
					defer cancel()
					afterloadSend(patience, afterloadClient(1000+i%1000), "POST", gateway+"/faults/dawdle", s.Name, "")
				})
				time.Sleep(2 * time.Millisecond)
			}
			<-flood.Done()

			visitor, refused := afterloadClient(3000), 0
			for period := range 6 {
				sent := 0
				refused = 0
				for began := time.Now(); time.Since(began) < 10*time.Second; time.Sleep(500 * time.Millisecond) {
					sent++
					if status, _ := afterloadSend(ctx, visitor, "GET", gateway+"/stalls/1", s.Name, ""); status != http.StatusOK {
						refused++
					}
				}
				other := s.Send("rome-1", "GET /stalls/1", "").Outcome()
				t.Logf("%d s after: %d of %d reads refused, %d of %d polls waiting; another gateway says %s", 10*period+10, refused, sent, waiting.Load(), pollers, other)
				if refused == 0 {
					return
				}
			}
			t.Errorf("a minute after the overload, with the app idle, %d reads in 10 s were still refused", refused)
		})
	}
}
