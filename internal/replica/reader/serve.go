package reader

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/replica/app"
	"github.com/driftwell/driftwell/internal/replica/reader/tamper"
)

// maxReads bounds the reads that wait, and those that run in one container.
const maxReads = 1024

// soon is longer than a gateway stays away from a member that has no reader.
const soon = 5 * time.Second

// read is a request's turn in a container, which shows one version until it ends.
type read struct {
	in      *instance
	version id.Version
	began   time.Time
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

// Serve answers a read from a version no older than atLeast, and sets the
// answer's Version and its times in queue and app. It waits for at most
// req.MaxWait, and not at all if it expects that to be too little. Its error is
// always an [*exchange.Refused], and a copy elsewhere may do better.
func (r *Reader) Serve(ctx context.Context, req *exchange.Request, atLeast id.Version) (*exchange.Answer, error) {
	arrived := time.Now()
	rd, w := r.enqueue(arrived, req, atLeast)
	if w != nil {
		rd = r.await(ctx, w, req.MaxWait)
	}
	if rd == nil {
		return nil, r.refusal(atLeast)
	}
	answer, err := rd.in.app.Do(req)
	if err := r.finish(ctx, rd, req, err); err != nil {
		if answer != nil {
			answer.Body.Close()
		}
		r.mu.Lock()
		defer r.mu.Unlock()
		code := r.absence()
		if errors.Is(err, tamper.ErrUndecided) {
			code = exchange.Starting
		}
		return nil, &exchange.Refused{Code: code, Reason: "the reader gave no usable answer: " + err.Error()}
	}
	answer.Version = rd.version
	answer.Timing = exchange.Timing{Queue: rd.began.Sub(arrived), App: time.Since(rd.began)}
	return answer, nil
}

// enqueue gives a request its turn, or a place in the queue, or neither.
func (r *Reader) enqueue(now time.Time, req *exchange.Request, atLeast id.Version) (*read, *waiter) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if req.Release != r.cfg.Launcher.Release {
		return nil, nil
	}
	r.lastRead = now
	if in := r.current; in.admits(atLeast) {
		if !in.live && !r.demand.open && r.outdated(in) && now.Sub(in.moved) > snapshotRefresh {
			r.demand.add(in.at.version + 1)
			r.poke()
		}
		return in.begin(now), nil
	}
	if r.current == nil || r.current.at.version < atLeast {
		r.demand.add(atLeast)
		r.poke()
	}
	if wait, ok := r.expectedWait(now, atLeast); !ok || wait >= req.MaxWait || len(r.waiters) >= maxReads {
		return nil, nil
	}
	w := &waiter{atLeast: atLeast, turn: make(chan *read, 1)}
	r.waiters = append(r.waiters, w)
	return nil, w
}

func (r *Reader) await(ctx context.Context, w *waiter, maxWait time.Duration) *read {
	timeout := time.NewTimer(maxWait)
	defer timeout.Stop()
	select {
	case rd := <-w.turn:
		return rd
	case <-timeout.C:
	case <-ctx.Done():
	case <-r.ctx.Done():
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if i := slices.Index(r.waiters, w); i >= 0 {
		r.waiters = slices.Delete(r.waiters, i, i+1)
		return nil
	}
	return <-w.turn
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

// finish ends a turn, and returns why its answer must be dropped, if it must.
func (r *Reader) finish(ctx context.Context, rd *read, req *exchange.Request, appErr error) error {
	in := rd.in
	// Another read may be the culprit, but this one could have seen its change.
	verdict := in.watch.Check(ctx, req, req.MaxWait-time.Since(rd.began))

	r.mu.Lock()
	defer r.mu.Unlock()
	now := time.Now()
	delete(in.reads, rd)
	r.pace.noteRead(now.Sub(rd.began))
	err := cmp.Or(verdict, appErr)
	switch {
	case verdict != nil && !errors.Is(verdict, tamper.ErrUndecided):
		r.condemn(now, in, verdict)
	case errors.Is(appErr, app.ErrTimeout): // it may be reading still, so it can never be drained
		r.condemn(now, in, appErr)
	}
	if err == nil {
		r.stats.Served++
		in.answers++
	} else {
		r.stats.Refused++
	}
	if in == r.current {
		r.admitWaiters(now)
	}
	if len(in.reads) == 0 && in.retired {
		in.stop()
	} else if in.paused && len(in.reads) == 0 || !in.stuck.IsZero() {
		r.poke()
	}
	return err
}

// absence tells a gateway whether to come back soon. If it stayed away, a reader
// with a short life could begin and end unseen.
func (r *Reader) absence() exchange.Code {
	if r.current == nil && r.newest != nil && (r.starting != nil || time.Until(r.pace.restUntil) < soon) {
		return exchange.Starting
	}
	return exchange.NoReader
}

func (r *Reader) refusal(atLeast id.Version) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.stats.Refused++
	if r.current == nil {
		return &exchange.Refused{Code: r.absence(), Reason: "no reader is running at this site yet"}
	}
	reason := fmt.Sprintf("the reader at this site shows version %d, and the read needs %d", r.current.at.version, atLeast)
	if r.current.at.version >= atLeast {
		reason = "the reader at this site is busy"
	}
	return &exchange.Refused{Code: exchange.Behind, Reason: reason, Version: r.current.at.version}
}

// expectedWait estimates how long a read that needs atLeast would wait for its
// turn, leaving out the time for that version to be committed here. It returns
// false if there is no prospect of a turn.
func (r *Reader) expectedWait(now time.Time, atLeast id.Version) (wait time.Duration, ok bool) {
	in := r.current
	switch {
	case r.ctx.Err() != nil:
		return 0, false
	case in.admits(atLeast):
		return 0, true
	case r.newest == nil:
		return 0, false
	}
	if p := r.newest; p.version < atLeast && !p.superseded.IsZero() {
		wait = now.Sub(p.superseded) // an unquiet spell tends to last as long again
	}
	start := time.Duration(r.pace.start)
	switch next := r.starting; {
	case in != nil && in.live && in.stuck.IsZero():
		return wait + time.Duration(r.pace.advance), true
	case next != nil && (next.live || next.at.version >= atLeast):
		return max(wait, (start - now.Sub(next.born)).Abs()), true
	case next != nil:
		return max(wait, start-now.Sub(next.born)+restFactor*start) + start, true
	}
	return max(wait, r.pace.restUntil.Sub(now)) + start, true
}
