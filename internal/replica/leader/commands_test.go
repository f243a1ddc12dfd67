package leader

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/driftwell/driftwell/internal/replica/lifecycle"
	"github.com/driftwell/driftwell/internal/testkit"
)

// Each pause may hold writes for seconds, and a handover would wait behind them all.
func TestBackupsShareOnePause(t *testing.T) {
	testkit.Bubble(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		l := &Leader{ctx: ctx, timer: time.NewTimer(lifecycle.Never)}
		l.cfg.Awake, l.cfg.Clock = func() bool { return false }, func() time.Duration { return 0 }
		l.step(func() { l.life.Enqueue(lifecycle.HandOver) })
		ended := make(chan error, 3)
		for range cap(ended) {
			go func() { ended <- l.Pause(ctx) }()
		}
		synctest.Wait()
		if len(ended) != cap(ended)-1 || !errors.Is(<-ended, ErrUndrained) {
			t.Error("more than one pause is waiting")
		}
	})
}
