package auto

import (
	"context"
	"time"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/replica/auto/agreement"
)

// Watch runs a read at the primary, on this copy's own node, and finds out in the background whether a copy could have
// served it. Thus the planner learns what a copy elsewhere would be worth before it has made one. The answer has
// [exchange.CopyCanServe] if the earlier reads say so.
func (s *Server) Watch(ctx context.Context, req *exchange.Request, primary Primary) (*exchange.Answer, error) {
	j := s.newJob(req, nil, maxComparisons)
	if j == nil {
		return primary(ctx, req)
	}
	asked, began := s.moment(), time.Now()
	j.read.Seen = req.Need.MinVersion
	s.mu.Lock()
	couldServe := j.of.learner.Expects(asked, j.read)
	isWorthTrying := s.comparisons <= maxWatched && j.of.learner.Resting(asked, j.read) == agreement.Near
	s.mu.Unlock()

	own := *j.req
	answer, err := primary(ctx, &own)
	if err != nil || answer.Stream != nil {
		j.end()
		return answer, err
	}
	if !isWorthTrying {
		j.end()
	} else {
		held := hold(answer)
		j.goOn(func(ctx context.Context) {
			defer held.Close()
			j.req.MaxWait = maxReaderWait
			// At a copy, tokens would not have been raised by the reads' own side effects.
			if t, err := j.try(ctx, j.req, min(j.read.Seen, asked.LastWrite), nil); err == nil {
				t.Close()
				c, lesson := j.compare(asked, began, t, held, false)
				j.followUp(ctx, t, c, lesson)
			}
		})
	}
	if couldServe {
		exchange.CopyCanServe.Set(answer.Header)
	}
	return answer, nil
}
