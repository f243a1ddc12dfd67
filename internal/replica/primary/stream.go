package primary

import (
	"context"
	"math"
	"net/http"
	"slices"
	"time"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/replica/primary/pipeline"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/stream"
)

// sharedHold is the one wait of all the bytes that were read from the container between the beginnings of two cuts.
type sharedHold struct {
	pipeline.Attempt
	p *Primary
	// confirmed is made when the hold's cut is sealed, and gets the quorum's verdict if that is empty.
	confirmed chan error
	// decided is closed once err is set.
	decided chan struct{}
	err     error
}

// Hold implements [stream.Gate], for any bytes that come from the Primary's container.
func (p *Primary) Hold() stream.Hold { return p.nextHold() }

func (p *Primary) nextHold() *sharedHold {
	var h *sharedHold
	p.update(func(time.Duration) { h = p.joinNextHold() })
	return h
}

// joinNextHold is nextHold for a caller that is within [Primary.update].
func (p *Primary) joinNextHold() *sharedHold {
	if !p.hasUncutHold() {
		p.holdBefore, p.hold = p.hold, &sharedHold{p: p, decided: make(chan struct{})}
		p.hold.Tell = p.hold.release
		p.pipeline.Hold(&p.hold.Attempt)
	}
	return p.hold
}

// hasUncutHold reports whether bytes are waiting for a cut that has not begun. p.mu is held.
func (p *Primary) hasUncutHold() bool {
	return p.hold != nil && p.pipeline.AwaitsNextCut(&p.hold.Attempt)
}

// lastCutHold returns the latest hold whose cut has begun, or nil. p.mu is held.
func (p *Primary) lastCutHold() *sharedHold {
	if p.hasUncutHold() {
		return p.holdBefore
	}
	return p.hold
}

// confirmIfEmpty is called at each seal, with p.mu held. The bytes of an empty cut wait both for earlier cuts to commit
// and for a quorum to confirm the Primary. They have all been read by now, so the two round trips can overlap.
func (p *Primary) confirmIfEmpty(empty bool) {
	if h := p.lastCutHold(); h != nil && h.confirmed == nil {
		if h.confirmed = make(chan error, 1); empty {
			go func() { h.confirmed <- p.cfg.Group.Confirm(p.ctx) }()
		}
	}
}

// release is called with p.mu held, in the order of the cuts.
func (h *sharedHold) release(step pipeline.Step) {
	p := h.p
	if p.undecided = append(p.undecided, h); step != pipeline.Confirm {
		h.decide(nil)
		return
	}
	go func() {
		err := <-h.confirmed
		p.mu.Lock()
		defer p.mu.Unlock()
		h.decide(err)
	}()
}

// decide also ends the earlier holds that are still being confirmed, since what vouches for this one came after
// their bytes too. So a drain that has waited for the end of an answer leaves no piece of it behind. p.mu is held.
func (h *sharedHold) decide(err error) {
	n := slices.Index(h.p.undecided, h) + 1
	for _, earlier := range h.p.undecided[:n] {
		earlier.err = err
		close(earlier.decided)
	}
	h.p.undecided = slices.Delete(h.p.undecided, 0, n)
}

// Wait succeeds even after the Primary has ended, if the cut committed before that.
func (h *sharedHold) Wait(ctx context.Context) error {
	select {
	case <-h.decided:
	case <-h.p.ctx.Done():
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	if !notify.Closed(h.decided) {
		return h.p.Err()
	}
	return h.err
}

// lastWordsTimeout allows for one commit, and two more round trips to a quorum.
const lastWordsTimeout = time.Second

// sendLastWords follows a drain's cut. An app tells its streams of a write just after it has answered that, and so
// after the write's cut has begun. What it has said by the time of the commit gets one more cut.
func (p *Primary) sendLastWords(ctx context.Context) error {
	brief, cancel := context.WithTimeout(ctx, lastWordsTimeout)
	defer cancel()
	defer p.awaitHeldBytes(brief)
	hasCommitted := func() bool { return !p.pipeline.Status(p.now()).Committing }
	if p.streams.Len()+p.streams.Connections() == 0 || p.await(brief, hasCommitted) != nil {
		return nil
	}
	p.inLastWords.Add(1)
	defer p.progress.Broadcast()
	defer p.inLastWords.Add(-1)
	p.update(func(now time.Duration) {
		if p.hasUncutHold() {
			p.pipeline.CutAgain(now)
		}
	})
	return p.await(ctx, p.pipeline.Drained)
}

// awaitHeldBytes waits until the bytes that were read from the container before the latest cut began may leave.
// If that cut is empty they are confirmed only after the last commit, so a handover straight after that would drop them.
func (p *Primary) awaitHeldBytes(ctx context.Context) {
	p.mu.Lock()
	h := p.lastCutHold()
	p.mu.Unlock()
	if h != nil {
		_ = h.Wait(ctx) // if it fails, so do the streams
	}
}

// maxStreams leaves the app a quarter of its open files for everything else.
func maxStreams(s spec.Spec) int64 {
	if s.Resources.Files == 0 {
		return math.MaxInt64 // The default is beyond the node's room.
	}
	return int64(s.Resources.Files) * 3 / 4
}

// maxStreamsAndPolls leaves an eighth of them for the clients that have few long polls.
func maxStreamsAndPolls(s spec.Spec) int64 {
	if s.Resources.Files == 0 {
		return math.MaxInt64
	}
	return int64(s.Resources.Files) * 7 / 8
}

// Streams returns the number of open streams.
func (p *Primary) Streams() int { return p.streams.Len() }

// gateStream makes the rest of an answer that is a stream pass through the gate.
func (p *Primary) gateStream(current *run, req *exchange.Request, answer *exchange.Answer) {
	if answer.Stream != nil {
		if answer.Status == http.StatusSwitchingProtocols {
			current.doubts.webSocket.Store(true)
		}
		// A file is sent to one client, so the app keeps no other waiting for it.
		isFile := exchange.Download.In(answer.Header) || answer.Header.Get("Content-Disposition") != ""
		answer.Stream = p.streams.Add(current.streams, answer.Stream, req.Client(), isFile)
	}
}
