package replica

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/driftwell/driftwell/internal/control/operator"
	"github.com/driftwell/driftwell/internal/replica/entry"
	"github.com/driftwell/driftwell/internal/state/volume"
)

const (
	// pinLifetime is how long a copy keeps a version for a verification that has not asked for it.
	pinLifetime = 15 * time.Second
	// pinWait is how long a verification waits for a copy to reach its version.
	pinWait = 30 * time.Second
)

func (h *Host) pinCopies(_ context.Context, request operator.PinRequest) (struct{}, error) {
	t, err := h.tenure(request.Service)
	if err != nil {
		return struct{}{}, err
	}
	return struct{}{}, t.Propose(entry.Entry{Kind: entry.Verify, Payload: []byte(request.Name)}.Encode())
}

func (h *Host) digest(ctx context.Context, request operator.PinRequest) (operator.DigestReply, error) {
	defer h.hold(request.Service)()
	s, err := h.store(request.Service)
	if err != nil {
		return operator.DigestReply{}, err
	}
	view, err := s.awaitPin(ctx, request.Name)
	if err != nil {
		return operator.DigestReply{}, err
	}
	defer view.Close()
	sum, err := view.Digest(ctx)
	if isDamage(err) {
		return operator.DigestReply{Version: view.Version(), Damage: err.Error()}, nil
	} else if err != nil {
		return operator.DigestReply{}, err
	}
	return operator.DigestReply{Version: view.Version(), Digest: hex.EncodeToString(sum[:])}, nil
}

var errBehind = errors.New("the copy is too far behind")

func (s *store) awaitPin(ctx context.Context, name string) (view *volume.View, err error) {
	err = s.await(ctx, func() bool { view = s.pins.take(name); return view != nil })
	return view, err
}

// await returns when the copy has reached what it is wanted for, which it asks after each entry.
func (s *store) await(ctx context.Context, reached func() bool) error {
	ctx, cancel := context.WithTimeoutCause(ctx, pinWait, errBehind)
	defer cancel()
	for {
		committed := s.committed.Wait()
		if reached() {
			return nil
		}
		select {
		case <-committed:
		case <-s.closing:
			return errNoCopy
		case <-ctx.Done():
			return fmt.Errorf("wait for the version: %w", context.Cause(ctx))
		}
	}
}

// pins holds the versions that verifications are about to ask for.
type pins struct {
	mu    sync.Mutex
	views map[string]*volume.View
}

func (p *pins) add(name string, v *volume.Volume) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.views == nil {
		p.views = map[string]*volume.View{}
	}
	if p.views[name] != nil {
		return
	}
	p.views[name] = v.View()
	time.AfterFunc(pinLifetime, func() {
		if view := p.take(name); view != nil {
			view.Close()
		}
	})
}

func (p *pins) empty() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return len(p.views) == 0
}

// take gives the caller the view of that name, or nil.
func (p *pins) take(name string) *volume.View {
	p.mu.Lock()
	defer p.mu.Unlock()
	view := p.views[name]
	delete(p.views, name)
	return view
}
