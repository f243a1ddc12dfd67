package replica

import (
	"context"
	"crypto/rand"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/peer"
	"github.com/driftwell/driftwell/internal/replica/entry"
	"github.com/driftwell/driftwell/internal/state/volume"
)

const (
	// pinLifetime is how long a copy keeps a version for a verification that has not asked for it.
	pinLifetime = 15 * time.Second
	// pinWait is how long a verification waits for a copy to reach its version.
	pinWait = 30 * time.Second
)

// Verification is the result of reading every full copy at one version.
type Verification struct {
	Version id.Version `json:"version"`
	// Identical is set if every copy could be read and all are the same.
	Identical bool         `json:"identical"`
	Copies    []CopyDigest `json:"copies"`
}

// CopyDigest is one copy's part in a Verification.
type CopyDigest struct {
	Node id.Node `json:"node"`
	Site id.Site `json:"site"`
	// Digest is the SHA-256 of all its files and of the ledger, read from its disk.
	Digest string `json:"digest,omitempty"`
	Error  string `json:"error,omitempty"`
}

// pinRequest names one verification.
type pinRequest struct {
	Service id.Service
	Name    string
}

type digestReply struct {
	Version id.Version
	Digest  string
}

// Verify compares all of a service's full copies. An entry in the log tells them
// which version to keep for it, so writes go on meanwhile.
func (h *Host) Verify(ctx context.Context, name string) (Verification, error) {
	request := pinRequest{Name: rand.Text()}
	c, err := h.atPrimary(ctx, name, func(c *census, primary id.Node) error {
		request.Service = c.record.ID
		_, err := peer.CallJSON[struct{}](ctx, h.Peers, primary, methodPin, request)
		return err
	})
	if err != nil {
		return Verification{}, err
	}
	holders := slices.DeleteFunc(c.status().Members, func(m MemberStatus) bool { return m.Role != RolePrimary && m.Role != RoleBackup })
	nodes := make([]id.Node, len(holders))
	for i, m := range holders {
		nodes[i] = m.Node
	}
	v := Verification{Identical: true}
	replies := askAll[digestReply](ctx, h, nodes, methodDigest, request)
	for i, r := range replies {
		result := CopyDigest{Node: r.node, Site: holders[i].Site, Digest: r.value.Digest}
		if r.err != nil {
			result.Error = r.err.Error()
		}
		v.Copies, v.Version = append(v.Copies, result), max(v.Version, r.value.Version)
		v.Identical = v.Identical && r.err == nil && r.value == replies[0].value
	}
	return v, nil
}

func (h *Host) pinCopies(_ context.Context, request pinRequest) (struct{}, error) {
	t, err := h.tenure(request.Service)
	if err != nil {
		return struct{}{}, err
	}
	return struct{}{}, t.Propose(entry.Entry{Kind: entry.Verify, Payload: []byte(request.Name)}.Encode())
}

func (h *Host) digest(ctx context.Context, request pinRequest) (digestReply, error) {
	defer h.hold(request.Service)()
	s, err := h.store(request.Service)
	if err != nil {
		return digestReply{}, err
	}
	view, err := s.awaitPin(ctx, request.Name)
	if err != nil {
		return digestReply{}, err
	}
	defer view.Close()
	sum, err := view.Digest(ctx)
	if err != nil {
		return digestReply{}, err
	}
	return digestReply{view.Version(), hex.EncodeToString(sum[:])}, nil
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
