package readindex

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/testkit"
)

func TestReadsShareQuestionsButNeverAnEarlierOne(t *testing.T) {
	testkit.Bubble(t, func(t *testing.T) {
		const roundTrip, reads, readGap = 100 * time.Millisecond, 2000, 100 * time.Microsecond
		epoch := time.Now()
		var questions atomic.Int64
		b := NewBatcher(func(context.Context, id.Node) (Index, error) {
			questions.Add(1)
			sent := time.Since(epoch)
			time.Sleep(roundTrip)
			return Index{Version: id.Version(sent)}, nil
		})
		var clients sync.WaitGroup
		for range reads {
			time.Sleep(readGap)
			clients.Go(func() {
				arrived := time.Since(epoch)
				index, err := b.Get(t.Context(), "a")
				if sent, waited := time.Duration(index.Version), time.Since(epoch)-arrived; err != nil || sent < arrived || waited > roundTrip+minGap {
					t.Errorf("a read that arrived at %v waited %v for a question of %v: %v", arrived, waited, sent, err)
				}
			})
		}
		clients.Wait()
		if got, most := questions.Load(), int64(reads*readGap/minGap)+2; got > most {
			t.Errorf("%d questions were sent, want at most %d", got, most)
		}
	})
}

func TestAQuestionThatIsNeverAnsweredEnds(t *testing.T) {
	testkit.Bubble(t, func(t *testing.T) {
		b := NewBatcher(func(ctx context.Context, _ id.Node) (Index, error) {
			<-ctx.Done()
			return Index{}, ctx.Err()
		})
		if _, err := b.Get(t.Context(), "a"); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("got %v", err)
		}
	})
}
