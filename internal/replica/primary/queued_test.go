package primary

import (
	"errors"
	"fmt"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/replica/ledger"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/testkit"
)

func TestAQueuedWriteIsRefusedOnceItsKeyMayBeForgotten(t *testing.T) {
	withRig(t, func(r *rig) {
		r.queues = map[string]spec.Queue{"POST /": spec.QueueAlways}
		r.failOver()
		deliver := func(key string, acceptedAt time.Duration) *call {
			return r.send(r.t.Context(), &exchange.Request{Method: http.MethodPost, URI: "/", Write: true, Key: key, Queued: true, AcceptedAt: acceptedAt})
		}
		writes := 1
		passHours := func(hours int) {
			for range hours {
				time.Sleep(time.Hour)
				writes++
				r.expect(r.post(fmt.Sprint(writes), "/"), fmt.Sprint(writes))
			}
		}
		r.expect(deliver("one", 0), "1")
		passHours(35)
		r.expect(deliver("one", 23*time.Hour), "answer-gone") // a late retry, which has waited for 12 hours
		passHours(11)
		r.failOver()
		r.holdCommits()
		r.expect(r.post("uncommitted", "/"), "held")
		late := deliver("one", 23*time.Hour)
		r.expect(late, "held")
		r.releaseCommits()
		r.expect(late, "refused too-late")

		view := r.volume.View()
		defer view.Close()
		refused, _ := errors.AsType[*exchange.Refused](late.err)
		if age := testkit.Must(ledger.Age(view)); refused.LedgerAge > age || refused.LedgerAge < 46*time.Hour {
			r.t.Errorf("the refusal names the age %v, and %v is committed", refused.LedgerAge, age)
		}
		r.expect(deliver("two", refused.LedgerAge-11*time.Hour), fmt.Sprint(writes+2))
	})
}

func TestAQueuedWriteThatIsGivenUpIsInDoubtAndNeverRuns(t *testing.T) {
	withRig(t, func(r *rig) {
		givenUp := http.Header{}
		exchange.GivenUp.Set(givenUp)
		r.expect(r.send(r.t.Context(), &exchange.Request{Method: http.MethodPost, URI: "/", Write: true, Queued: true, Key: "a", Header: givenUp}), "in-doubt")
		r.expect(r.post("a", "/"), "in-doubt")
		r.expect(r.post("b", "/"), "1")
	})
}

func (r *rig) deliver(key, uri string) *call {
	return r.send(r.t.Context(), &exchange.Request{Method: http.MethodPost, URI: uri, Write: true, Queued: true, Key: key})
}

// The deliveries may each be another holder's first.
func TestAQueuedWriteEndsThePrimaryOnlyTwice(t *testing.T) {
	withRig(t, func(r *rig) {
		for range 2 {
			r.expect(r.deliver("a", "/greedy"), "refused undone")
			r.failOver()
		}
		r.expect(r.deliver("a", "/greedy"), "in-doubt")
		r.expect(r.post("b", "/"), "1")
	})
}

// A gateway sends a write again if its outcome is unknown, but not if it is refused.
func TestAWriteThatCannotBeSavedIsNotSentAgainAndAgain(t *testing.T) {
	withRig(t, func(r *rig) {
		r.expect(r.post("plain", "/unsavable"), "refused full")
		r.failOver()
		for range 2 {
			r.expect(r.deliver("a", "/unsavable"), "refused undone")
			r.failOver()
		}
		r.expect(r.deliver("a", "/unsavable"), "in-doubt")
		r.expect(r.post("b", "/"), "1")
	})
}

func TestAQueuedWriteThatWasUndoneIsKeptApartFromOthers(t *testing.T) {
	for name, greedyFirst := range map[string]bool{"one that follows it": false, "one that is running": true} {
		t.Run(name, func(t *testing.T) {
			withRig(t, func(r *rig) {
				r.expect(r.get(), "0")
				innocent := r.deliver("a", "/")
				r.post("first", "/greedy")
				r.expect(innocent, "refused undone")
				r.failOver()
				r.expect(r.get(), "0")
				if greedyFirst {
					r.post("second", "/greedy")
					synctest.Wait()
					r.expect(r.deliver("a", "/"), "refused not-primary")
					r.failOver()
				}
				innocent = r.deliver("a", "/")
				synctest.Wait()
				greedy := r.post("third", "/greedy")
				r.expect(innocent, "1")
				r.expect(greedy, "refused full")
			})
		})
	}
}

func TestAWriteThatRunsAloneHoldsUpOthersOnlyBriefly(t *testing.T) {
	withRig(t, func(r *rig) {
		r.suspects.note("a", 1)
		r.expect(r.post("before", "/slow"), "held")
		r.post("just before", "/slow")
		synctest.Wait()
		alone := r.deliver("a", "/slow")
		synctest.Wait()
		after := r.post("after", "/")
		time.Sleep(2 * time.Second)
		r.expect(after, "4")
		close(r.finishSlow)
		r.expect(alone, "3")
	})
}

// A later primary may have run the write. Its Location would then say that the answer was lost.
func TestADeposedPrimaryDoesNotSayThatAWriteHasNoRecord(t *testing.T) {
	withRig(t, func(r *rig) {
		recall := func() *call {
			return r.send(r.t.Context(), &exchange.Request{Write: true, Recall: true, Key: "a", Body: exchange.NewBody(make([]byte, len(exchange.Sum{})))})
		}
		r.expect(recall(), "refused "+string(exchange.NoRecord))
		r.deposed.Store(true)
		r.expect(recall(), "refused "+string(exchange.NoQuorum))
	})
}

// The group has been restored to an earlier state, and gateways still date writes by the age that was lost.
func TestAWriteWithALostHistorysDateRunsOnce(t *testing.T) {
	withRig(t, func(r *rig) {
		r.queues = map[string]spec.Queue{"POST /": spec.QueueAlways}
		r.failOver()
		deliver := func() *call {
			return r.send(r.t.Context(), &exchange.Request{Method: http.MethodPost, URI: "/", Write: true, Key: "one", Queued: true, AcceptedAt: 100 * time.Hour})
		}
		r.expect(deliver(), "1")
		r.failOver()
		for writes := 2; writes < 50; writes++ {
			time.Sleep(time.Hour)
			r.expect(r.post(fmt.Sprint(writes), "/"), fmt.Sprint(writes))
		}
		r.expect(deliver(), "refused too-late")
	})
}

// The same, but the primary hears of the lost age only from a queued retry, which has waited until its key was forgotten.
func TestARetryWithALostDateThatThePrimaryNeverKnewDoesNotRunAgain(t *testing.T) {
	withRig(t, func(r *rig) {
		r.queues = map[string]spec.Queue{"POST /": spec.QueueFallback}
		r.failOver()
		r.expect(r.post("one", "/"), "1")
		for writes := 2; writes < 50; writes++ {
			time.Sleep(time.Hour)
			r.expect(r.post(fmt.Sprint(writes), "/"), fmt.Sprint(writes))
		}
		retry := &exchange.Request{Method: http.MethodPost, URI: "/", Write: true, Key: "one", Queued: true, AcceptedAt: 100 * time.Hour}
		late := r.send(r.t.Context(), retry)
		r.expect(late, "refused too-late")

		// The refusal lasts, and names an age by which a clock can date a write that is really new.
		r.failOver()
		view := r.volume.View()
		defer view.Close()
		refused, _ := errors.AsType[*exchange.Refused](late.err)
		if age := testkit.Must(ledger.Age(view)); refused.LedgerAge > age {
			r.t.Errorf("the refusal names the age %v, and %v is committed", refused.LedgerAge, age)
		}
		r.expect(r.send(r.t.Context(), retry), "refused too-late")
		redated := &exchange.Request{Method: http.MethodPost, URI: "/", Write: true, Key: "new", Queued: true, AcceptedAt: refused.LedgerAge - 11*time.Hour}
		r.expect(r.send(r.t.Context(), redated), "50")
	})
}

// The same, but the ledger has passed the lost age by itself before it hears of it.
func TestARetryWithALostDateThatTheLedgerHasPassedDoesNotRunAgain(t *testing.T) {
	withRig(t, func(r *rig) {
		r.queues = map[string]spec.Queue{"POST /": spec.QueueFallback}
		r.failOver()
		r.expect(r.post("one", "/"), "1")
		for writes := 2; writes < 50; writes++ {
			time.Sleep(time.Hour)
			r.expect(r.post(fmt.Sprint(writes), "/"), fmt.Sprint(writes))
		}
		retry := &exchange.Request{Method: http.MethodPost, URI: "/", Write: true, Key: "one", Queued: true, AcceptedAt: 40 * time.Hour}
		r.expect(r.send(r.t.Context(), retry), "refused too-late")
	})
}

func TestAStreamedWriteThatIsUndoneIsNotSentAgainAndAgain(t *testing.T) {
	withRig(t, func(r *rig) {
		r.expect(r.post("a", "/greedy-stream"), "refused full")
		r.failOver()
		r.expect(r.get(), "0")
	})
}
