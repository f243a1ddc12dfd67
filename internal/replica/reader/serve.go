package reader

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/replica/app"
)

const (
	// maxRunning bounds the reads in one container, and so the time that it takes to drain.
	// maxWaiting bounds those that wait for their turn.
	maxRunning, maxWaiting = 256, 1024

	// liveWait is how long a read may wait at a live reader, whatever its MaxWait, once
	// the version that it needs is committed here. Such delays come with load or with a change
	// of primary, and then the primary is in no state to take a reader's reads.
	liveWait = 100 * time.Millisecond
)

var errPoller = fmt.Errorf("this client's reads have lately been long polls: %w", app.ErrEndless)

// read is a request's turn in a container, which shows one version until it ends.
type read struct {
	in      *instance
	version id.Version
	began   time.Time
	uri     string // set once the app has the request, and only if it could call out
}

// waiter is a request whose turn has not come.
type waiter struct {
	atLeast id.Version
	turn    chan *read // has room for one
}

// demand is the oldest version that would have satisfied a read for which no
// container was good enough.
type demand struct {
	open    bool
	version id.Version
}

func (d *demand) add(version id.Version) {
	if !d.open || version < d.version {
		*d = demand{open: true, version: version}
	}
}

// Serve answers a read from a version no older than atLeast, and sets the answer's Version
// and its times in queue and app. It waits for a turn for at most req.MaxWait, or a little
// longer at a live reader, and not at all if it expects that to be too little. Its error is
// always an [*exchange.Refused], and a copy elsewhere may do better. But if there are more reads
// than the container can answer, they queue as at a primary, and the excess is refused as
// [exchange.Overloaded]. A gateway then tries the other copies, and the primary if its writes have room.
func (r *Reader) Serve(ctx context.Context, req *exchange.Request, atLeast id.Version) (*exchange.Answer, error) {
	arrived, client := time.Now(), req.Client()
	// A read that was to skip readers comes here only for want of a primary.
	hasPrimary := exchange.TakesStream.In(req.Header) && !exchange.SkipsReader.In(req.Header)
	if hasPrimary && r.pollers.Out(client) {
		return nil, r.refuseAnswer(errPoller)
	}
	if err := r.refuseIfAvoided(req); err != nil {
		return nil, err
	}
	rd, t, err := r.admit(ctx, req, atLeast)
	if err != nil {
		return nil, err
	}
	r.noteURI(rd, req)
	answer, err := rd.in.app.DoAtCopy(req)
	if hasPrimary && errors.Is(err, app.ErrTimeout) && !exchange.IsPrivateClient(client) { // which is likely to be a load balancer
		r.pollers.Add(client)
	}
	r.gate.leave(t, err == nil)
	isServerError := err == nil && answer.Status >= http.StatusInternalServerError
	if isServerError && hasPrimary {
		err = errServerError
	}
	// Another read may have made a change that this one saw, so every answer is checked.
	verdict := rd.in.check(rd.in.tamperings())
	r.finish(rd, isServerError, err, verdict)
	if err != nil || verdict != nil {
		if answer != nil {
			answer.Body.Close()
		}
		return nil, r.refuseAnswer(cmp.Or(verdict, err))
	}
	answer.Version = rd.version
	answer.Timing = exchange.Timing{Queue: rd.began.Sub(arrived), App: time.Since(rd.began)}
	return answer, nil
}

// admit returns a read's turn in a container and its place beyond the gate, or a refusal. It holds no
// turn while it waits at the gate, which would keep the container from advancing. Unless others
// are queueing, it holds no place while it waits for its version either.
func (r *Reader) admit(ctx context.Context, req *exchange.Request, atLeast id.Version) (rd *read, t *ticket, err error) {
	if !r.gate.hasQueue() {
		if rd = r.turn(ctx, req, atLeast); rd == nil {
			return nil, nil, r.refuseTurn(atLeast)
		}
	}
	if t = r.gate.enqueue(req.Client()); rd != nil && len(t.Request) == 0 {
		r.giveBack(rd)
		rd = nil
	}
	if err := r.gate.await(ctx, t); err != nil {
		if rd != nil {
			r.giveBack(rd)
		}
		return nil, nil, r.refuseAtGate(err)
	}
	if rd == nil {
		if rd = r.turn(ctx, req, atLeast); rd == nil {
			r.gate.leave(t, false)
			return nil, nil, r.refuseTurn(atLeast)
		}
	}
	return rd, t, nil
}

// turn returns a read's turn, or nil if it gets none in time.
func (r *Reader) turn(ctx context.Context, req *exchange.Request, atLeast id.Version) *read {
	rd, w := r.enqueue(time.Now(), req, atLeast)
	if w != nil {
		return r.await(ctx, w, req.MaxWait)
	}
	return rd
}

// enqueue gives a request its turn, or a place in the queue, or neither.
func (r *Reader) enqueue(now time.Time, req *exchange.Request, atLeast id.Version) (*read, *waiter) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if req.Release != r.cfg.Launcher.Release || req.Misrouted(r.routing) {
		return nil, nil
	}
	r.lastRead = now
	if in := r.current; in.admits(atLeast) {
		if !in.advances() && !r.demand.open && r.outdated(in) && now.Sub(in.moved) > snapshotRefresh {
			r.demand.add(in.at.version + 1)
			r.wakeSupervisor()
		}
		return in.begin(now), nil
	}
	if r.current == nil || r.current.at.version < atLeast {
		r.demand.add(atLeast)
		r.wakeSupervisor()
	} else if r.current.rests {
		r.wakeSupervisor()
	}
	if wait, ok := r.expectedWait(now, atLeast); !ok || wait >= r.patience(atLeast, req.MaxWait) || len(r.waiters) >= maxWaiting {
		return nil, nil
	}
	w := &waiter{atLeast: atLeast, turn: make(chan *read, 1)}
	r.waiters = append(r.waiters, w)
	return nil, w
}

// patience is how long a read may wait in all, as things stand.
func (r *Reader) patience(atLeast id.Version, maxWait time.Duration) time.Duration {
	switch {
	case atLeast > r.committed:
	case r.current != nil && r.current.live:
		return max(maxWait, liveWait)
	case r.starting != nil && r.starting.elder != nil:
		return max(maxWait, quickStart)
	}
	return maxWait
}

// await returns a waiter's turn, or nil.
func (r *Reader) await(ctx context.Context, w *waiter, maxWait time.Duration) *read {
	began, timeout := time.Now(), time.NewTimer(maxWait)
	defer timeout.Stop()
	for {
		select {
		case rd := <-w.turn:
			return rd
		case <-timeout.C:
		case <-ctx.Done():
		case <-r.ctx.Done():
		}
		r.mu.Lock()
		left := r.patience(w.atLeast, maxWait) - time.Since(began)
		i := slices.Index(r.waiters, w)
		giveUp := i >= 0 && (left <= 0 || ctx.Err() != nil || r.ctx.Err() != nil)
		if giveUp {
			r.waiters = slices.Delete(r.waiters, i, i+1)
		}
		r.mu.Unlock()
		if giveUp {
			return nil
		} else if i < 0 {
			return <-w.turn
		}
		timeout.Reset(left)
	}
}

// admitWaiters gives a turn to all that the current container can serve. Doing
// so under the lock means that they get in before the next pause.
func (r *Reader) admitWaiters(now time.Time) {
	r.waiters = slices.DeleteFunc(r.waiters, func(w *waiter) bool {
		admitted := r.current.admits(w.atLeast)
		if admitted {
			w.turn <- r.current.begin(now)
		}
		return admitted
	})
}

// finish ends a turn, given the app's error and the verdict on its files.
func (r *Reader) finish(rd *read, isServerError bool, appErr, verdict error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	in, now := rd.in, time.Now()
	delete(in.reads, rd)
	defer r.afterTurn(now, in)
	r.schedule.noteRead(now.Sub(rd.began))
	switch {
	case verdict != nil:
		if errors.Is(verdict, ErrCalledOut) && len(in.reads) == 0 { // No read has waited longer.
			r.suspect(rd.uri)
		}
		r.retireFaulty(now, in, verdict)
	case errors.Is(appErr, app.ErrTimeout): // it may be reading still, so it can never be drained
		r.retireFaulty(now, in, appErr)
	case appErr == nil && verdict == nil:
		r.stats.Served++
		r.stats.Unfit = ""
		in.answers++
	}
	isRequestsDoing := errors.Is(appErr, app.ErrEndless) || errors.Is(appErr, app.ErrAnswerDropped)
	isLoadsDoing := errors.Is(appErr, app.ErrUnread) || errors.Is(appErr, app.ErrQueueFull)
	switch {
	case isRequestsDoing || isLoadsDoing:
	case isServerError || appErr != nil:
		r.noteFailure(now, in)
	default:
		in.failuresInARow = 0
	}
}

// giveBack ends a turn that was not used.
func (r *Reader) giveBack(rd *read) {
	r.mu.Lock()
	defer r.mu.Unlock()
	delete(rd.in.reads, rd)
	r.afterTurn(time.Now(), rd.in)
}

func (r *Reader) afterTurn(now time.Time, in *instance) {
	if in == r.current {
		r.admitWaiters(now)
	}
	if len(in.reads) == 0 && in.retired {
		in.stop()
	} else if in.paused && len(in.reads) == 0 || !in.stuck.IsZero() {
		r.wakeSupervisor()
	}
}

// expectedWait estimates how long a read that needs atLeast would wait for its
// turn, leaving out the time for that version to be committed here. It returns
// false if there is no prospect of a turn. A delay of unknown length is expected
// to last as long again as it has so far.
func (r *Reader) expectedWait(now time.Time, atLeast id.Version) (wait time.Duration, ok bool) {
	in := r.current
	switch {
	case r.ctx.Err() != nil:
		return 0, false
	case in != nil && !in.paused && in.at.version >= atLeast: // at worst it is full
		return 0, true
	case r.newest == nil:
		return 0, false
	}
	if p := r.newest; p.version < atLeast && !p.superseded.IsZero() {
		wait = now.Sub(p.superseded)
	}
	start := time.Duration(r.schedule.start)
	switch next := r.starting; {
	case next != nil && (next.live || next.at.version >= atLeast):
		return max(wait, (start - now.Sub(next.born)).Abs()), true
	case in.advances() && in.stuck.IsZero():
		return wait + time.Duration(r.schedule.advance), true
	case in.advances():
		return max(wait, now.Sub(in.stuck)), true
	case r.spare != nil:
		return wait + start, true
	case next != nil:
		return max(wait, start-now.Sub(next.born)+restAfter(start)) + start, true
	}
	return max(wait, r.schedule.restUntil.Sub(now)) + start, true
}
