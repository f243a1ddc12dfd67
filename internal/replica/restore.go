package replica

// These answer a restore from an archive, and a fork.

import (
	"context"
	"io"
	"time"

	"github.com/driftwell/driftwell/internal/archive"
	"github.com/driftwell/driftwell/internal/archive/archiver"
	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/operator"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/replica/founding"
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

// Replace has a service go on from a finished volume, as a new incarnation that this node founds. The old one's copies
// stay where they are until the new one has all its voters, and are then set aside. It calls replaced with the new
// record, and returns when the app is healthy and the group has full redundancy, or serves with sites down.
func (h *Host) Replace(
	ctx context.Context, old id.Service, with *founding.Staged,
	replaced func(catalog.Service), progress func(operator.Progress),
) error {
	var record catalog.Service
	m, err := h.found(old.Name, func() (_ *member.Member, err error) {
		// If the change to the catalog were cut short, its outcome would be unknown.
		if record, err = h.Catalog.Reincarnate(context.WithoutCancel(ctx), old, h.Self); err != nil {
			return nil, err
		}
		m := member.New(h.Node, record)
		return m, m.Adopt(with)
	})
	if err != nil {
		return err
	}
	defer m.Engage()()
	replaced(record)
	progress(operator.Progress{Phase: "starting the app", Node: h.Self})
	if err := m.AwaitHealthy(ctx); err != nil {
		return err
	}
	return h.awaitRedundant(ctx, m, true, progress)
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
