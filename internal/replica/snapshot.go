package replica

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"io"
	"time"

	"github.com/driftwell/driftwell/internal/control/operator"
	"github.com/driftwell/driftwell/internal/control/release"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/replica/ledger"
	"github.com/driftwell/driftwell/internal/replica/lifecycle"
	"github.com/driftwell/driftwell/internal/replica/member"
	"github.com/driftwell/driftwell/internal/replica/sandbox"
	"github.com/driftwell/driftwell/internal/replica/statecheck"
	"github.com/driftwell/driftwell/internal/replica/store"
	"github.com/driftwell/driftwell/internal/state/systemfile"
	"github.com/driftwell/driftwell/internal/state/tarball"
	"github.com/driftwell/driftwell/internal/state/volume"
	"github.com/driftwell/driftwell/internal/version"
)

// streamBufferBytes batches the small writes of a tar.
const streamBufferBytes = 256 << 10

// exportForm writes a view's state and layers.
type exportForm func(context.Context, *volume.View, io.Writer) error

func (h *Host) exportBy(form exportForm) func(context.Context, string, io.ReadWriteCloser) error {
	return func(ctx context.Context, subject string, stream io.ReadWriteCloser) error {
		return h.sendExport(ctx, subject, stream, form)
	}
}

func (h *Host) sendExport(ctx context.Context, subject string, stream io.Writer, form exportForm) error {
	service, err := id.ParseService(subject)
	if err != nil {
		return err
	}
	return h.whileRoom(ctx, service, func(ctx context.Context) error { return h.writeExport(ctx, service, stream, form) })
}

// whileRoom is [member.Member.WhileRoom], if the node has that member.
func (h *Host) whileRoom(ctx context.Context, service id.Service, send func(context.Context) error) error {
	if m := h.member(service); m != nil {
		return m.WhileRoom(ctx, send)
	}
	return send(ctx)
}

func (h *Host) writeExport(ctx context.Context, service id.Service, stream io.Writer, form exportForm) error {
	_, err := asLeader(h, service, func(l *member.Lead) (nothing, error) {
		if err := l.Confirm(ctx); err != nil {
			return nothing{}, err
		}
		view, quiet := l.Store.QuietView(ctx, l.Pause)
		defer view.Close()
		w := bufio.NewWriterSize(stream, streamBufferBytes)
		if !quiet {
			if err := tarball.MarkUnquiet(w); err != nil {
				return nothing{}, err
			}
		}
		if err := form(ctx, view, w); err != nil {
			return nothing{}, err
		}
		return nothing{}, w.Flush()
	})
	return err
}

func (h *Host) sendSnapshot(ctx context.Context, subject string, stream io.ReadWriteCloser) error {
	var request operator.SnapshotRequest
	if err := json.Unmarshal([]byte(subject), &request); err != nil {
		return err
	}
	send := func(ctx context.Context) error { return h.writeSnapshot(ctx, request, stream) }
	return h.whileRoom(ctx, request.Service, send)
}

func (h *Host) writeSnapshot(ctx context.Context, request operator.SnapshotRequest, stream io.Writer) error {
	m := h.member(request.Service)
	if m == nil {
		return lifecycle.ErrNoCopy
	}
	return m.WithStore(func(s *store.Store) error {
		if err := s.Await(ctx, func() bool { return s.Version() >= request.AtLeast }); err != nil {
			return err
		}
		view, quiet := s.QuietView(ctx, m.AskToPause)
		defer view.Close()
		w := bufio.NewWriterSize(stream, streamBufferBytes)
		marks, err := marksIn(request.Service.Name, view)
		if err != nil {
			return err
		}
		begun := operator.Manifest{Unquiet: !quiet, Sources: request.Sources, Marks: marks}
		if err := writeCode(ctx, m.Sandbox, view, begun, w); err != nil {
			return err
		}
		// The view's layer is private, so this hides the release history and its secrets from the snapshot alone.
		if err := errors.Join(systemfile.RemoveAll(view), ledger.RemoveMilestones(view)); err != nil {
			return err
		}
		if marks.LeftWrites && h.Peers.Gate().Allows(version.MarkedBackups) {
			if err := systemfile.LeftWrites.Store(view, true); err != nil {
				return err
			}
		}
		if err := tarball.Export(ctx, view, volume.RootInode, w); err != nil {
			return err
		}
		if err := tarball.Export(ctx, view, volume.SystemInode, w); err != nil {
			return err
		}
		return w.Flush()
	})
}

func marksIn(service string, view *volume.View) (operator.Marks, error) {
	history, err := release.Load(view)
	if err != nil {
		return operator.Marks{}, err
	}
	marks := operator.MarksOf(service, history)
	marks.Leftovers, err = statecheck.LoadLeftovers(view).InOrder(view)
	return marks, err
}

// writeCode completes a manifest, and writes that and the image of the release that goes with a view.
func writeCode(
	ctx context.Context, box *sandbox.Sandbox, view *volume.View, begun operator.Manifest, w io.Writer,
) (err error) {
	history, err := release.Load(view)
	if err != nil {
		return err
	}
	current := history.Current()
	box.CheckImage(ctx, current.ImageDigest) // otherwise only a restore would show that it is damaged
	if _, err := box.Image(ctx, current.ImageDigest); err != nil {
		return err
	}
	pack, err := box.Images.Open(current.ImageDigest)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, pack.Close()) }()
	info, err := pack.Stat()
	if err != nil {
		return err
	}
	stateBytes, _, _ := view.Usage()
	manifest, err := json.Marshal(operator.Manifest{
		Service: box.Service, Version: view.Version(), Release: current.Number, Time: time.Now(), Spec: current.Source,
		ImageDigest: current.ImageDigest, ImageBytes: info.Size(), StateBytes: stateBytes - view.ReservedBytes(),
		Secrets: current.Needed(), Withheld: current.Withheld, Sources: begun.Sources, Marks: begun.Marks,
		Callers: release.CallersBeside(current.Spec.Idempotency.Caller, history.Callers()), FormerHosts: current.FormerHosts,
		Unquiet: begun.Unquiet,
	})
	if err != nil {
		return err
	}
	if _, err := w.Write(manifest); err != nil {
		return err
	}
	_, err = io.Copy(w, pack)
	return err
}
