package replica

import (
	"context"
	"fmt"
	"time"
)

// An app that keeps failing may be failing only on this node. These count its
// failures in a row, which come ever further apart: the last takes about six seconds.
const (
	doubtImageAfter = 3
	giveUpAppAfter  = 8
)

// giveUpInterval keeps an app that fails everywhere from being passed round for
// ever, which would also start its back-off afresh each time.
const giveUpInterval = 5 * time.Minute

// nurse first repairs the image of an app that keeps failing, if it has rotted,
// and then lets another copy try. It wakes only when the app fails.
func (t *tenure) nurse(ctx context.Context) {
	for doubted := false; ; {
		select {
		case <-t.appFailed:
		case <-ctx.Done():
			return
		}
		p := t.current()
		if p == nil {
			continue
		}
		switch stats := p.Stats(); {
		case stats.AppFailures < doubtImageAfter:
			doubted = false
		case !doubted:
			doubted = true
			t.member.doubtImage(ctx, t.releaser.book().Current().ImageDigest)
		case stats.AppFailures >= giveUpAppAfter && stats.AppError != nil && !t.member.gaveUpLately():
			why := fmt.Errorf("the app keeps failing here: %w", stats.AppError)
			// A handover that succeeds may end ctx before it returns.
			if err := t.stepDown(ctx, why, anyNode); err != nil && ctx.Err() == nil {
				t.member.logger.Info("no other copy can try the app", "error", err)
			} else {
				t.member.gaveUpAt.Store(new(time.Now()))
			}
		}
	}
}

func (m *member) gaveUpLately() bool {
	at := m.gaveUpAt.Load()
	return at != nil && time.Since(*at) < giveUpInterval
}

// report records an event of the primary's.
func (t *tenure) report(kind, message string) {
	t.member.record(kind, message)
	select {
	case t.appFailed <- struct{}{}:
	default:
	}
}

func (m *member) doubtImage(ctx context.Context, digest string) {
	if !m.host.Images.Doubt(digest) {
		return
	}
	m.record("image-damaged", "the app's image has changed on this node's disk, and is being restored")
	if _, err := m.image(ctx, digest); err != nil {
		m.logger.Warn("restoring the image", "error", err)
	}
}
