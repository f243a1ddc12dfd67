package auto

import (
	"context"
	"time"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/replica/auto/agreement"
)

type comparison = agreement.Comparison[unseen]

// compare learns from the primary's answer, which was asked for at that moment and time.
func (j *job) compare(
	asked agreement.Moment, began time.Time, t *trial, answer *exchange.Answer, isSample bool,
) (comparison, agreement.Lesson) {
	reply, ok := replyOf(answer, began) // If not, it is empty, and agrees with nothing.
	t.settle()
	c := comparison{Asked: asked, Read: j.read, Trial: &t.judged, Primary: &reply.Reply, Version: answer.Version}
	if isSample {
		c.Unseen = unseenOf(answer)
	}
	j.mu.Lock()
	lesson := j.of.learner.Learn(c)
	j.mu.Unlock()
	if lesson.Trouble == agreement.Differs {
		j.reader.Refresh()
	}
	if !ok || !t.isComparable {
		lesson = agreement.Lesson{Trouble: incomparable, Version: answer.Version}
	}
	return c, lesson
}

// followUp finds out whether a reply on which the two agree is the same for everybody.
func (j *job) followUp(ctx context.Context, t *trial, c comparison, lesson agreement.Lesson) {
	if lesson.IsExact && lesson.Trouble == agreement.Near {
		j.publish(ctx, t, c)
	}
}

// sample compares a trial that the client has been given with the primary's answer to the same read.
func (j *job) sample(ctx context.Context, f *flight, t *trial) {
	answer, err := f.await(ctx)
	if err != nil {
		j.endTurn()
		return
	}
	defer answer.Close()
	c, lesson := j.compare(f.asked, f.began, t, answer, true)
	j.endTurn()
	if lesson.Trouble == agreement.Differs {
		j.countMismatch()
	}
	j.followUp(ctx, t, c, lesson)
}
