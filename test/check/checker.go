package check

import (
	"cmp"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/driftwell/driftwell/test/load"
)

// The error codes of docs/reference/http.md.
const (
	codeUnknown    = "outcome-unknown"
	codeInDoubt    = "in-doubt"
	codeAnswerGone = "answer-gone"
	codeKeyReused  = "key-reused"
)

// A request is all the attempts at one request, in the order that they were sent.
type request []load.Attempt

func (q request) kind() load.Kind { return q[0].Kind }

// earliest returns the attempt that ended first among those that match, or nil.
func (q request) earliest(match func(*load.Attempt) bool) (first *load.Attempt) {
	for i := range q {
		if a := &q[i]; match(a) && (first == nil || a.Done < first.Done) {
			first = a
		}
	}
	return first
}

// firstThatMayHaveRun returns nil if no attempt can have had an effect.
func (q request) firstThatMayHaveRun() *load.Attempt {
	for i := range q {
		if a := &q[i]; a.Fate != load.NotSent && !refused(a) {
			return a
		}
	}
	return nil
}

// refused reports whether Driftwell said that the attempt had no effect and never will.
func refused(a *load.Attempt) bool {
	return a.Code != "" && a.Status != http.StatusGatewayTimeout && a.Status != http.StatusConflict
}

func hasCode(code string) func(*load.Attempt) bool {
	return func(a *load.Attempt) bool { return a.Code == code }
}

type checker struct {
	record   *load.Record
	options  Options
	promised []Rule
	report   *Report

	requests []request                 // in order of their numbers
	effects  map[uint32]*load.Booking  // each request's first booking in the final history
	byStall  map[int64][]*load.Booking // the final history of each stall
}

func (c *checker) promises(rule Rule) bool { return slices.Contains(c.promised, rule) }

func (c *checker) index() {
	c.requests = groupByRequest(c.record.Attempts)
	c.effects = make(map[uint32]*load.Booking, len(c.record.Final))
	c.byStall = map[int64][]*load.Booking{}
	for i := range c.record.Final {
		b := &c.record.Final[i]
		c.byStall[b.Stall] = append(c.byStall[b.Stall], b)
		if b.Request != 0 && c.effects[b.Request] == nil {
			c.effects[b.Request] = b
		}
	}
}

func groupByRequest(attempts []load.Attempt) []request {
	slices.SortFunc(attempts, func(a, b load.Attempt) int {
		return cmp.Or(cmp.Compare(a.Request, b.Request), cmp.Compare(a.Sent, b.Sent))
	})
	var requests []request
	for start, end := 0, 1; end <= len(attempts); end++ {
		if end == len(attempts) || attempts[end].Request != attempts[start].Request {
			requests, start = append(requests, attempts[start:end]), end
		}
	}
	return requests
}

func (c *checker) request(number uint32) request {
	i, ok := slices.BinarySearchFunc(c.requests, number, func(q request, n uint32) int { return cmp.Compare(q[0].Request, n) })
	if !ok {
		return nil
	}
	return c.requests[i]
}

// fail counts a violation. Arguments that are attempts are described in full,
// as is every attempt at the request that a belongs to, if a is not nil.
func (c *checker) fail(rule Rule, a *load.Attempt, format string, args ...any) {
	i := slices.IndexFunc(c.report.Violations, func(v Violation) bool { return v.Rule == rule })
	if i < 0 {
		i, c.report.Violations = len(c.report.Violations), append(c.report.Violations, Violation{Rule: rule})
	}
	v := &c.report.Violations[i]
	v.Count++
	if len(v.Examples) == examplesKept {
		return
	}
	for i, arg := range args {
		if other, ok := arg.(*load.Attempt); ok {
			args[i] = "[" + c.describe(other) + "]"
		}
	}
	lines := []string{fmt.Sprintf(format, args...)}
	if a != nil {
		q := c.request(a.Request)
		for i := range q {
			if &q[i] == a || i < 3 || i >= len(q)-3 {
				lines = append(lines, c.describe(&q[i]))
			}
		}
	}
	v.Examples = append(v.Examples, strings.Join(lines, "\n        "))
}

func (c *checker) describe(a *load.Attempt) string {
	g := c.record.Header.Gateways[a.Gateway]
	text := fmt.Sprintf("%s %d of client %d at %s %s, %v to %v: ",
		a.Kind, a.Request, a.Client, g.Site, g.URL, a.Sent.Round(time.Microsecond), a.Done.Round(time.Microsecond))
	text += outcomeName(a)
	if a.Ticket != 0 {
		text += fmt.Sprintf(", ticket %d", a.Ticket)
	}
	if a.ServedBy != "" {
		text += fmt.Sprintf(", served by %s (primary %s)", a.ServedBy, a.Primary)
	}
	if a.Detail != "" {
		text += fmt.Sprintf(", %q", a.Detail)
	}
	return text
}

func outcomeName(a *load.Attempt) string {
	switch {
	case a.Fate == load.NotSent:
		return "not sent"
	case a.Fate == load.Lost:
		return "no answer"
	case a.Code != "":
		return fmt.Sprintf("%d %s", a.Status, a.Code)
	case a.Traits.Has(load.Replayed):
		return fmt.Sprintf("%d replayed", a.Status)
	}
	return fmt.Sprint(a.Status)
}

// successes visits every attempt of a kind that the app answered as it should.
func (c *checker) successes(kind load.Kind, visit func(*load.Attempt)) {
	for i := range c.record.Attempts {
		if a := &c.record.Attempts[i]; a.Kind == kind && a.Succeeded() {
			visit(a)
		}
	}
}
