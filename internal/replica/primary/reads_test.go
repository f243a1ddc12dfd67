package primary

import (
	"context"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/exchange"
)

func (r *rig) getMany(n int, uri string) (reads []*call) {
	for range n {
		reads = append(reads, r.send(context.Background(), &exchange.Request{Method: http.MethodGet, URI: uri}))
	}
	return reads
}

func TestAFloodOfReadsMakesNoWriteMissItsDeadline(t *testing.T) {
	withRig(t, func(r *rig) {
		var all, writes []*call
		for i := range 160 {
			if i < 120 { // five times what the app can do, for a minute
				all = append(all, r.getMany(int(5*time.Second/2/turnTime), "/turn")...)
			}
			writes = append(writes, r.post(fmt.Sprint(i), "/turn"))
			<-time.After(time.Second / 2)
		}
		for _, a := range append(all, writes...) {
			<-a.done
		}
		for _, a := range all {
			if got := a.outcome(); a.err != nil && got != "refused overloaded" {
				t.Fatalf("a read's outcome is %q", got)
			}
		}
		for _, a := range writes {
			if a.err != nil {
				t.Fatalf("a write's outcome is %q", a.outcome())
			}
		}
	})
}

func TestLongReadsShareTheAppWithAWriteThatIsSlowInItself(t *testing.T) {
	withRig(t, func(r *rig) {
		slow := r.post("slow", "/slow")
		<-time.After(r.primary.cfg.Spec.Limits.RequestTimeout / 2)
		r.expect(r.post("quick", "/"), "2")
		polls := r.getMany(255, "/slow")
		<-time.After(2560 * time.Millisecond)
		r.expect(r.get(), "2")
		close(r.finishSlow)
		for _, a := range append(polls, slow) {
			<-a.done
			if a.err != nil {
				t.Fatal(a.err)
			}
		}
	})
}

// `init` makes every GET a read, though one may confirm an address.
func TestWhatAReadChangesAtThePrimaryIsSavedBeforeItsAnswerLeaves(t *testing.T) {
	withRig(t, func(r *rig) {
		r.expect(r.get(), "0")
		r.holdCommits()
		confirmation := r.send(context.Background(), &exchange.Request{Method: http.MethodGet, URI: "/confirm", Key: "a"})
		r.expect(confirmation, "held")
		r.releaseCommits()
		r.expect(confirmation, "1")
		r.failOver()
		r.expect(r.get(), "1")
	})
}
