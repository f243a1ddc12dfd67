// Package auto serves reads under `readers: auto`, where nobody has vouched for the app.
//
// A copy gives each read to its reader. Package agreement says whether the client may have that answer. If not, the
// copy asks the primary, passes its answer on, and compares the two. If so, it mostly asks the primary all the same,
// in the background. So the primary's app sees about as many reads as it would without readers: they save clients
// time, and save the primary no work.
//
// A [Server] owns a bounded number of goroutines for that, which have ended when [Server.Close] returns.
package auto

import (
	"context"
	"sync"
	"time"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/replica/auto/agreement"
	"github.com/driftwell/driftwell/internal/replica/reader"
)

const (
	// maxComparisons bounds those that are under way, and maxWatched those that only inform the planner.
	maxComparisons, maxWatched = 256, 8
	// maxReaderWait is how long the primary's answer may wait for the reader's. Unless the two are compared, the
	// client gets a token that is newer than the reader, and none of its reads is near until the next has started.
	maxReaderWait = 2 * time.Second
	// probeDelay lets a token that changes every second do so.
	probeDelay = 1100 * time.Millisecond
	// comparisonTimeout bounds the work that no client waits for.
	comparisonTimeout = 30 * time.Second
)

var errNoAnswer = &exchange.Refused{Code: exchange.Starting, Reason: "this copy could not ask the primary"}

// Reader is what a [Server] needs of a [reader.Reader].
type Reader interface {
	Try(ctx context.Context, req *exchange.Request, atLeast id.Version, admitted func()) (*reader.Trial, error)
	Writes() reader.Writes
	Refresh()
}

// Primary runs a read there.
type Primary func(ctx context.Context, req *exchange.Request) (*exchange.Answer, error)

// Server is one copy's. It is safe for concurrent use.
type Server struct {
	reader     Reader
	born       time.Time
	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup

	mu          sync.Mutex
	release     *release // nil until the first read
	comparisons int
}

// release is what has been learned of one release's app. The Server's lock guards its learner and routes.
type release struct {
	number  id.Release
	learner agreement.Learner[spare]
	routes  routes
	image   imageFiles
}

// New returns a Server that has learned nothing.
func New(r Reader) *Server {
	s := &Server{reader: r, born: time.Now()}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	return s
}

// Close ends all comparisons. Close the reader first, since they may be waiting for its app.
func (s *Server) Close() {
	s.mu.Lock()
	s.cancel()
	s.mu.Unlock()
	s.goroutines.Wait()
}

func (s *Server) moment() agreement.Moment {
	w := s.reader.Writes()
	return agreement.Moment{
		Now: time.Since(s.born), Committed: w.Committed, LastWrite: w.Last, LastTraceless: w.LastTraceless,
	}
}

// A job is one client's read. It owns req, whose body is in memory.
type job struct {
	*Server
	of      *release
	req     *exchange.Request
	read    agreement.Read
	route   string
	primary Primary
}

// newJob takes one of so many places, or returns nil. The job must be ended once, by [job.end] or [job.goOn].
func (s *Server) newJob(req *exchange.Request, primary Primary, places int) *job {
	own, ok := detach(req)
	if !ok {
		return nil
	}
	j := &job{Server: s, req: own, primary: primary}
	j.read, j.route = describe(own)
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.release == nil || s.release.number < req.Release {
		s.release = &release{number: req.Release}
	}
	if s.comparisons >= places || s.ctx.Err() != nil || s.release.number != req.Release {
		return nil
	}
	j.of = s.release
	s.comparisons++
	s.goroutines.Add(1)
	return j
}

func (j *job) end() {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.comparisons--
	j.goroutines.Done()
}

// goOn does the rest of the job in the background.
func (j *job) goOn(rest func(ctx context.Context)) {
	go func() {
		defer j.end()
		ctx, cancel := context.WithTimeout(j.ctx, comparisonTimeout)
		defer cancel()
		rest(ctx)
	}()
}

// Serve answers a read at a copy that does not lead, from a reader no older than atLeast or from the primary.
// The answer has [exchange.CopyCanServe] or [exchange.Relayed].
func (s *Server) Serve(
	ctx context.Context, req *exchange.Request, atLeast id.Version, primary Primary,
) (*exchange.Answer, error) {
	j := s.newJob(req, primary, maxComparisons)
	if j == nil {
		return relayed(primary(ctx, req))
	}
	j.read.Seen = atLeast
	now := s.moment()
	s.mu.Lock()
	resting, isExpected := j.of.learner.Resting(now, j.read), j.of.learner.Expects(now, j.read)
	s.mu.Unlock()
	if resting != agreement.Near {
		defer j.end()
		j.count(resting, "")
		return relayed(primary(ctx, req))
	}
	if !isExpected {
		return j.race(ctx, atLeast)
	}
	t, err := j.try(ctx, j.req, atLeast, nil)
	if err != nil {
		j.end()
		return nil, err
	}
	verdict := agreement.Verdict[spare]{Reason: incomparable}
	if now = s.moment(); t.isComparable {
		s.mu.Lock()
		verdict = j.of.learner.Judge(now, j.read, &t.judged)
		s.mu.Unlock()
	}
	if verdict.Reason != agreement.Near {
		return j.finishAtPrimary(ctx, func() (*trial, error) { return t, nil })
	}
	return j.serveNear(t, verdict), nil
}

func (j *job) serveNear(t *trial, verdict agreement.Verdict[spare]) *exchange.Answer {
	j.count(agreement.Near, "")
	answer := *t.Answer
	answer.Header, answer.Version = t.Header.Clone(), verdict.Version
	if s := verdict.Spare; s != nil {
		t.Close()
		answer.Header, answer.Body = s.header, exchange.NewBody(s.body)
		if date := t.Header["Date"]; date != nil {
			answer.Header["Date"] = date
		}
	}
	exchange.CopyCanServe.Set(answer.Header)
	if verdict.Sample {
		j.goOn(func(ctx context.Context) {
			c, lesson, ok := j.sample(ctx, t)
			if ok && lesson.Trouble == agreement.Differs {
				j.countMismatch()
			}
			if ok {
				j.followUp(ctx, t, c, lesson)
			}
		})
	} else {
		j.end()
	}
	return &answer
}

// race asks the primary as soon as the reader has been given the read.
func (j *job) race(ctx context.Context, atLeast id.Version) (*exchange.Answer, error) {
	var t *trial
	var err error
	admitted, done := make(chan struct{}), make(chan struct{})
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() {
		defer close(done)
		if t, err = j.try(ctx, j.req, atLeast, func() { close(admitted) }); exchange.IsEndless(err) {
			cancel(err)
		}
	}()
	select {
	case <-admitted:
	case <-done:
		if t == nil {
			j.end()
			return nil, err
		}
	}
	answer, failure := j.finishAtPrimary(ctx, func() (*trial, error) {
		<-done
		return t, err
	})
	if failure != nil && exchange.IsEndless(context.Cause(ctx)) {
		return nil, context.Cause(ctx)
	}
	return answer, failure
}

// finishAtPrimary returns the primary's answer, and compares it with the trial that await returns.
func (j *job) finishAtPrimary(ctx context.Context, await func() (*trial, error)) (*exchange.Answer, error) {
	asked, began := j.moment(), time.Now()
	answer, err := j.primary(ctx, j.req)
	var held *exchange.Answer
	if err == nil {
		held = hold(answer)
	}
	version := make(chan id.Version, 1)
	j.goOn(func(ctx context.Context) {
		defer close(version)
		defer held.Close()
		t, failure := await()
		if failure != nil {
			j.count(readerFailed, "")
			return
		}
		t.Close()
		if held == nil {
			return
		}
		c, lesson := j.compare(asked, began, t, held, false)
		version <- lesson.Version
		j.countFar(t, lesson)
		j.followUp(ctx, t, c, lesson)
	})
	if err != nil {
		return relayed(nil, err)
	}
	if answer.Version > j.read.Seen { // Otherwise it adds nothing to the token.
		select {
		case agreed, ok := <-version:
			if ok {
				answer.Version = agreed
			}
		case <-time.After(maxReaderWait):
		case <-ctx.Done():
		}
	}
	return relayed(answer, nil)
}

// sample asks the primary about a read that has been answered already.
func (j *job) sample(ctx context.Context, t *trial) (c comparison, lesson agreement.Lesson, ok bool) {
	asked, began := j.moment(), time.Now()
	answer, err := j.primary(ctx, j.req)
	if err != nil {
		return c, lesson, false
	}
	defer answer.Close()
	c, lesson = j.compare(asked, began, t, answer, true)
	lesson.WantsSpare = false // If this one is too large, so is the next.
	return c, lesson, true
}

type comparison = agreement.Comparison[spare]

// compare learns from the primary's answer, which was asked for at that moment and time.
func (j *job) compare(
	asked agreement.Moment, began time.Time, t *trial, answer *exchange.Answer, isSpare bool,
) (comparison, agreement.Lesson) {
	reply, ok := replyOf(answer, began)
	if !ok {
		reply = &agreement.Reply{} // which agrees with nothing
	}
	t.settle()
	c := comparison{Asked: asked, Read: j.read, Trial: &t.judged, Primary: reply, Version: answer.Version}
	if isSpare && ok {
		c.Spare = spareOf(answer)
	}
	j.mu.Lock()
	lesson := j.of.learner.Learn(c)
	j.mu.Unlock()
	if lesson.Trouble == agreement.Differs && !lesson.Probe {
		j.reader.Refresh()
	}
	if !ok || !t.isComparable {
		lesson = agreement.Lesson{Trouble: incomparable, Version: answer.Version}
	}
	return c, lesson
}

// followUp makes the further reads that a lesson calls for.
func (j *job) followUp(ctx context.Context, t *trial, c comparison, lesson agreement.Lesson) {
	if lesson.IsExact && lesson.Trouble == agreement.Near {
		j.publish(ctx, t, c)
	}
	if lesson.Probe {
		wantsSpare := j.probe(ctx, c, 0)
		if !wantsSpare && !lesson.IsExact {
			wantsSpare = j.probe(ctx, c, probeDelay)
		}
		if !wantsSpare && lesson.Trouble == agreement.Differs {
			j.reader.Refresh()
		}
		lesson.WantsSpare = lesson.WantsSpare || wantsSpare
	}
	if lesson.WantsSpare && j.primary != nil {
		j.sample(ctx, t)
	}
}

// probe gives the reader a read twice more, with a pause between, and reports whether that calls for a spare.
func (j *job) probe(ctx context.Context, c comparison, pause time.Duration) bool {
	version := c.Trial.Version
	first := j.tryAside(ctx, j.req, version)
	if first == nil || pause > 0 && !notify.Sleep(ctx, pause) {
		return false
	}
	again, asStranger := j.tryAside(ctx, j.req, version), (*agreement.Trial)(nil)
	if j.read.HasID && !j.read.IsStranger {
		asStranger = j.tryAside(ctx, withoutCredentials(j.req), version)
	}
	j.mu.Lock()
	defer j.mu.Unlock()
	return j.of.learner.Probed(c, first, again, asStranger)
}

// tryAside makes a trial that no client gets, or returns nil.
func (j *job) tryAside(ctx context.Context, req *exchange.Request, atLeast id.Version) *agreement.Trial {
	t, err := j.try(ctx, req, atLeast, nil)
	if err != nil {
		return nil
	}
	t.Close()
	t.settle()
	if !t.isComparable {
		return nil
	}
	return &t.judged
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
