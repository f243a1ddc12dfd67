package auto

// A caller's reads of one resource take turns. The next waits until the primary has answered the last, so it is never
// served nearby while the caller may be owed another answer.

import (
	"bytes"
	"context"
	"net/http"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/replica/auto/agreement"
)

// maxUnseenBytes bounds an answer that is kept for its caller.
const maxUnseenBytes = 128 << 10

type turnKey struct{ caller, resource agreement.Key }

func (j *job) turnKey() turnKey { return turnKey{j.read.Caller, j.read.Resource} }

// awaitTurn returns the answer that the caller is then owed, or nil.
func (j *job) awaitTurn(ctx context.Context) *exchange.Answer {
	j.mu.Lock()
	last := j.of.samples[j.turnKey()]
	j.mu.Unlock()
	if last != nil {
		select {
		case <-last:
		case <-ctx.Done():
			return nil
		}
	}
	now := j.moment()
	j.mu.Lock()
	defer j.mu.Unlock()
	owed := j.of.learner.Collect(now, j.read)
	if owed == nil {
		return nil
	}
	owed.answer.Body = exchange.NewBody(owed.body)
	return &owed.answer
}

// judge takes the caller's turn if its verdict is near and the primary is asked too. [job.endTurn] must then be called.
func (j *job) judge(t *trial, isAsked bool) agreement.Verdict {
	now := j.moment()
	j.mu.Lock()
	defer j.mu.Unlock()
	if j.of.samples[j.turnKey()] != nil {
		return agreement.Verdict{Reason: agreement.Unproven}
	}
	verdict := j.of.learner.Judge(now, j.read, &t.judged)
	verdict.Sample = verdict.Sample || isAsked
	if verdict.Reason == agreement.Near && verdict.Sample {
		j.of.samples[j.turnKey()] = make(chan struct{})
	}
	return verdict
}

func (j *job) endTurn() {
	j.mu.Lock()
	defer j.mu.Unlock()
	close(j.of.samples[j.turnKey()])
	delete(j.of.samples, j.turnKey())
}

// unseen is an answer of the primary's that no client has had.
type unseen struct {
	answer exchange.Answer
	body   []byte
}

// unseenOf returns nil for an answer that is too large, or is a failure that the next read may not meet.
func unseenOf(a *exchange.Answer) *unseen {
	isLarge := a.Body.Len()+exchange.HeadMemoryBytes(a.Header, 0) > maxUnseenBytes
	if isLarge || a.Stream != nil || a.Body.IsPassing() || a.Status >= http.StatusBadRequest {
		return nil
	}
	body, err := a.Body.Bytes()
	if err != nil {
		return nil
	}
	u := &unseen{answer: *a, body: bytes.Clone(body)}
	u.answer.Header, u.answer.Body, u.answer.Timing = a.Header.Clone(), nil, exchange.Timing{}
	return u
}
