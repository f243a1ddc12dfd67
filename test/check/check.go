// Package check judges a saved record of package load against Driftwell's promises.
//
// The booking apps number their writes with tickets, and every read says which
// ticket was the last at the moment that it shows. The closing listing thus gives
// the one order in which writes took effect, and each read claims a place in it.
// Nothing has to be searched for: the checker verifies each read's content against
// that prefix, and each promise becomes a bound on a ticket. That takes
// O(n log n) for the whole service, across keys. Porcupine, which trusts no
// ticket, gives a second opinion on a sample of stalls.
//
// The checker shares no code with Driftwell, and starts no goroutine that outlives a call.
package check

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/driftwell/driftwell/test/load"
)

// A Rule is one thing that must hold.
type Rule string

// The rules that hold at every level.
const (
	Saved           Rule = "saved"             // an acknowledged write is there at the end, as it was acknowledged
	NeverRolledBack Rule = "never-rolled-back" // a read shows a prefix of the final history
	OneHistory      Rule = "one-history"       // tickets and sequences have no gaps, and every booking was asked for
	WriteOrder      Rule = "write-order"       // a write comes after all that was shown before it was sent
	AtMostOnce      Rule = "at-most-once"      // a request makes at most one booking
	SameReplay      Rule = "same-replay"       // a retry gets the first answer, marked as replayed
	RefusedIsVoid   Rule = "refused-is-void"   // an attempt that got a 503 has no effect, then or later
	DoubtIsFinal    Rule = "doubt-is-final"    // a request in doubt never runs afterwards
	KeyIsPrivate    Rule = "key-is-private"    // a reused key gets 422, runs nothing and discloses nothing
	Contract        Rule = "contract"          // answers have the documented statuses, headers and bodies
	AppAnswers      Rule = "app-answers"       // the app's answers are the right kind for their requests
	Converges       Rule = "converges"         // every healthy gateway shows the last write in the end
	EnoughEvidence  Rule = "enough-evidence"   // the run was completed, and had enough traffic to mean something
)

// The rules that levels add.
const (
	Linearizable       Rule = "linearizable"
	LinearizablePerKey Rule = "linearizable-per-key"
	BoundedStaleness   Rule = "bounded-staleness"
	ReadYourWrites     Rule = "read-your-writes"
	MonotonicReads     Rule = "monotonic-reads"
	MonotonicWrites    Rule = "monotonic-writes"
	WritesFollowReads  Rule = "writes-follow-reads"
)

// With one order of writes, of which every read shows a prefix, the four session
// guarantees together are sequential consistency, and so causal consistency too.
var sessionRules = []Rule{ReadYourWrites, MonotonicReads, MonotonicWrites, WritesFollowReads}

var levelRules = map[string][]Rule{
	"linearizable":        append([]Rule{Linearizable, LinearizablePerKey}, sessionRules...),
	"sequential":          sessionRules,
	"causal":              sessionRules,
	"session":             sessionRules,
	"read-your-writes":    {ReadYourWrites},
	"monotonic-reads":     {MonotonicReads},
	"monotonic-writes":    {MonotonicWrites},
	"writes-follow-reads": {WritesFollowReads},
	"bounded-staleness":   {BoundedStaleness},
	"eventual":            {},
}

// Options adjust a check. Zero values stand for the defaults in parentheses.
type Options struct {
	// Level and Staleness (the record's) are what was promised.
	Level     string
	Staleness time.Duration
	// MinWrites and MinReads (100 each) must have succeeded, or the run fails.
	MinWrites, MinReads int
	// MinMessages must have come on streams, and MinQueued writes have run after a 202.
	MinMessages, MinQueued int
	// AnswersKept (15 minutes) is how long the service promises to replay answers.
	AnswersKept time.Duration
	// AppMayFail allows the app's own 5xx, as when its quota is full. It never allows torn state.
	AppMayFail bool
	// Timeout (2 minutes) bounds the check. Running out of it fails the run.
	Timeout time.Duration
}

const examplesKept = 5

// A Violation tells how often a rule was broken, with the first few cases.
type Violation struct {
	Rule     Rule     `json:"rule"`
	Count    int      `json:"count"`
	Examples []string `json:"examples"`
}

// A Report is the verdict on a record, and what its clients lived through.
type Report struct {
	Level      string      `json:"level"`
	Violations []Violation `json:"violations"`
	Summary
}

// Broke reports whether the rule was broken.
func (r *Report) Broke(rule Rule) bool {
	for _, v := range r.Violations {
		if v.Rule == rule {
			return true
		}
	}
	return false
}

// Err describes the violations, and is nil if there are none.
func (r *Report) Err() error {
	var errs []error
	for _, v := range r.Violations {
		errs = append(errs, fmt.Errorf("%s broken %d times:\n    %s", v.Rule, v.Count, strings.Join(v.Examples, "\n    ")))
	}
	return errors.Join(errs...)
}

// File checks a saved record. See Record.
func File(ctx context.Context, path string, options Options) (*Report, error) {
	record, err := load.ReadFile(path)
	if err != nil {
		return nil, err
	}
	return Record(ctx, record, options)
}

// Record checks a record, whose attempts it reorders. An error means that there
// is no verdict; a run has passed only if both it and the report's Err are nil.
func Record(ctx context.Context, record *load.Record, options Options) (*Report, error) {
	options.Level = cmp.Or(options.Level, record.Header.Level)
	options.Staleness = cmp.Or(options.Staleness, record.Header.Staleness)
	options.AnswersKept = cmp.Or(options.AnswersKept, 15*time.Minute)
	rules, ok := levelRules[options.Level]
	if !ok {
		return nil, fmt.Errorf("there is no level called %q", options.Level)
	}
	ctx, cancel := context.WithTimeout(ctx, cmp.Or(options.Timeout, 2*time.Minute))
	defer cancel()

	c := &checker{record: record, options: options, promised: rules, report: &Report{Level: options.Level}}
	for _, step := range []func(){
		c.index, c.checkAnswers, c.checkRetries, c.checkHistory, c.checkEffects, c.checkReads,
		c.checkRealTime, c.checkSessions, c.checkConvergence, c.checkStreams, c.checkQueue, c.summarize, c.summarizeStreams, c.checkEvidence,
	} {
		step()
		if ctx.Err() != nil {
			return nil, fmt.Errorf("the check did not finish: %w", ctx.Err())
		}
	}
	if err := c.checkPerKey(ctx); err != nil {
		return nil, err
	}
	return c.report, nil
}

func (c *checker) checkEvidence() {
	if !c.record.Complete {
		c.fail(EnoughEvidence, nil, "the run did not finish its closing reads")
	}
	minWrites, minReads := cmp.Or(c.options.MinWrites, 100), cmp.Or(c.options.MinReads, 100)
	if r := c.report; r.Writes < minWrites || r.Reads < minReads {
		c.fail(EnoughEvidence, nil, "%d writes and %d reads succeeded; %d and %d are needed", r.Writes, r.Reads, minWrites, minReads)
	}
	if r, o := c.report, c.options; r.Streams.Messages < o.MinMessages || r.Queue.Ran < o.MinQueued {
		c.fail(EnoughEvidence, nil, "%d messages came and %d queued writes ran; %d and %d are needed", r.Streams.Messages, r.Queue.Ran, o.MinMessages, o.MinQueued)
	}
}
