package replica

// These answer a restore from an archive, and a fork.

import (
	"context"
	"io"
	"time"

	"github.com/driftwell/driftwell/internal/archive"
	"github.com/driftwell/driftwell/internal/archive/archiver"
	"github.com/driftwell/driftwell/internal/control/operator"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/replica/leader"
	"github.com/driftwell/driftwell/internal/replica/ledger"
	"github.com/driftwell/driftwell/internal/replica/member"
)

func (h *Host) handleRestores() {
	handle(h, operator.MethodFlush, h.flushArchive)
	h.streamAsLeader(operator.MethodVolume, sendVolume)
	h.streamAsLeader(operator.MethodKeys, sendKeys)
}

func (h *Host) flushArchive(ctx context.Context, r operator.FlushRequest) (operator.Flushed, error) {
	const flushTimeout = 15 * time.Second
	m := h.member(r.Service)
	if m == nil {
		return operator.Flushed{}, leader.ErrNotPrimary
	}
	if !r.NewBase {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeoutCause(ctx, flushTimeout, archiver.ErrPending)
		defer cancel()
	}
	return m.FlushArchive(ctx, r)
}

// streamAsLeader serves what send writes, once the copy has every write that was acknowledged before the call.
func (h *Host) streamAsLeader(method string, send func(context.Context, *member.Lead, io.Writer) error) {
	h.Peers.HandleStreamAbout(method, func(ctx context.Context, subject string, stream io.ReadWriteCloser) error {
		service, err := id.ParseService(subject)
		if err != nil {
			return err
		}
		_, err = asLeader(h, service, func(l *member.Lead) (nothing, error) {
			if _, err := l.CommittedVersion(ctx); err != nil {
				return nothing{}, err
			}
			return nothing{}, archive.Compress(stream, func(w io.Writer) error { return send(ctx, l, w) })
		})
		return err
	})
}

func sendVolume(ctx context.Context, l *member.Lead, w io.Writer) error {
	view, _ := l.Store.QuietView(ctx, l.Pause) // Its mark says whether it is quiet.
	defer view.Close()
	leap, err := view.Whole()
	if err != nil {
		return err
	}
	defer leap.Close()
	return archive.WriteLeap(w, leap)
}

func sendKeys(_ context.Context, l *member.Lead, w io.Writer) error {
	view := l.Store.Volume.View()
	defer view.Close()
	return ledger.WriteKeys(view, w)
}

// sitesUp counts those at which a member's service may be, and a node answers.
func (h *Host) sitesUp(m *member.Member) int {
	up := map[id.Site]bool{}
	for _, n := range h.Catalog.Nodes() {
		if answers := n.Name == h.Self || h.Peers.Alive(n.Name); answers && !n.Draining && m.Spec().AllowsSite(n.Site) {
			up[n.Site] = true
		}
	}
	return len(up)
}
