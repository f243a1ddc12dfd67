package tunnel

import (
	"context"
	"io"
	"sync"

	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/stream"
)

// Trunks keeps one trunk to each place that it has been asked for, and makes another when that has ended.
// It is safe for concurrent use.
type Trunks[Place comparable] struct {
	// Connect makes a transport. It runs on a goroutine of its own, since many may be waiting for it.
	Connect func(Place) (io.ReadWriteCloser, error)

	mu  sync.Mutex
	all map[Place]*pendingTrunk
}

type pendingTrunk struct {
	// done is closed once one of the others is set.
	done  chan struct{}
	trunk *stream.Trunk
	err   error
}

func (p *pendingTrunk) hasFailed() bool {
	return notify.Closed(p.done) && (p.err != nil || p.trunk.Ended())
}

// To returns the trunk to a place.
func (t *Trunks[Place]) To(ctx context.Context, place Place) (*stream.Trunk, error) {
	p := t.pending(place)
	if !notify.Await(ctx, p.done) {
		return nil, context.Cause(ctx)
	}
	return p.trunk, p.err
}

// Open is [OpenOn] for the trunk to a place.
func (t *Trunks[Place]) Open(ctx context.Context, place Place, request Request) (stream.Conn, error) {
	trunk, err := t.To(ctx, place)
	if err != nil {
		return nil, err
	}
	return OpenOn(ctx, trunk, request)
}

func (t *Trunks[Place]) pending(place Place) *pendingTrunk {
	t.mu.Lock()
	defer t.mu.Unlock()
	if p := t.all[place]; p != nil && !p.hasFailed() {
		return p
	}
	if t.all == nil {
		t.all = map[Place]*pendingTrunk{}
	}
	p := &pendingTrunk{done: make(chan struct{})}
	t.all[place] = p
	go func() {
		defer close(p.done)
		var transport io.ReadWriteCloser
		transport, p.err = t.Connect(place)
		if p.err == nil {
			p.trunk = stream.NewTrunk(transport)
		}
	}()
	return p
}
