package auto

import (
	"context"
	"time"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/replica/auto/agreement"
)

// probeDelay lets a token that changes every second do so.
const probeDelay = 1100 * time.Millisecond

type comparison = agreement.Comparison[spare]

// compare learns from the primary's answer, which was asked for at that moment and time.
func (j *job) compare(
	asked agreement.Moment, began time.Time, t *trial, answer *exchange.Answer, isSpare bool,
) (comparison, agreement.Lesson) {
	reply, ok := replyOf(answer, began) // If not, it is empty, and agrees with nothing.
	t.settle()
	c := comparison{Asked: asked, Read: j.read, Trial: &t.judged, Primary: &reply.Reply, Version: answer.Version}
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
		j.sample(ctx, j.ask(), t)
	}
}

// probe gives the reader a read twice more, with a pause between, and reports whether that calls for a spare.
func (j *job) probe(ctx context.Context, c comparison, pause time.Duration) bool {
	version := c.Trial.Base
	first := j.tryAside(ctx, version)
	if first == nil || pause > 0 && !notify.Sleep(ctx, pause) {
		return false
	}
	again := j.tryAside(ctx, version)
	j.mu.Lock()
	defer j.mu.Unlock()
	return j.of.learner.Probed(c, first, again)
}

// tryAside makes a trial that no client gets, or returns nil.
func (j *job) tryAside(ctx context.Context, atLeast id.Version) *agreement.Trial {
	t, err := j.try(ctx, j.req, atLeast, nil)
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

// sample compares a trial with an answer of the primary's that no client gets.
func (j *job) sample(ctx context.Context, f *flight, t *trial) (c comparison, lesson agreement.Lesson, ok bool) {
	answer, err := f.await(ctx)
	if err != nil {
		return c, lesson, false
	}
	defer answer.Close()
	c, lesson = j.compare(f.asked, f.began, t, answer, true)
	lesson.WantsSpare = false // If this one is too large, so is the next.
	return c, lesson, true
}
