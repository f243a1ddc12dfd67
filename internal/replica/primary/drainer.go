package primary

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/replica/app"
	"github.com/driftwell/driftwell/internal/replica/primary/admit"
	"github.com/driftwell/driftwell/internal/replica/primary/admit/lane"
	"github.com/driftwell/driftwell/internal/replica/primary/drain"
	"github.com/driftwell/driftwell/internal/stream"
)

const (
	// EntryPatience is for how long a stop waits for the next entry to commit.
	EntryPatience = lastCommitTimeout
	// lastWordsTimeout allows for one commit, and two more round trips to a quorum.
	lastWordsTimeout = time.Second
	// writePoll is how often a drain looks whether the running writes have been answered.
	writePoll = 5 * time.Millisecond
)

const eventWriteInterrupted = "write-interrupted"

var errNothingCommits = errors.New("what the app has written is not committing")

// DrainOrder is a drain's plan, with the signals that bear on it.
type DrainOrder struct {
	drain.Plan
	// Term outlasts the caller's deadline. Patience ends when something more urgent is waiting.
	Term, Patience context.Context
	// NodeStopping ends when the node begins to stop. A slow write is then waited for until Halfway ends.
	NodeStopping, Halfway context.Context
}

// Drain brings the Primary to rest, by the steps of package drain. If it succeeds, new writes are held, and the cut of
// the last one is proposed. No cut follows, so the log can come to rest even if the app does not.
//
// It may wait past ctx's deadline, and returns the context to go on with.
// Whether or not it succeeds, the caller must call resume for the Primary to go on.
func (p *Primary) Drain(ctx context.Context, order DrainOrder) (_ context.Context, resume func(), _ error) {
	order.LongestWrite = app.LongestWrite
	course := drain.Begin(p.now(), order.Plan)
	resume = func() {}
	var waited bool
	var err error
	for {
		step := course.Next(p.now(), drain.Facts{
			Err: err, Waited: waited, OutOfPatience: order.Patience.Err() != nil,
			Ended: order.Term.Err() != nil || p.Err() != nil, NodeStopping: order.NodeStopping.Err() != nil,
			Busy: p.IsBusy(), Late: p.LateWrites(), RunsJob: p.RunsJob(), SlowestWrite: p.SlowestWrite(),
			StartIsCut: p.TooEarlyToFinish(), LongReads: p.drains.longReads(),
		})
		if step.Unhurried {
			ctx = order.Term
		}
		waited, err = false, nil
		switch step.Kind {
		case drain.AwaitWrites:
			waited = p.awaitWrites(order)
			if _, hasDeadline := ctx.Deadline(); waited && hasDeadline {
				ctx = order.Term
			}
		case drain.AwaitGap:
			waited = p.awaitGap(order, step.Timeout)
		case drain.Hold:
			earlier := resume
			resume, err = p.drains.holdFor(ctx, step)
			earlier()
		case drain.Reopen:
			resume()
		case drain.AwaitCommits:
			waited, err = p.drains.awaitBacklog()
		case drain.Done:
			stopsApp := order.Purpose == drain.Stop || order.Purpose != drain.Pause && step.Err == nil
			if stopsApp {
				p.reportLateWrites()
			}
			return ctx, resume, step.Err
		}
	}
}

// reportLateWrites tells the tenant of those that a drain has gone ahead without.
func (p *Primary) reportLateWrites() {
	const maxPaths = 3
	var paths []string
	p.drains.tell(func() { paths = p.drains.writes.LatePaths() })
	count := len(paths)
	if count == 0 {
		return
	}
	paths = slices.Compact(paths)
	p.cfg.Report(eventWriteInterrupted, fmt.Sprintf(
		"the app is to be stopped while writes still stream their responses (%d, at paths such as %.100q); "+
			"any that is not a subscription may be left half done", count, paths[:min(len(paths), maxPaths)]))
}

// IsBusy reports whether a drain would first have to wait for long writes, or for the app's start.
func (p *Primary) IsBusy() bool { return p.drains.longWrites() > 0 || p.TooEarlyToFinish() }

// LateWrites counts those that have streamed their responses for longer than the request timeout.
func (p *Primary) LateWrites() (late drain.Late) {
	p.drains.tell(func() { late = p.drains.writes.Late() })
	return late
}

func (p *Primary) awaitWrites(order DrainOrder) (waited bool) {
	waiting, stop := notify.Either(order.Patience, order.Term)
	defer stop()
	awaitLong := p.drains.awaitLong
	if order.Policy == drain.StopOverdue {
		awaitLong = p.drains.awaitUntilOverdue
	}
	waited = p.AwaitStart(waiting)
	waited = awaitLong(waiting) || waited
	if order.NodeStopping.Err() != nil { // A move can be tried again later, but a stop would kill a slow write.
		waiting, stop := notify.Either(waiting, order.Halfway)
		defer stop()
		waited = p.AwaitRunningWrites(waiting) || waited
	}
	return waited
}

// AwaitRunningWrites waits for the writes that the app has been given by now, and has yet to begin to answer.
// It reports whether there were any, and they have all been answered. Other writes go on meanwhile.
func (p *Primary) AwaitRunningWrites(ctx context.Context) (waited bool) {
	d := p.drains
	var wait *drain.Wait
	d.tell(func() { wait = d.writes.AwaitRunning() })
	for ; !d.is(wait.IsOver); waited = true {
		if d.ctx.Err() != nil || !notify.Sleep(ctx, writePoll) {
			return false
		}
	}
	return waited
}

// drainer takes the steps of drains, and follows the writes that they wait for.
type drainer struct {
	*lifetime
	commits   *committer
	admission *admit.Controller
	streams   *stream.Set
	// makesCalls says that the app may call other services, which may call back.
	makesCalls bool

	// mu guards writes. It is taken after the committer's lock and admission's.
	mu     sync.Mutex
	writes drain.Writes
	// longEnded is broadcast when a write is no longer long.
	longEnded notify.Signal

	// A hold goes through these stages, each of which counts those that are in it. The last is part of the second.
	awaitingCallers, holding, inLastWords atomic.Int32
	// seekingGap counts the drains that wait for one, and oldPolls the reads that have waited for over rerunWithin.
	seekingGap, oldPolls atomic.Int32
	// stuckAt is one more than the count of committed entries was when [drainer.awaitBacklog] last gave up.
	stuckAt atomic.Uint64
}

// tell gives an input to d.writes.
func (d *drainer) tell(input func()) {
	d.mu.Lock()
	defer d.mu.Unlock()
	input()
}

// is evaluates a condition of d.writes.
func (d *drainer) is(condition func() bool) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return condition()
}

func (d *drainer) isDraining() bool { return d.holding.Load() > 0 }

func (d *drainer) hasOverdue() bool {
	return d.is(func() bool { return d.writes.Late()[drain.Overdue] > 0 })
}

// setLate is [drain.Writes.SetLate].
func (d *drainer) setLate(w *drain.Write, kind drain.Lateness) {
	d.tell(func() { d.writes.SetLate(w, kind) })
	d.commits.progress.Broadcast()
}

// endLate is [drain.Writes.EndLate].
func (d *drainer) endLate(w *drain.Write) {
	d.tell(func() { d.writes.EndLate(w) })
	d.commits.progress.Broadcast()
}

func (d *drainer) longWrites() (count int) {
	d.tell(func() { count = d.writes.Long() })
	return count
}

// released is [drain.Writes.Released].
func (d *drainer) released(w *drain.Write) {
	if d.is(func() bool { return d.writes.Released(w) }) {
		d.longEnded.Broadcast()
	}
}

func (d *drainer) holdFor(ctx context.Context, step drain.Step) (resume func(), err error) {
	ctx, cancel := context.WithTimeout(ctx, step.Timeout)
	defer cancel()
	if step.Brief {
		defer time.AfterFunc(drain.SlowWrite, func() {
			if d.is(func() bool { return d.writes.Running()+d.writes.Long() > 0 }) {
				cancel()
			}
		}).Stop()
	}
	resume, err = d.hold(ctx)
	if err != nil {
		err = fmt.Errorf("%w: %w", drain.ErrUndrained, err)
	}
	return resume, err
}

// hold shuts the gate, and returns once the writes under way have finished, long ones too, and their cut is proposed.
// Open streams are first given a moment to tell of those writes. The caller must call resume, which may be repeated.
func (d *drainer) hold(ctx context.Context) (resume func(), err error) {
	c := d.commits
	shut := d.awaitCallers(ctx)
	d.holding.Add(1)
	c.update(c.pipeline.Drain)
	shut()
	err = c.await(ctx, c.pipeline.Drained)
	if err == nil {
		err = d.sendLastWords(ctx)
	}
	return sync.OnceFunc(func() {
		d.holding.Add(-1)
		c.update(c.pipeline.Resume)
		c.progress.Broadcast()
	}), err
}

// awaitCallers begins a hold. A running write may wait for another service's write to this one, so it holds only
// other clients' new writes, until their running ones have finished. The caller must call shut once the gate is.
//
// The open gate also lets in the writes that were queued already, so it does not wait if those are a backlog.
func (d *drainer) awaitCallers(ctx context.Context) (shut func()) {
	if !d.makesCalls {
		return func() {}
	}
	d.awaitingCallers.Add(1)
	began := d.now()
	hasBacklog := func() bool { return d.admission.Load().WritesWaitingSince <= min(began, d.now()-lane.OverloadWait) }
	for d.is(d.writes.RunsOuter) && !hasBacklog() && d.ctx.Err() == nil {
		if !notify.Sleep(ctx, writePoll) {
			break
		}
	}
	return func() {
		d.awaitingCallers.Add(-1)
		d.commits.progress.Broadcast()
	}
}

// awaitOuterTurn holds a write that is not another service's, for [drainer.awaitCallers].
func (d *drainer) awaitOuterTurn(ctx context.Context) error {
	isFree := func() bool { return d.awaitingCallers.Load() == 0 }
	if isFree() {
		return nil
	}
	return d.commits.await(ctx, isFree)
}

// sendLastWords follows a hold's cut. An app tells its streams of a write just after it has answered that, and so
// after the write's cut has begun. What it has said by the time of the commit gets one more cut.
func (d *drainer) sendLastWords(ctx context.Context) error {
	c := d.commits
	brief, cancel := context.WithTimeout(ctx, lastWordsTimeout)
	defer cancel()
	defer c.awaitHeldBytes(brief)
	if d.streams.Len()+d.streams.Connections() == 0 || c.awaitCommits(brief) != nil {
		return nil
	}
	d.inLastWords.Add(1)
	defer c.progress.Broadcast()
	defer d.inLastWords.Add(-1)
	c.update(func(now time.Duration) {
		if c.hasUncutHold() {
			c.pipeline.CutAgain(now)
		}
	})
	return c.await(ctx, c.pipeline.Drained)
}

// isDrained reports whether a hold has taken its last cut.
func (d *drainer) isDrained() bool { return d.isDraining() && d.commits.is(d.isPastLastCut) }

// isPastLastCut is isDrained for a caller that holds the committer's lock.
func (d *drainer) isPastLastCut() bool {
	return d.commits.pipeline.Drained() || d.inLastWords.Load() > 0
}

// awaitLong waits for the writes that are streaming their responses now or look like long polls, and reports
// whether there were any. Most other writes go on meanwhile. Calls must not overlap.
//
// One that is overdue is waited for only if the others are not being held, and for [app.LongestWrite] in all.
func (d *drainer) awaitLong(ctx context.Context) (waited bool) {
	patience, cancel := context.WithTimeout(ctx, app.LongestWrite)
	defer cancel()
	isOver := func() bool { return !d.hasOverdue() || d.isDraining() }
	for waited = d.awaitUntilOverdue(ctx); !isOver() && patience.Err() == nil && d.Err() == nil; waited = true {
		_ = d.commits.await(patience, isOver) // The loop looks again.
		d.awaitUntilOverdue(ctx)
	}
	return waited && ctx.Err() == nil
}

func (d *drainer) awaitUntilOverdue(ctx context.Context) (waited bool) {
	ctx, stop := notify.Either(ctx, d.ctx)
	defer stop()
	var wait *drain.Wait
	d.tell(func() {
		wait = d.writes.AwaitLong()
		waited = !wait.IsOver()
	})
	defer d.tell(d.writes.StopAwaiting)
	_ = d.longEnded.Until(ctx, func() bool { return d.is(wait.IsOver) }) // It fails only with ctx.
	return waited && ctx.Err() == nil
}

// awaitBacklog waits for the cuts that have begun by now to commit, for as long as entries keep committing.
// heldUp says that they may be why a hold has just failed.
func (d *drainer) awaitBacklog() (heldUp bool, err error) {
	c := d.commits
	c.mu.Lock()
	committed, stalledFor := c.pipeline.Backlog(), c.pipeline.Status(d.now()).StalledFor
	c.mu.Unlock()
	for {
		before, patience := c.entries.Load(), EntryPatience
		if d.stuckAt.Load() == before+1 { // A stop has several tries, and their waits would add up.
			patience = 0
		}
		ctx, cancel := context.WithTimeout(context.Background(), patience)
		err = c.await(ctx, committed)
		cancel()
		if err == nil {
			break
		}
		if d.Err() != nil || c.entries.Load() == before {
			d.stuckAt.Store(before + 1)
			return false, cmp.Or(d.Err(), errNothingCommits)
		}
	}
	return c.is(func() bool { return c.pipeline.Drained() || c.pipeline.Status(d.now()).StalledFor > stalledFor }), nil
}
