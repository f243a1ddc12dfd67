package capture

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/driftwell/driftwell/internal/state/volume"
)

// maxDisputedBytes bounds what is kept for one file.
const maxDisputedBytes = 1 << 20

// A dispute keeps what the log had said of a file, where the kernel has written back something else. That is
// usually no fault, since a writeback can be older than the last call. But if the app leaves the file alone until
// the next cut, then the passes must end where the log was.
type dispute struct {
	pieces    []disputedPiece
	keptBytes int
	mtime     int64
}

type disputedPiece struct {
	offset int64
	length int
	logged []byte // shorter than length at the end of the file
}

// noteBytes ignores a range that an earlier writeback has touched, as the view no longer has the log's bytes there.
func (d *dispute) noteBytes(offset int64, logged []byte, length int) {
	touched := slices.ContainsFunc(d.pieces, func(p disputedPiece) bool {
		return p.offset < offset+int64(length) && offset < p.offset+int64(p.length)
	})
	if touched || d.keptBytes > maxDisputedBytes {
		d.keptBytes = maxDisputedBytes + 1 // The rest of this range is not remembered, so no later one can be trusted.
		return
	}
	d.pieces, d.keptBytes = append(d.pieces, disputedPiece{offset, length, logged}), d.keptBytes+length
}

// lost says where the log was wrong, once the view has all of the file. It is empty if the log was right, or there
// is no dispute.
func (d *dispute) lost(view *volume.View, inode volume.Inode) (where string) {
	if d == nil {
		return ""
	}
	for _, p := range d.pieces {
		flushed := make([]byte, p.length)
		if n, err := view.ReadAt(inode, flushed, p.offset); err == nil && !bytes.Equal(flushed[:n], p.logged) {
			return fmt.Sprintf("the %d bytes from %d", p.length, p.offset)
		}
	}
	// A later time can be that of a call which has yet to write, or has failed to.
	if attr, err := view.GetAttr(inode); err == nil && attr.Mtime < d.mtime {
		return "the mtime"
	}
	return ""
}
