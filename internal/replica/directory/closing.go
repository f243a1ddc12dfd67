package directory

// A deletion closes the directory, stops every instance, and only then stops the directory's own group. Until then the
// directory still answers, since an instance whose members have restarted cannot confirm anything without it.

import (
	"context"
	"errors"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/id"
)

var (
	errClosed     = errors.New("the service is being deleted")
	errReopened   = errors.New("its directory has gone back, and may have made more instances")
	errIncomplete = errors.New("its directory waits for the nodes to list their instances")
)

// closing is how far a deletion has come. It binds one incarnation, so a recovery or a restore opens the directory.
type closing struct {
	Incarnation id.Incarnation `json:"incarnation"`
	// Emptied says that every instance has stopped, with its last writes in any archive.
	Emptied bool `json:"emptied,omitempty"`
}

func (d *Directory) isClosed(h header) bool  { return h.Closing.Incarnation == d.parent.ID.Incarnation }
func (d *Directory) isEmptied(h header) bool { return d.isClosed(h) && h.Closing.Emptied }

// addsGroup reports whether a change could lead to a group that takes writes, and of which a deletion does not know.
func addsGroup(before, after catalog.Service) bool {
	return after.State != catalog.Deleted && (after.ID != before.ID || after.State != before.State)
}

// Close commits that no more instances are made, recovered or restored.
func (d *Directory) Close(ctx context.Context) error {
	return d.advanceClosing(ctx, d.isClosed, func(h *header) error {
		if d.isSealed(*h) {
			return errIncomplete
		}
		h.Closing = closing{Incarnation: d.parent.ID.Incarnation}
		return nil
	})
}

// MarkEmptied commits that all the instances of a closed directory have stopped. A repeated deletion leaves them be.
func (d *Directory) MarkEmptied(ctx context.Context) error {
	return d.advanceClosing(ctx, d.isEmptied, func(h *header) error {
		if !d.isClosed(*h) {
			return errReopened
		}
		h.Closing.Emptied = true
		return nil
	})
}

// advanceClosing has nothing to do in a group that has been retired, which changes no row either.
func (d *Directory) advanceClosing(ctx context.Context, reached func(header) bool, advance func(*header) error) error {
	if d.cfg.Store.Retired() {
		return nil
	}
	return d.amend(ctx, func(t table) error {
		h, err := t.header()
		if err != nil || reached(h) {
			return err
		}
		if err := advance(&h); err != nil {
			return err
		}
		return t.editHeader(func(stored *header) { *stored = h })
	})
}
