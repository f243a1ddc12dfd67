package primary

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/driftwell/driftwell/internal/replica/entry"
	"github.com/driftwell/driftwell/internal/replica/ledger"
	"github.com/driftwell/driftwell/internal/state/capture"
	"github.com/driftwell/driftwell/internal/state/volume"
)

const (
	// cutInterval is the least time from one cut to the next. Each costs a flush,
	// an entry and a sync at every voter, so under load answers share one.
	cutInterval = 2 * time.Millisecond
	// The app stands still for a flush, so a backlog clears sooner with fewer cuts.
	backlogInterval = 20 * time.Millisecond
	maxEncoderWait  = 20 * time.Millisecond
	// backgroundDelay is how long writes that no answer waits for may stay uncut.
	backgroundDelay = 50 * time.Millisecond
	// An entry waits for room in the log for up to roomPatience. After that the
	// Primary ends, which drops all that the app has written since the last commit.
	roomPatience = 10 * time.Second
	roomPoll     = 50 * time.Millisecond
)

// sealedCut is a cut on its way to the log. A nil cut only reports its moment.
type sealedCut struct {
	cut    *volume.Cut
	moment entry.Moment
	// halt, if set, stands in place of a cut.
	halt *halt
}

// halt asks for one more cut, and then for none until resumed is closed.
type halt struct{ proposed, resumed chan struct{} }

func (p *Primary) cutLoop(sealed chan<- sealedCut) error {
	if err := p.serveProbation(); err != nil {
		return err
	}
	var last time.Time
	for {
		h, err := p.waitForWork()
		if err != nil {
			return err
		}
		time.Sleep(time.Until(last.Add(cutInterval)))
		p.waitOutBacklog()
		p.waitForEncoder(sealed)
		last = time.Now()
		if err := p.cut(sealed); err != nil {
			return err
		}
		if h != nil {
			sealed <- sealedCut{halt: h}
			select {
			case <-h.resumed:
			case <-p.ctx.Done():
				return context.Cause(p.ctx)
			}
		}
	}
}

// waitOutBacklog keeps the gate open for a while if writes are queueing for the app.
func (p *Primary) waitOutBacklog() {
	_, brisk := p.gate.backlog()
	for began := time.Now(); brisk && time.Since(began) < backlogInterval; _, brisk = p.gate.backlog() {
		time.Sleep(cutInterval)
	}
}

// waitForEncoder lets answers gather for one larger cut, which is cheaper than
// several, while the last is still queued. The gate is open, so it is brief.
func (p *Primary) waitForEncoder(sealed chan<- sealedCut) {
	if len(sealed) == 0 {
		return
	}
	for limit := time.After(maxEncoderWait); len(sealed) > 0; {
		select {
		case <-p.dequeued:
		case <-limit:
			return
		}
	}
}

// waitForWork returns when an answer waits for a cut, or a background write has waited long enough.
func (p *Primary) waitForWork() (*halt, error) {
	activity, busy := p.cfg.Mount.Activity(), p.gate.busy
	var due <-chan time.Time
	for {
		select {
		case h := <-p.halts:
			return h, nil
		case <-p.batches.wanted:
			return nil, nil
		case <-busy:
			busy = nil
			p.cfg.Mount.Trickle()
		case <-due:
			return nil, nil
		case <-activity:
			activity, due = nil, time.After(backgroundDelay)
		case <-p.ctx.Done():
			return nil, context.Cause(p.ctx)
		}
	}
}

func (p *Primary) cut(sealed chan<- sealedCut) error {
	open := p.gate.shut()
	defer open()
	// These writes have finished, so the cut is sure to hold their effects.
	var recorded []result
	if err := p.gate.settle(func() error {
		finished := p.batches.takeResults()
		recorded = append(recorded, finished...)
		return p.record(nil, finished)
	}); err != nil {
		return err
	}

	// A write hands in its result before it leaves the gate. Asking in the
	// opposite order means that none slips between the two lists.
	running, quiet := p.gate.list(p.batches.upcoming())
	b := p.batches.take()
	// One that is on both must not have its result replaced.
	running = slices.DeleteFunc(running, func(w *write) bool {
		return slices.ContainsFunc(recorded, func(r result) bool { return r.key == w.key })
	})
	if err := p.record(running, b.results); err != nil {
		return err
	}
	s, due, err := p.seal(quiet)
	if err != nil {
		return fmt.Errorf("cut: %w", err)
	}

	p.writes.Add(uint64(len(recorded) + len(b.results)))
	b.results, b.version, b.empty = nil, p.cfg.Head.Version(), s.cut == nil
	if s.cut != nil {
		b.writtenBytes = int64(s.cut.Len()) * volume.BlockSize
		p.bytesWritten.Add(uint64(s.cut.StateLen()) * volume.BlockSize)
		p.cuts.Add(1)
		if !quiet {
			p.unquietCuts.Add(1)
		}
	}
	p.batches.hold(b)
	if due {
		sealed <- s
	}
	if !p.batches.behind() {
		return nil
	}
	// The gate holds back new writes, and this those that are running or that no request asked for.
	defer p.cfg.Mount.Hold()()
	return p.batches.waitForQuorum(p.ctx)
}

// record puts into the ledger every write whose effects the next cut may hold (I3).
func (p *Primary) record(running []*write, finished []result) error {
	if len(running)+len(finished) == 0 && !p.ledger.Full() {
		return nil
	}
	if err := p.ledger.Tick(time.Since(p.started), p.cfg.Head.Version()+1); err != nil {
		return err
	}
	for _, w := range running {
		if err := p.ledger.Put(w.key, ledger.Record{State: ledger.Running, Fingerprint: w.fingerprint}); err != nil {
			return err
		}
	}
	for _, r := range finished {
		if err := p.ledger.Put(r.key, r.record); err != nil {
			return err
		}
	}
	return nil
}

// seal makes the next version of the volume. due says whether there is anything to propose.
func (p *Primary) seal(quiet bool) (s sealedCut, due bool, err error) {
	err = p.runner.withContainer(func(container capture.Freezer) error {
		return p.cfg.Mount.Cut(p.ctx, container, func() (err error) {
			if s.cut, err = p.cfg.Head.Seal(); err != nil {
				return err
			}
			// A write that died with an earlier primary would hide its version from readers until the next.
			if due = s.cut != nil || p.cfg.Mount.LocksDue() || p.cfg.Unquiet; due {
				p.cfg.Unquiet = false
				s.moment = entry.Moment{Quiet: quiet, Locks: p.cfg.Mount.Locks()}
			}
			return nil
		})
	})
	if err != nil && s.cut != nil {
		s.cut.Release()
	}
	return s, due, err
}

// shipLoop proposes cuts in order. After a failure it only releases them,
// because no later cut may follow a gap (I6).
func (p *Primary) shipLoop(sealed <-chan sealedCut) {
	for s := range sealed {
		select {
		case p.dequeued <- struct{}{}:
		default:
		}
		if s.halt != nil {
			close(s.halt.proposed)
		} else if p.ctx.Err() == nil {
			if err := p.ship(s); err != nil {
				p.fail(fmt.Errorf("propose a cut: %w", err))
			}
		}
		if s.cut != nil {
			s.cut.Release()
		}
	}
}

func (p *Primary) ship(s sealedCut) error {
	if s.cut == nil {
		return p.propose(entry.Entry{Kind: entry.Report, Moment: s.moment}, new(int64))
	}
	var cutBytes int64
	return p.cfg.Encoder.Encode(s.cut, func(part []byte, last bool) error {
		e := entry.Entry{Kind: entry.Part, Payload: part}
		if last {
			e.Moment = s.moment
		}
		return p.propose(e, &cutBytes)
	})
}

// propose adds the size of the entry to cutBytes.
func (p *Primary) propose(e entry.Entry, cutBytes *int64) error {
	if err := context.Cause(p.ctx); err != nil {
		return err
	}
	data := e.Encode()
	if err := p.batches.reserve(p.ctx, len(data)); err != nil {
		return err
	}
	*cutBytes += int64(len(data))
	if err := p.waitForRoom(len(data), *cutBytes); err != nil {
		return err
	}
	p.bytesShipped.Add(uint64(len(data)))
	return p.cfg.Group.Propose(data)
}

func (p *Primary) waitForRoom(entryBytes int, cutBytes int64) error {
	for began := time.Now(); ; {
		err := p.cfg.RoomForEntry(entryBytes, cutBytes)
		if err == nil || time.Since(began) >= roomPatience {
			return err
		}
		select {
		case <-time.After(roomPoll):
		case <-p.ctx.Done():
			return context.Cause(p.ctx)
		}
	}
}

// await returns nil once b is committed.
func (p *Primary) await(ctx context.Context, b *batch) error {
	var err error
	select {
	case <-b.committed:
		return nil
	case <-p.ctx.Done():
		err = context.Cause(p.ctx)
	case <-ctx.Done():
		err = context.Cause(ctx)
	}
	select {
	case <-b.committed:
		return nil
	default:
		return err
	}
}
