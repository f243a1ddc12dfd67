package primary

// A move that nobody has ordered can wait for a moment at which it harms no request. See [drain.SpareAll].

import (
	"context"
	"time"

	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/replica/primary/drain"
)

// rerunWithin is the age up to which a gateway can give a long poll its whole time again, at the next primary.
// It is the gateway's usual deadline, less some seconds for the move.
const rerunWithin = 15 * time.Second

// SeeksGap reports whether a drain is waiting for one.
func (p *Primary) SeeksGap() bool { return p.drains.seekingGap.Load() > 0 }

// LongReads is [drain.Facts.LongReads].
func (p *Primary) LongReads() int { return p.drains.longReads() }

func (d *drainer) longReads() int { return d.streams.Downloads() + int(d.oldPolls.Load()) }

// followPoll takes a read that has been parked, and lasts as long as poll.
func (d *drainer) followPoll(poll context.Context) {
	ageing := time.AfterFunc(rerunWithin, func() {
		d.oldPolls.Add(1)
		context.AfterFunc(poll, func() { d.oldPolls.Add(-1) })
	})
	context.AfterFunc(poll, func() { ageing.Stop() })
}

// awaitGap is [drain.AwaitGap].
func (p *Primary) awaitGap(order DrainOrder, timeout time.Duration) (found bool) {
	d := p.drains
	d.seekingGap.Add(1)
	defer d.seekingGap.Add(-1)
	ctx, stop := notify.Either(order.Patience, order.Term)
	defer stop()
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	p.AwaitStart(ctx)
	for ctx.Err() == nil && p.Err() == nil && p.LateWrites().MayEnd() {
		// Once the writes that were running have ended in good time, all that are running are younger than that.
		began := p.now()
		brief, cancel := context.WithTimeout(ctx, drain.SlowWrite)
		p.AwaitRunningWrites(brief)
		cancel()
		isQuick := p.now()-began < drain.SlowWrite && ctx.Err() == nil
		if isQuick && d.longWrites() == 0 && d.longReads() == 0 && p.LateWrites() == (drain.Late{}) {
			return true
		}
		notify.Sleep(ctx, writePoll)
	}
	return false
}
