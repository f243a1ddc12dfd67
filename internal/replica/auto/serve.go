package auto

import (
	"context"
	"time"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/replica/auto/agreement"
)

const (
	// headStart is how long the reader has a read to itself, if its answer is likely to be used. One that has just
	// started may be slower than the way to the primary and back.
	headStart = 20 * time.Millisecond
	// maxReaderWait is how long the primary's answer may wait for the reader's. Unless the two are compared, the
	// client may get a token that is newer than the reader, and then none of its reads is near until the next starts.
	maxReaderWait = time.Second
)

var errNoAnswer = &exchange.Refused{Code: exchange.Starting, Reason: "this copy could not ask the primary"}

// Serve answers a read at a copy that does not lead, from a reader no older than atLeast or from the primary.
// The answer has [exchange.CopyCanServe] or [exchange.Relayed]. The read runs at the primary at most once before that.
func (s *Server) Serve(
	ctx context.Context, req *exchange.Request, atLeast id.Version, primary Primary,
) (*exchange.Answer, error) {
	j := s.newJob(req, primary, maxComparisons)
	if j == nil {
		return relayed(primary(ctx, req))
	}
	j.read.Seen, j.primary = atLeast, j.heedingLogouts(primary)
	if owed := j.awaitTurn(ctx); owed != nil {
		j.count(agreement.Differs, "")
		j.end()
		return relayed(owed, nil)
	}
	now := s.moment()
	s.mu.Lock()
	resting, isExpected := j.of.learner.Resting(now, j.read), j.of.learner.Expects(now, j.read)
	if !j.of.learner.IsWorthWaiting(now, j.read) { // It would outrun the next reader too.
		j.req.MaxWait = min(j.req.MaxWait, headStart)
	}
	s.mu.Unlock()
	if resting != agreement.Near {
		j.count(resting, "")
		j.end()
		return relayed(j.primary(ctx, req))
	}
	local := j.beginTrial(ctx)
	if local.isRefused() {
		j.end()
		return nil, local.err
	}
	if isExpected {
		select {
		case <-local.done:
		case <-time.After(headStart):
		}
	}
	return j.race(ctx, local, isExpected)
}

// heedingLogouts tells the learner of an answer that looks like a logout's, before any client has it.
func (j *job) heedingLogouts(primary Primary) Primary {
	return func(ctx context.Context, req *exchange.Request) (*exchange.Answer, error) {
		answer, err := primary(ctx, req)
		if err == nil && mayLogOut(answer) {
			now := j.moment()
			j.mu.Lock()
			defer j.mu.Unlock()
			j.of.learner.MayHaveLoggedOut(now, j.read)
		}
		return answer, err
	}
}

// race gives the client the reader's answer if that comes first and may be used, and otherwise the primary's.
func (j *job) race(ctx context.Context, local *attempt, isExpected bool) (*exchange.Answer, error) {
	var f *flight
	if !local.isDone() {
		f = j.ask()
		select {
		case <-local.done:
		case <-f.done:
		case <-ctx.Done():
		}
	}
	switch {
	case !local.isDone():
	case exchange.IsEndless(local.err): // The gateway must hear of that.
		j.goOn(func(context.Context) { f.abandon() })
		return nil, local.err
	case isExpected && local.err == nil && local.trial.isComparable:
		if verdict := j.judge(local.trial, f != nil); verdict.Reason == agreement.Near {
			return j.serveNear(local.trial, verdict, f), nil
		}
	}
	if f == nil {
		f = j.ask()
	}
	return j.serveFar(ctx, local, f)
}

// serveNear takes f for its sample, unless that is nil.
func (j *job) serveNear(t *trial, verdict agreement.Verdict, f *flight) *exchange.Answer {
	j.count(agreement.Near, "")
	answer := *t.Answer
	answer.Header, answer.Version = t.Header.Clone(), verdict.Version
	exchange.CopyCanServe.Set(answer.Header)
	if !verdict.Sample {
		j.end()
		return &answer
	} else if f == nil {
		f = j.ask()
	}
	j.goOn(func(ctx context.Context) { j.sample(ctx, f, t) })
	return &answer
}

// serveFar returns the primary's answer, and compares it with the reader's.
func (j *job) serveFar(ctx context.Context, local *attempt, f *flight) (*exchange.Answer, error) {
	answer, err := f.await(ctx)
	var held *exchange.Answer
	if err == nil {
		held = hold(answer)
	}
	j.mu.Lock()
	isWorthWaiting := j.of.learner.IsWorthWaiting(f.asked, j.read)
	j.mu.Unlock()
	version := make(chan id.Version, 1)
	j.goOn(func(ctx context.Context) {
		defer close(version)
		defer held.Close()
		<-local.done
		if local.err != nil {
			j.count(readerFailed, "")
			return
		}
		local.trial.Close()
		if held != nil {
			c, lesson := j.compare(f.asked, f.began, local.trial, held, false)
			version <- lesson.Version
			j.countFar(local.trial, lesson)
			j.followUp(ctx, local.trial, c, lesson)
		}
	})
	if err != nil || answer.Version <= j.read.Seen { // It adds nothing to the token.
		return relayed(answer, err)
	}
	patience := headStart
	if isWorthWaiting {
		patience = min(time.Since(f.began), maxReaderWait)
	}
	select {
	case agreed, ok := <-version:
		if ok {
			answer.Version = agreed
		}
	case <-time.After(patience):
	}
	return relayed(answer, nil)
}

// An attempt is a read on its way through the reader. Its trial and err may be used once it is done.
type attempt struct {
	admitted, done chan struct{}
	trial          *trial
	err            error
}

func (j *job) beginTrial(ctx context.Context) *attempt {
	a := &attempt{admitted: make(chan struct{}), done: make(chan struct{})}
	go func() {
		defer close(a.done)
		a.trial, a.err = j.try(ctx, j.req, j.read.Seen, func() { close(a.admitted) })
	}()
	return a
}

// isRefused waits until the reader has taken the read, or has not.
func (a *attempt) isRefused() bool {
	select {
	case <-a.admitted:
		return false
	case <-a.done:
		return a.err != nil
	}
}

func (a *attempt) isDone() bool {
	select {
	case <-a.done:
		return true
	default:
		return false
	}
}

// A flight is a read on its way to the primary and back. It must be awaited or abandoned, once.
type flight struct {
	asked  agreement.Moment
	began  time.Time
	cancel context.CancelFunc
	done   chan struct{}
	answer *exchange.Answer
	err    error
}

func (j *job) ask() *flight {
	ctx, cancel := context.WithCancel(j.ctx)
	f := &flight{asked: j.moment(), began: time.Now(), cancel: cancel, done: make(chan struct{})}
	go func() {
		defer close(f.done)
		f.answer, f.err = j.primary(ctx, j.req)
	}()
	return f
}

func (f *flight) await(ctx context.Context) (*exchange.Answer, error) {
	defer f.cancel()
	defer context.AfterFunc(ctx, f.cancel)()
	<-f.done
	return f.answer, f.err
}

// abandon does nothing to a nil flight.
func (f *flight) abandon() {
	if f != nil {
		f.cancel()
		<-f.done
		f.answer.Close()
	}
}

// relayed marks the primary's answer, or turns its error into one that sends the gateway there.
func relayed(answer *exchange.Answer, err error) (*exchange.Answer, error) {
	if exchange.IsEndless(err) {
		return nil, err
	} else if err != nil {
		return nil, errNoAnswer
	}
	exchange.Relayed.Set(answer.Header)
	return answer, nil
}

// hold returns a copy of an answer that lasts until it is closed itself.
func hold(answer *exchange.Answer) *exchange.Answer {
	held := *answer
	held.Header, held.Body = answer.Header.Clone(), answer.Body.Retain()
	return &held
}
