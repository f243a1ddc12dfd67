package archiver

import (
	"cmp"
	"context"
	"errors"

	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/notify"
)

var (
	// ErrNotArchived reports that this member does not archive its service.
	ErrNotArchived = errors.New("the service is not being archived")
	// ErrNotLeading reports that another member must be asked.
	ErrNotLeading = errors.New("the member does not lead")
	// ErrNoImage is for [Config.WriteImage] to report an image that no node has given.
	ErrNoImage = errors.New("the image cannot be had")
	// ErrPending reports work that has not failed, and needs more time.
	ErrPending = errors.New("the rest is still being uploaded or checked")
)

// Flush returns once all that has been applied can be restored. It returns the name of the timeline, and the last entry
// that this has. With newBase it also stores a base, after which no restore needs any earlier object.
func (a *Archiver) Flush(ctx context.Context, newBase bool) (timeline string, through id.Index, err error) {
	ctx, stop := notify.Either(ctx, a.ctx)
	defer stop()
	a.mu.Lock()
	before := a.begun
	a.wantsBase, a.hurried = a.wantsBase || newBase, true
	a.mu.Unlock()
	a.rounds.Raise()
	interrupted := a.roundEnded.Until(ctx, func() bool {
		a.mu.Lock()
		defer a.mu.Unlock()
		switch timeline, through, err = a.last.timeline.Name, a.shipped, a.last.err; {
		case !a.leading:
			err = ErrNotLeading
		case !a.enabled():
			err = ErrNotArchived
		default:
			unfinished := a.last.incomplete || newBase && a.last.busy
			return a.ended > before && (err != nil || !unfinished)
		}
		return true
	})
	return timeline, through, cmp.Or(err, interrupted)
}
