package replica

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/driftwell/driftwell/internal/control/operator"
	"github.com/driftwell/driftwell/internal/control/release"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/replica/ledger"
	"github.com/driftwell/driftwell/internal/state/archive"
	"github.com/driftwell/driftwell/internal/state/volume"
)

// quietWait is how long a snapshot or an export waits for running writes to finish.
const quietWait = 5 * time.Second

func (h *Host) sendSnapshot(ctx context.Context, subject string, stream io.ReadWriteCloser) error {
	var request operator.SnapshotRequest
	if err := json.Unmarshal([]byte(subject), &request); err != nil {
		return err
	}
	defer h.hold(request.Service)()
	s, err := h.store(request.Service)
	if err != nil {
		return err
	}
	if err := s.await(ctx, func() bool { return s.version() >= request.AtLeast }); err != nil {
		return err
	}
	view := s.quietView(ctx)
	defer view.Close()
	w := bufio.NewWriterSize(stream, streamBufferBytes)
	if err := s.member.writeCode(ctx, view, w); err != nil {
		return err
	}
	// The view's layer is private, so this hides the book and its secrets from the snapshot alone.
	if err := release.Remove(view); err != nil {
		return err
	}
	if err := archive.Export(ctx, view, w); err != nil {
		return err
	}
	if err := archive.ExportSystem(ctx, view, w); err != nil {
		return err
	}
	return w.Flush()
}

// quietView returns the committed version, if possible one that holds no part of
// an unfinished write. Any other is still a state that kill -9 could have left (I1).
func (s *store) quietView(ctx context.Context) (view *volume.View) {
	ctx, cancel := context.WithTimeout(ctx, quietWait)
	defer cancel()
	if s.await(ctx, func() bool {
		if view = s.volume.View(); uint64(view.Version()) == s.quiet.Load() {
			return true
		}
		view.Close()
		return false
	}) != nil {
		return s.volume.View()
	}
	return view
}

// writeCode writes the manifest and the image of the release that goes with a view.
func (m *member) writeCode(ctx context.Context, view *volume.View, w io.Writer) (err error) {
	book, err := release.Load(view)
	if err != nil {
		return err
	}
	current := book.Current()
	m.doubtImage(ctx, current.ImageDigest) // it may have rotted since it arrived, which only a restore would show
	if _, err := m.image(ctx, current.ImageDigest); err != nil {
		return err
	}
	pack, err := m.host.Images.Open(current.ImageDigest)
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
		Service: m.id, Version: view.Version(), Release: current.Number, Time: time.Now(), Spec: current.Source,
		ImageDigest: current.ImageDigest, ImageBytes: info.Size(), StateBytes: stateBytes, Secrets: current.SecretNames(),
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

// restoreLedger gives a new incarnation the request IDs of the snapshot that it
// begins from, so that a retry of a write in that snapshot does not run again.
func restoreLedger(ctx context.Context, head *volume.View, tar io.Reader, budgetBytes int64) error {
	// A ledger is a little over its budget when it is full.
	err := archive.ImportSystem(ctx, head, tar, 2*budgetBytes+streamBufferBytes)
	if err == nil {
		err = ledger.Rebase(head)
	}
	if err != nil {
		return fmt.Errorf("restore the request IDs, which must fit limits.ledger: %w", err)
	}
	return nil
}

func (h *Host) sendExport(ctx context.Context, subject string, stream io.ReadWriteCloser) error {
	service, err := id.ParseService(subject)
	if err != nil {
		return err
	}
	defer h.hold(service)()
	t, err := h.tenure(service)
	if err != nil {
		return err
	}
	view, err := t.view(ctx)
	if err != nil {
		return err
	}
	defer view.Close()
	w := bufio.NewWriterSize(stream, streamBufferBytes)
	if err := archive.Export(ctx, view, w); err != nil {
		return err
	}
	return w.Flush()
}
