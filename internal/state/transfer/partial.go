package transfer

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/driftwell/driftwell/internal/disk"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/state/blockset"
	"github.com/driftwell/driftwell/internal/state/volume"
	"github.com/driftwell/driftwell/internal/wire"
)

const (
	// MaxLagBytes bounds the steps that wait at either end of a feed. A copy that is further behind is of no use.
	MaxLagBytes = 64 << 20
	// maxHintBytes bounds the lists of hints that wait to be fetched, and maxAsks the requests that wait to be sent.
	maxHintBytes = 64 << 20
	maxAsks      = 1 << 16
)

// Partial is the receiver's end of a [Feed]: a volume that can be read, and taken through the source's steps,
// long before a full copy has arrived.
type Partial struct {
	Volume *volume.Partial
	// MaxHintedBytes, if it is set before Run, bounds the blocks that are fetched before any read needs them.
	MaxHintedBytes int64

	feed  *link
	steps *notify.Queue[[]byte]
	hints *notify.Queue[[]byte] // nil follows the last
	asks  *notify.Queue[request]
	ahead readAhead

	// skipsHints is set once MaxHintedBytes has been reached.
	skipsHints bool
	warm       chan struct{}
	wireBytes  atomic.Int64
}

// OpenPartial reads the manifest from a stream whose other end is given to [Feed.Send]. The stream is closed when
// ctx ends. Blocks are kept on the filesystem of path. The caller must call Run, and close the volume.
func OpenPartial(ctx context.Context, fsys disk.FS, path string, o volume.Options, feed Dial) (*Partial, error) {
	l, err := openLink(ctx, feed)
	if err != nil {
		return nil, err
	}
	p := &Partial{
		feed: l, warm: make(chan struct{}), steps: notify.NewQueue[[]byte](MaxLagBytes),
		hints: notify.NewQueue[[]byte](maxHintBytes), asks: notify.NewQueue[request](maxAsks),
	}
	want := func(e volume.Extent) { p.asks.Put(request{kind: askBlocks, extents: []volume.Extent{e}}, 1) }
	p.Volume, err = volume.NewPartial(fsys, path, o, p.read, want)
	if err != nil {
		l.close()
		return nil, err
	}
	return p, nil
}

func (p *Partial) read() ([]byte, error) {
	body, wireBytes, err := p.feed.answer()
	p.wireBytes.Add(int64(wireBytes))
	return body, err
}

// Run takes in the feed, and fetches the hinted blocks over streams from dial, until ctx ends or something fails.
// It then abandons the volume. pace may be nil, and
// should otherwise come from [Share].
func (p *Partial) Run(ctx context.Context, dial Dial, pace Pace) error {
	defer p.Volume.Abandon()
	group, ctx := errgroup.WithContext(ctx)
	context.AfterFunc(ctx, p.feed.close)
	group.Go(p.readFeed)
	group.Go(func() error { return p.sendAsks(ctx) })
	group.Go(func() error { return p.fetchHinted(ctx, dial, pace) })
	return group.Wait()
}

// Next waits for the data of the source's next step.
func (p *Partial) Next(ctx context.Context) ([]byte, error) { return p.steps.Take(ctx) }

// Warm returns a channel that is closed once the blocks that reads are likely to need have arrived.
func (p *Partial) Warm() <-chan struct{} { return p.warm }

// WireBytes returns how much has been received.
func (p *Partial) WireBytes() int64 { return p.wireBytes.Load() }

// readFeed waits for nothing but the stream and the disk, since any message may have a block that somebody waits for.
func (p *Partial) readFeed() error {
	const overheadBytes = 64 // so that a queue of empty items is bounded too
	var step []byte
	for {
		body, err := p.read()
		if err != nil {
			return err
		}
		switch r := wire.NewReader(body); r.Byte() {
		case feedBlocks:
			err = p.fill(r)
		case feedPiece:
			if step = append(step, body[1:]...); len(step) > maxStepBytes {
				err = wire.ErrMalformed
			}
		case feedStep:
			step = append(step, body[1:]...)
			p.steps.Put(step, len(step)+overheadBytes)
			step = nil
		case feedHints:
			p.hints.Put(append([]byte{}, body[1:]...), len(body)+overheadBytes)
		case feedHintsEnd:
			p.hints.Put(nil, overheadBytes)
		default:
			err = wire.ErrMalformed
		}
		if err != nil {
			return fmt.Errorf("the source's feed: %w", err)
		}
	}
}

func (p *Partial) fill(r *wire.Reader) error {
	q, err := decodeRequest(askBlocks, r.Bytes())
	if err != nil {
		return err
	}
	return q.each(r.Raw(r.Len()), p.Volume.Fill)
}

func (p *Partial) sendAsks(ctx context.Context) error {
	for {
		q, err := p.asks.Take(ctx)
		if err != nil {
			return err
		}
		requests := []request{q}
		if q.kind == askBlocks {
			requests = q.split(p.Volume.Absent(p.ahead.widen(q.extents[0])))
		}
		for _, q := range requests {
			if err := p.feed.ask(q.kind, q.encode()); err != nil {
				return err
			}
		}
	}
}

func (p *Partial) fetchHinted(ctx context.Context, dial Dial, pace Pace) error {
	ctx, abort := context.WithCancelCause(ctx)
	defer abort(nil)
	var counted int64
	r := receiver{
		put: p.Volume.Fill, dial: dial, pace: pace, links: make([]*link, defaultStreams),
		abort: abort, wireShare: 1,
		report: func(progress Progress) {
			p.wireBytes.Add(progress.WireBytes - counted)
			counted = progress.WireBytes
		},
	}
	queue := make(chan request)
	var lister sync.WaitGroup
	lister.Go(func() {
		defer close(queue)
		r.check(p.listHinted(ctx, queue))
	})
	err := r.fetchQueued(ctx, queue, len(r.links))
	lister.Wait()
	if err != nil {
		return err
	}
	if !p.skipsHints {
		p.asks.Put(request{kind: tellHintsFetched}, 1)
	}
	close(p.warm)
	return nil
}

// listHinted turns hints into requests for the blocks that have not come with the feed.
func (p *Partial) listHinted(ctx context.Context, queue chan<- request) error {
	for leftBytes := cmp.Or(p.MaxHintedBytes, math.MaxInt64); ; {
		encoded, err := p.hints.Take(ctx)
		if err != nil || encoded == nil {
			return err
		}
		hints, err := blockset.Decode(encoded)
		if err != nil {
			return err
		}
		var lacked []volume.Extent
		for _, e := range hints {
			_, others := p.Volume.Split(e)
			lacked = append(lacked, others...)
		}
		for _, q := range (request{kind: askBlocks, pinned: true, version: p.Volume.Base()}).split(lacked) {
			leftBytes -= int64(q.bytes())
			if leftBytes < 0 {
				p.skipsHints = true
				return nil
			}
			select {
			case queue <- q:
			case <-ctx.Done():
				return context.Cause(ctx)
			}
		}
	}
}
