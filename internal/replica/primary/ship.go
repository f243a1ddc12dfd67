package primary

import (
	"context"
	"fmt"
	"time"

	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/replica/entry"
	"github.com/driftwell/driftwell/internal/replica/primary/pipeline"
	"github.com/driftwell/driftwell/internal/state/volume"
	"github.com/driftwell/driftwell/internal/version"
)

const (
	// A larger cut keeps all of the encoder's workers busy by itself. To begin it early would only take more memory.
	maxOverlappedBytes = 4 << 20
	// An entry waits for room in the log for up to roomPatience. After that the
	// Primary ends, which drops all that the app has written since the last commit.
	roomPatience = 10 * time.Second
	roomPoll     = 50 * time.Millisecond
)

// shipment is a cut on its way to the log. With a nil cut it only reports its moment.
type shipment struct {
	cut    *volume.Cut
	encode func(emit func(part []byte, last bool) error) error
	moment entry.Moment
	// version and release are those of the state that it leaves.
	version id.Version
	release id.Release
	// Encoding begins at the seal. Proposing waits until the moment is final, which concluded signals, and until the
	// previous shipment is done.
	concluded, previous, done chan struct{}
}

// shipping is the queue of shipments. It belongs to the goroutine that takes cuts.
type shipping struct {
	queue chan *shipment
	// last is closed when all that were queued are done.
	last chan struct{}
}

func newShipping() *shipping {
	s := &shipping{queue: make(chan *shipment, pipeline.MaxUnshipped), last: make(chan struct{})}
	close(s.last)
	return s
}

// beginShipment has a sealed cut encoded. The caller must then close concluded.
func (p *Primary) beginShipment(s *shipment) {
	if s.cut != nil {
		s.encode = p.cfg.Encoder.Begin(s.cut)
	}
	if p.cfg.ReleaseAfter != nil {
		s.version, s.release = p.cfg.Head.Version(), p.cfg.ReleaseAfter(s.cut)
	}
	s.concluded, s.previous, s.done = make(chan struct{}), p.shipping.last, make(chan struct{})
	p.shipping.last = s.done
	p.shipping.queue <- s
}

func (s *shipment) awaitTurn() {
	<-s.concluded
	<-s.previous
}

// shipLoop proposes cuts. After a failure it only releases them, because no later cut may follow a gap (I6).
func (p *Primary) shipLoop() {
	for s := range p.shipping.queue {
		if p.ctx.Err() == nil {
			if err := p.ship(s); err != nil {
				p.fail(fmt.Errorf("propose a cut: %w", err))
			}
		}
		s.awaitTurn()
		p.update(p.pipeline.Shipped)
		close(s.done)
		if p.progress.Broadcast(); s.cut != nil {
			s.cut.Release()
		}
	}
}

func (p *Primary) ship(s *shipment) error {
	if s.cut == nil {
		s.awaitTurn()
		return p.propose(p.conclude(entry.Entry{Kind: entry.Report}, s), new(int64))
	}
	p.bytesWritten.Add(uint64(s.cut.StateLen()) * volume.BlockSize)
	if s.cut.WrittenBytes() > maxOverlappedBytes {
		<-s.previous
	}
	var cutBytes int64
	return s.encode(func(part []byte, last bool) error {
		s.awaitTurn()
		e := entry.Entry{Kind: entry.Part, Payload: part}
		if last {
			e = p.conclude(e, s)
		}
		return p.propose(e, &cutBytes)
	})
}

// conclude makes an entry the last of its shipment. One without a stamp is dated by the members that apply it.
func (p *Primary) conclude(e entry.Entry, s *shipment) entry.Entry {
	if e.Moment = s.moment; s.release != 0 && p.cfg.Gate.Allows(version.LogStamps) {
		e.Stamp = entry.Stamp{UnixNano: time.Now().UnixNano(), Version: s.version, Release: s.release}
	}
	return e
}

// propose adds the size of the entry to cutBytes.
func (p *Primary) propose(e entry.Entry, cutBytes *int64) error {
	if err := context.Cause(p.ctx); err != nil {
		return err
	}
	data := e.Encode()
	if err := p.await(context.Background(), func() bool { return p.pipeline.Reserve(len(data)) }); err != nil {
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
		if !notify.Sleep(p.ctx, roomPoll) {
			return p.Err()
		}
	}
}
