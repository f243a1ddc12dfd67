package primary

import (
	"errors"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/replica/primary/drain"
	"github.com/driftwell/driftwell/internal/testkit"
)

// beginOptionalMove returns the outcome of its drain, after which the primary goes on.
func (r *rig) beginOptionalMove() <-chan error {
	ctx, done := r.t.Context(), make(chan error, 1)
	go func() {
		plan := drain.Plan{Purpose: drain.Handover, Policy: drain.SpareAll, Hold: drain.LongestHold}
		_, resume, err := r.primary.Drain(ctx, DrainOrder{plan, ctx, ctx, ctx, ctx})
		resume()
		done <- err
	}()
	return done
}

func TestAnOptionalMoveWaitsForAGapAndHoldsNoWriteMeanwhile(t *testing.T) {
	slow := func(begin func(r *rig)) func(r *rig) func() {
		return func(r *rig) func() {
			begin(r)
			return func() { close(r.finishSlow) }
		}
	}
	for name, begin := range map[string]func(r *rig) (end func()){
		"a write that waits for a webhook": slow(func(r *rig) { r.useAService(); r.expect(r.post("a", "/slow"), "held") }),
		"a long poll on a write route":     slow(func(r *rig) { r.expect(r.poll("a"), "held") }),
		"an old long poll":                 slow(func(r *rig) { r.poll(""); time.Sleep(rerunWithin + 2*time.Second) }),
		"a download": func(r *rig) func() {
			s := r.subscribe(r.getAt("/download"))
			return func() { testkit.Check(r.t, s.app.Close()) }
		},
	} {
		for _, ends := range []bool{true, false} {
			t.Run(fmt.Sprint(name, " ", ends), func(t *testing.T) {
				withRig(t, func(r *rig) {
					end := begin(r)
					moved := r.beginOptionalMove()
					for i := range 10 {
						time.Sleep(300 * time.Millisecond)
						began := time.Now()
						write := r.sendKeyed(fmt.Sprint(i), http.MethodPost, "/")
						if outcome := write.outcome(); write.err != nil || time.Since(began) > aMoment || len(moved) > 0 {
							t.Fatalf("a write got %q after %v, or the move has not waited", outcome, time.Since(began))
						}
					}
					want := drain.ErrNoGap
					if ends {
						end()
						want = nil
					} else {
						defer func() { end(); time.Sleep(aMoment) }()
					}
					if err := <-moved; !errors.Is(err, want) {
						t.Errorf("got %v, want %v", err, want)
					}
				})
			})
		}
	}
}

func TestAYoungLongPollHoldsUpNoOptionalMove(t *testing.T) {
	withRig(t, func(r *rig) {
		r.poll("")
		time.Sleep(rerunWithin / 2)
		began := time.Now()
		if err := <-r.beginOptionalMove(); err != nil || time.Since(began) > aMoment {
			t.Errorf("after %v, got %v", time.Since(began), err)
		}
	})
}

// The slow write begins while the move waits for a quick one, and so is too young to be told from that.
func TestAnOptionalMoveSoonLetsInTheWebhookOfAWriteThatHasJustBegun(t *testing.T) {
	withRig(t, func(r *rig) {
		r.expect(r.get(), "0")
		r.post("quick", "/call-out")
		time.Sleep(10 * time.Millisecond)
		moved := r.beginOptionalMove()
		time.Sleep(10 * time.Millisecond)
		order := r.post("order", "/slow")
		time.Sleep(drain.SlowWrite / 2)
		r.expect(r.post("hook", "/"), "3")
		close(r.finishSlow)
		r.expect(order, "2")
		testkit.Check(t, <-moved)
	})
}
