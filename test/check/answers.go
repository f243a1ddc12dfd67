package check

import (
	"net/http"
	"strings"

	"github.com/driftwell/driftwell/test/load"
)

// checkAnswers judges each answer by itself.
func (c *checker) checkAnswers() {
	for i := range c.record.Attempts {
		a := &c.record.Attempts[i]
		if a.Fate != load.Answered || a.Kind >= load.Queued { // those are for checkQueue
			continue
		}
		if a.FromApp() {
			c.checkAppAnswer(a)
		} else if fault := errorFault(a); fault != "" {
			c.fail(Contract, a, "%s", fault)
		}
		// A forged token cannot be covered.
		if c.hasHeaders(a) && a.Kind != load.Forged && !a.Traits.Has(load.HasToken) {
			c.fail(Contract, a, "an answer has no Driftwell-Session")
		}
	}
}

// hasHeaders reports whether a gateway should have added its headers to the answer.
func (c *checker) hasHeaders(a *load.Attempt) bool {
	return !c.record.Header.Bare && !a.Traits.Has(load.OverSocket)
}

func (c *checker) checkAppAnswer(a *load.Attempt) {
	excused := c.options.AppMayFail && a.Status == http.StatusInternalServerError && !strings.Contains(a.Detail, "TORN STATE")
	switch {
	case a.Kind == load.Forged:
		c.fail(Contract, a, "a damaged token was accepted")
	case a.Kind == load.Reuse:
		c.fail(KeyIsPrivate, a, "a request with another's key got an answer from the app")
	case !a.Traits.Has(load.Fits) && !excused:
		c.fail(AppAnswers, a, "the answer is not what the app gives to such a request")
	}
	if !c.hasHeaders(a) {
		return
	}
	if a.ServedBy == "" || a.Primary == "" || !a.Traits.Has(load.HasTiming) {
		c.fail(Contract, a, "an answer lacks Driftwell-Served-By, Driftwell-Primary or Server-Timing")
	}
	if a.Kind == load.Read && a.Traits.Has(load.Replayed) {
		c.fail(Contract, a, "a read is marked as replayed")
	}
}

// errorFault says what is wrong with one of Driftwell's own errors, if anything.
func errorFault(a *load.Attempt) string {
	isRead := a.Kind == load.Read || a.Kind == load.Forged || a.Kind == load.Inquiry
	switch {
	case !a.Traits.Has(load.IsProblem):
		return "an error's body is not problem JSON with a title and its status"
	case a.Status == http.StatusServiceUnavailable:
		if !a.Traits.Has(load.HasRetryAfter) {
			return "a 503 has no Retry-After"
		}
	case a.Status == http.StatusGatewayTimeout && a.Code == codeUnknown:
		if !isRead && !a.Traits.Has(load.NamesKey) {
			return "a 504 does not name the key"
		}
	case a.Status == http.StatusConflict && (a.Code == codeInDoubt || a.Code == codeAnswerGone) && !isRead:
	case a.Status == http.StatusUnprocessableEntity && a.Code == codeKeyReused && a.Kind == load.Reuse:
	case a.Status == http.StatusBadRequest && a.Kind == load.Forged:
	default:
		return "no such error is documented for such a request"
	}
	return ""
}

// checkRetries compares the answers to each request with one another.
func (c *checker) checkRetries() {
	for _, q := range c.requests {
		switch q.kind() {
		case load.Write, load.Invalid:
			c.checkReplays(q)
		case load.Reuse:
			if a := q.earliest(func(a *load.Attempt) bool { return a.Status == http.StatusConflict }); a != nil {
				c.fail(KeyIsPrivate, a, "a request with another's key was told that request's fate")
			}
		case load.Read, load.Forged, load.Queued, load.Inquiry, load.Prying:
		}
	}
}

func (c *checker) checkReplays(q request) {
	first := q.earliest((*load.Attempt).FromApp)
	originals := 0
	for i := range q {
		a := &q[i]
		if a.FromApp() && !a.Traits.Has(load.Replayed) {
			originals++
		}
		switch {
		case a.Code == codeAnswerGone && a.Done-q[0].Sent < c.options.AnswersKept:
			c.fail(SameReplay, a, "a small answer was gone before its time")
		case first == nil:
		case a.Code == codeInDoubt:
			c.fail(DoubtIsFinal, a, "a request was both answered and in doubt")
		case !a.FromApp():
		case a.Digest != first.Digest:
			c.fail(SameReplay, a, "two answers to one request differ in status, headers or body")
		case !a.Traits.Has(load.Replayed) && (originals > 1 || a.Sent > first.Done):
			c.fail(SameReplay, a, "a replay is not marked as one")
		}
	}
}
