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

func (r *rig) dating() ledger.Dating {
	view := r.volume.View()
	defer view.Close()
	return testkit.Must(ledger.ReadDating(view))
}

func (r *rig) deliverStamped(key string, stamp exchange.Stamp) *call {
	req := &exchange.Request{Method: http.MethodPost, URI: "/", Write: true, Key: key, Queued: true, Stamp: stamp}
	return r.send(r.t.Context(), req)
}

// writeHourly returns how many writes have run by the end, given how many had before.
func (r *rig) writeHourly(writes, hours int) int {
	for range hours {
		time.Sleep(time.Hour)
		writes++
		r.expect(r.post(fmt.Sprint(writes), "/"), fmt.Sprint(writes))
	}
	return writes
}

func TestAQueuedWriteIsRefusedOnceItsKeyMayBeForgotten(t *testing.T) {
	withRig(t, func(r *rig) {
		r.queues = map[string]spec.Queue{"POST /": spec.QueueAlways}
		r.failOver()
		r.expect(r.deliverStamped("one", exchange.Stamp{}), "1")
		writes := r.writeHourly(1, 23)
		retry := r.dating().Reading().Stamp
		writes = r.writeHourly(writes, 22)
		r.expect(r.deliverStamped("one", retry), "answer-gone")
		recent := r.dating().Reading().Stamp
		writes = r.writeHourly(writes, 16)
		r.failOver()
		r.holdCommits()
		r.expect(r.post("uncommitted", "/"), "held")
		late := r.deliverStamped("one", retry)
		r.expect(late, "held")
		r.releaseCommits()
		r.expect(late, "refused too-late")

		refused, _ := errors.AsType[*exchange.Refused](late.err)
		if age := r.dating().Age; refused.LedgerAge > age || refused.LedgerAge < 60*time.Hour {
			r.t.Errorf("the refusal names the age %v, and %v is committed", refused.LedgerAge, age)
		}
		r.expect(r.deliverStamped("two", recent), fmt.Sprint(writes+2))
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

// The group has been restored to an earlier state, and a gateway still has a stamp of the history that was lost.
// The ledger may or may not have passed that age by the time that the write comes again.
func TestAWriteWithALostHistorysStampRunsOnce(t *testing.T) {
	for _, age := range []time.Duration{50 * time.Hour, 100 * time.Hour} {
		withRig(t, func(r *rig) {
			r.queues = map[string]spec.Queue{"POST /": spec.QueueAlways}
			r.failOver()
			lost := exchange.Stamp{Age: age, Name: 1 << 63}
			r.expect(r.deliverStamped("one", lost), "1")
			r.failOver()
			writes := r.writeHourly(1, 62)
			r.expect(r.deliverStamped("one", lost), "refused too-late")
			r.failOver()
			r.expect(r.deliverStamped("one", lost), "refused too-late")
			r.expect(r.deliverStamped("new", r.dating().Reading().Stamp), fmt.Sprint(writes+1))
		})
	}
}

func TestAStreamedWriteThatIsUndoneIsNotSentAgainAndAgain(t *testing.T) {
	withRig(t, func(r *rig) {
		r.expect(r.post("a", "/greedy-stream"), "refused full")
		r.failOver()
		r.expect(r.get(), "0")
	})
}
