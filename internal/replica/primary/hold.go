package primary

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/replica/primary/commit"
)

// holds is the part of a [committer] that has bytes from the container wait for their cut, as responses do (I2).
type holds struct {
	// hold is the latest that streams have asked for, and holdBefore the one before it.
	hold, holdBefore *sharedHold
	// undecided are the holds that wait to be confirmed, oldest first.
	undecided []*sharedHold
}

// sharedHold is the one wait of all the bytes that were read from the container between the beginnings of two cuts.
type sharedHold struct {
	commit.Attempt
	c *committer
	// confirmed is made when the hold's cut is sealed, and gets the quorum's verdict if that is empty.
	confirmed chan error
	// decided is closed once err is set.
	decided chan struct{}
	err     error
}

func (c *committer) nextHold() *sharedHold {
	var h *sharedHold
	c.update(func(time.Duration) { h = c.joinNextHold() })
	return h
}

// joinNextHold is nextHold for a caller that is within [committer.update].
func (c *committer) joinNextHold() *sharedHold {
	if !c.hasUncutHold() {
		c.holdBefore, c.hold = c.hold, &sharedHold{c: c, decided: make(chan struct{})}
		c.hold.Tell = c.hold.release
		c.pipeline.Hold(&c.hold.Attempt)
	}
	return c.hold
}

// hasUncutHold reports whether bytes are waiting for a cut that has not begun. c.mu is held.
func (c *committer) hasUncutHold() bool {
	return c.hold != nil && c.pipeline.AwaitsNextCut(&c.hold.Attempt)
}

// lastCutHold returns the latest hold whose cut has begun, or nil. c.mu is held.
func (c *committer) lastCutHold() *sharedHold {
	if c.hasUncutHold() {
		return c.holdBefore
	}
	return c.hold
}

// confirmIfEmpty is called at each seal, with c.mu held. The bytes of an empty cut wait both for earlier cuts to commit
// and for a quorum to confirm the Primary. They have all been read by now, so the two round trips can overlap.
func (c *committer) confirmIfEmpty(empty bool) {
	if h := c.lastCutHold(); h != nil && h.confirmed == nil {
		h.confirmed = make(chan error, 1)
		if empty {
			go func() { h.confirmed <- c.group.Confirm(c.ctx) }()
		}
	}
}

// release is called with c.mu held, in the order of the cuts.
func (h *sharedHold) release(step commit.Step) {
	c := h.c
	c.undecided = append(c.undecided, h)
	if step != commit.Confirm {
		h.decide(nil)
		return
	}
	go func() {
		err := <-h.confirmed
		c.mu.Lock()
		defer c.mu.Unlock()
		h.decide(err)
	}()
}

// decide also ends the earlier holds that are still being confirmed, since what vouches for this one came after
// their bytes too. So a drain that has waited for the end of a response leaves no piece of it behind. c.mu is held.
func (h *sharedHold) decide(err error) {
	n := slices.Index(h.c.undecided, h) + 1
	for _, earlier := range h.c.undecided[:n] {
		earlier.err = err
		close(earlier.decided)
	}
	h.c.undecided = slices.Delete(h.c.undecided, 0, n)
}

// Wait succeeds even after the Primary has ended, if the cut committed before that.
func (h *sharedHold) Wait(ctx context.Context) error {
	select {
	case <-h.decided:
	case <-h.c.ctx.Done():
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	if !notify.Closed(h.decided) {
		return h.c.Err()
	}
	return h.err
}

// awaitHeldBytes waits until the bytes that were read from the container before the latest cut began may leave.
// If that cut is empty they are confirmed only after the last commit, so a handover just then would drop them.
func (c *committer) awaitHeldBytes(ctx context.Context) {
	c.mu.Lock()
	h := c.lastCutHold()
	c.mu.Unlock()
	if h != nil {
		_ = h.Wait(ctx) // if it fails, so do the streams
	}
}

// confirmAtLast asks until a quorum confirms the Primary, or it or ctx ends.
func (c *committer) confirmAtLast(ctx context.Context) error {
	ctx, cancel := notify.Either(ctx, c.ctx)
	defer cancel()
	for notify.Sleep(ctx, confirmRetry) && c.Err() == nil && ctx.Err() == nil {
		if c.group.Confirm(ctx) == nil {
			return nil
		}
	}
	return cmp.Or(c.Err(), context.Cause(ctx))
}
