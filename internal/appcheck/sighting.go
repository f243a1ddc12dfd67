package appcheck

import (
	"context"
	"slices"
	"time"

	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/state/volume"
)

// clockPatience is long enough for a clock that shows whole seconds to tick.
const clockPatience = 1100 * time.Millisecond

// sighting is how various processes answered one read.
type sighting struct {
	// primary is the running app's answer, and fresh that of a new process on its files.
	primary, fresh *answer
	// others were asked in between, and later is the running app's answer after that.
	others []*answer
	later  *answer
	// repeats are the running app's second answer, and all but the first of the fresh process and of its restart.
	repeats []*answer
	// noise is what changes by itself. drift adds what changed in the primary's answer while the
	// others were asked, which may be noise too, or the work of a background job.
	noise, drift noise
	// recovered is set if the fresh process changed its files as it started.
	recovered bool
	// overtaken is set if the two differ, and the files came to hold the app's answer between the cut and that answer.
	overtaken bool
}

// lost returns what the running app shows and its files do not hold.
func (s sighting) lost() *difference { return s.drift.differ(s.primary, s.fresh) }

// isSpent reports whether the read had one answer the first time, and another ever after, in both processes alike.
// That shows a change of data even where other changes to the files would hide it.
func (s sighting) isSpent() bool {
	differs := func(a, b *answer) bool { return noise{}.differInContent(a, b) != nil }
	second := s.repeats[0]
	isSteady := !slices.ContainsFunc(s.repeats, func(a *answer) bool { return differs(second, a) })
	return isSteady && !differs(s.primary, s.fresh) && differs(s.primary, second)
}

// contradicts returns how an answer differs from the running app's, if it does both before and after.
func (s sighting) contradicts(other *answer) *difference {
	if s.drift.differ(s.later, other) == nil {
		return nil
	}
	return s.drift.differ(s.primary, other)
}

// compare asks the reads of the primary, of a fresh process on a version that has just been
// cut, and of others. A source that gives no answers is taken to agree with the primary.
//
// The first two are asked repeatedly, and the fresh process is also killed and started again. So
// whatever varies by request, by process, by start or by the clock shows as noise.
func (t *trial) compare(ctx context.Context, at *volume.View, others ...func() ([]*answer, error)) ([]sighting, error) {
	seen := make([]sighting, len(t.reads))
	first := t.readAll(t.primary)
	answered, err := t.cut(ctx, true)
	if err != nil {
		return nil, err
	}
	defer answered.Close()
	again := t.readAll(t.primary)
	err = t.withSuccessor(ctx, at, afterAnswer, func(next *successor) error {
		recovered, err := next.recovered(at)
		if err != nil {
			return err
		}
		answers, err := t.sendWatched(ctx, at, next, t.reads)
		if err != nil {
			return err
		}
		for i, fresh := range answers {
			seen[i] = sighting{primary: first[i], fresh: fresh, recovered: recovered, repeats: []*answer{again[i]}}
			seen[i].noise.learn(first[i], again[i])
			seen[i].drift.learn(first[i], again[i])
		}
		for _, ask := range others {
			answers, err := ask()
			if err != nil {
				return err
			} else if answers == nil {
				answers = first
			}
			for i := range seen {
				seen[i].others = append(seen[i].others, answers[i])
			}
		}
		for i, later := range t.readAll(t.primary) {
			seen[i].later = later
			seen[i].drift.learn(first[i], later)
		}
		return t.learnNoise(ctx, next, seen)
	})
	differs := func(s sighting) bool { return s.noise.differ(s.primary, s.fresh) != nil }
	if err != nil || answered.Version() == at.Version() || !slices.ContainsFunc(seen, differs) {
		return seen, err
	}
	caughtUp, err := t.readFresh(ctx, answered, afterAnswer)
	for i, answer := range caughtUp {
		seen[i].overtaken = differs(seen[i]) && seen[i].drift.differ(seen[i].primary, answer) == nil
	}
	return seen, err
}

// learnAllNoise adds what changes by request, by the clock or by start in the answers that next has given.
func (t *trial) learnAllNoise(ctx context.Context, next *successor, when string, given []*answer, to []noise) error {
	notify.Sleep(ctx, clockPatience) // the restart sees the end of ctx
	later := t.readAll(next.App)
	if err := t.restart(ctx, next, when); err != nil {
		return err
	}
	for i, restarted := range t.readAll(next.App) {
		to[i].learn(given[i], later[i])
		to[i].learn(given[i], restarted)
	}
	return nil
}

func (t *trial) learnNoise(ctx context.Context, next *successor, seen []sighting) error {
	ask := func() (unexplained bool) {
		for i, again := range t.readAll(next.App) {
			s := &seen[i]
			s.repeats = append(s.repeats, again)
			s.noise.learn(s.fresh, again)
			s.drift.learn(s.fresh, again)
			unexplained = unexplained || !t.excused[i] && s.noise.differ(s.primary, s.fresh) != nil
		}
		return unexplained
	}
	if ask() {
		notify.Sleep(ctx, clockPatience) // the restart sees the end of ctx
		ask()
	}
	if err := t.restart(ctx, next, afterAnswer); err != nil {
		return err
	}
	ask()
	return nil
}
