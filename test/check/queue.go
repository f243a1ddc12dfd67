package check

import (
	"net/http"

	"github.com/driftwell/driftwell/test/load"
)

// The rules for queued writes. [AtMostOnce] and [RefusedIsVoid] cover them as they do other writes.
const (
	RunsOrIsListed    Rule = "runs-or-is-listed"   // a write that got a 202 has run in the end, or `driftwell queue` lists it with its body
	ListingIsTrue     Rule = "listing-is-true"     // what is listed as never run has not run, and has a cause
	LocationIsTrue    Rule = "location-is-true"    // a Location tells its caller what became of the write, in the end
	LocationIsPrivate Rule = "location-is-private" // it tells any other caller the same, whatever became of it
	KeyRunsOnce       Rule = "key-runs-once"       // of two requests with one key, at most one runs
)

// codeExpired is for a queued write that waited for too long. Like one in doubt, it may have run once.
const codeExpired = "expired"

// A QueueSummary describes the queued writes of a run.
type QueueSummary struct {
	Accepted int            `json:"accepted"` // they got a 202
	Ran      int            `json:"ran"`      // of those
	Refused  int            `json:"refused"`  // every attempt was
	Listed   map[string]int `json:"listed"`   // by reason
}

// A queuedWrite is all that is known of one.
type queuedWrite struct {
	request
	receipt *load.Attempt // its first 202, or nil
	effect  *load.Booking // or nil
	listed  string        // why `driftwell queue` lists it, or ""
}

// ran includes a write that the app turned down.
func (w queuedWrite) ran() bool {
	return w.effect != nil || w.earliest(func(a *load.Attempt) bool {
		return a.FromApp() && a.Traits.Has(load.Fits) && a.Status == http.StatusBadRequest
	}) != nil
}

func (c *checker) checkQueue() {
	summary := &c.report.Queue
	summary.Listed = map[string]int{}
	listed := map[uint32]string{}
	for _, listing := range c.record.Queue.Ended {
		if listing.Request == 0 {
			c.fail(ListingIsTrue, nil, "a write is listed as %s with a body that nobody sent: %.200q", listing.Reason, listing.Body)
		}
		listed[listing.Request] = listing.Reason
	}
	if waiting := c.record.Queue.Waiting; waiting > 0 {
		c.fail(RunsOrIsListed, nil, "%d writes still wait, long after the last fault", waiting)
	}
	for _, q := range c.requests {
		if q.kind() != load.Queued {
			continue
		}
		w := queuedWrite{request: q, effect: c.effects[q[0].Request], listed: listed[q[0].Request]}
		w.receipt = q.earliest(func(a *load.Attempt) bool { return a.Kind == load.Queued && a.Status == http.StatusAccepted })
		for i := range q {
			c.checkQueuedAnswer(w, &q[i])
		}
		if len(c.record.Final) > 0 {
			c.checkFate(w)
		}
		summary.count(w)
	}
	c.checkPrying()
}

func (s *QueueSummary) count(w queuedWrite) {
	if w.receipt != nil {
		s.Accepted++
		if w.ran() {
			s.Ran++
		}
	} else if w.firstThatMayHaveRun() == nil {
		s.Refused++
	}
	if w.listed != "" {
		s.Listed[w.listed]++
	}
}

// checkFate compares what became of a write with what was promised and what is listed.
func (c *checker) checkFate(w queuedWrite) {
	first := &w.request[0]
	switch {
	case w.firstThatMayHaveRun() == nil && (w.effect != nil || w.listed != ""):
		c.fail(RefusedIsVoid, first, "every attempt was refused, yet the request ran or is listed (%q)", w.listed)
	case w.receipt != nil && !w.ran() && w.listed == "":
		c.fail(RunsOrIsListed, w.receipt, "a write got a 202, never ran, and is not listed")
	case w.receipt != nil && w.listed == "" && w.earliest(hasCode(codeInDoubt)) != nil:
		c.fail(RunsOrIsListed, w.receipt, "a write got a 202, ended in doubt, and is not listed")
	case w.listed == "" || w.listed == codeInDoubt || w.listed == codeExpired:
	case w.listed != codeKeyReused || first.Rival == 0 || w.ran():
		c.fail(ListingIsTrue, first, "a write is listed as %s, but it ran or its key is its own", w.listed)
	case c.request(first.Rival).firstThatMayHaveRun() == nil:
		c.fail(RefusedIsVoid, first, "a write lost its key to request %d, which was refused", first.Rival)
	}
	if other := c.effects[first.Rival]; other != nil && w.effect != nil && first.Request < first.Rival {
		c.fail(KeyRunsOnce, first, "two requests with one key made tickets %d and %d", w.effect.Ticket, other.Ticket)
	}
}

// checkQueuedAnswer judges one answer to a queued write, or to its caller's inquiry.
func (c *checker) checkQueuedAnswer(w queuedWrite, a *load.Attempt) {
	if a.Fate != load.Answered || a.Kind == load.Prying {
		return
	}
	rule := Contract
	if a.Kind == load.Inquiry {
		rule = LocationIsTrue
	}
	if fault := c.queuedAnswerFault(w, a); fault != "" {
		c.fail(rule, a, "%s", fault)
	}
	if !a.Traits.Has(load.HasToken) {
		c.fail(Contract, a, "an answer has no Driftwell-Session")
	}
	if a.Succeeded() && len(c.record.Final) > 0 && (w.effect == nil || w.effect.Ticket != a.Ticket || w.effect.Print != a.Print) {
		c.fail(Saved, a, "the answer's ticket %d is not what the request made in the end", a.Ticket)
	}
}

func (c *checker) queuedAnswerFault(w queuedWrite, a *load.Attempt) string {
	switch {
	case a.Traits.Has(load.Overdue):
		return "a Location never told how its write ended"
	case a.Status == http.StatusAccepted:
		if a.Kind == load.Queued && !a.Traits.Has(load.Receipt|load.NamesKey) {
			return "a 202 lacks its Location or its Idempotency-Key"
		}
	case a.FromApp():
		if !a.Traits.Has(load.Fits) {
			return "the answer is not what the app gives to this request"
		}
	case a.Code == codeKeyReused:
		if a.Rival == 0 || w.ran() {
			return "a request is told that its key is another's, but it ran or the key is its own"
		}
	case a.Code == codeExpired:
		if w.listed == "" {
			return "a request is said to have expired, but is not listed"
		}
	case a.Code == codeAnswerGone:
		if a.Done-w.request[0].Sent < c.options.AnswersKept {
			return "a small answer was gone before its time"
		}
	case a.Code == codeInDoubt:
		if w.earliest((*load.Attempt).Succeeded) != nil {
			return "a request was both answered and in doubt"
		}
	default:
		return errorFault(a)
	}
	return ""
}

// checkPrying demands that other callers get one and the same refusal, if the service can answer at all.
func (c *checker) checkPrying() {
	var first *load.Attempt
	for i := range c.record.Attempts {
		a := &c.record.Attempts[i]
		if a.Kind != load.Prying || a.Fate != load.Answered || a.Status == http.StatusServiceUnavailable {
			continue
		}
		if a.FromApp() && a.Status != http.StatusAccepted || a.Status == http.StatusConflict {
			c.fail(LocationIsPrivate, a, "another caller was told how a write ended")
		} else if first == nil {
			first = a
		} else if outcomeName(a) != outcomeName(first) {
			c.fail(LocationIsPrivate, a, "another caller can tell one write from another: %v", first)
		}
	}
}
