package tarball

// A container's layer leaves a volume as an image's layer does in the OCI format. There a whiteout is an empty file
// named .wh.NAME, and a directory that hides all of the image's has the file .wh..wh..opq.

import (
	"archive/tar"
	"context"
	"errors"
	"io"
	"maps"
	"path"
	"strings"
	"syscall"

	"github.com/driftwell/driftwell/internal/state/volume"
)

const (
	whiteoutPrefix = ".wh."
	opaqueName     = whiteoutPrefix + whiteoutPrefix + ".opq"
	// literalRecord marks a file that merely has such a name, which the format cannot say.
	literalRecord = "DRIFTWELL.literal"

	// The kernel keeps attributes of its own in a layer, and escapes any of the app's that begin in the same way.
	overlayXattrs, escapedXattrs = "user.overlay.", "user.overlay.overlay."
	opaqueXattr, opaqueValue     = overlayXattrs + "opaque", "y"

	// minLayerHoleBytes is [minHoleBytes] for a layer, where other readers should meet that extension only if they must.
	minLayerHoleBytes = 1 << 30
)

// ExportLayer writes an overlay's upper directory as an image's layer.
func ExportLayer(ctx context.Context, view *volume.View, upper volume.Inode, w io.Writer) error {
	p, t := newPacker(w), &volumeTree{view: view, root: upper}
	p.minHoleBytes = minLayerHoleBytes
	err := walk(t, func(e entry) error { return p.addToLayer(ctx, e, volumeFile{view, t.current}) })
	if err == nil {
		err = p.out.Close()
	}
	return err
}

func (p *packer) addToLayer(ctx context.Context, e entry, data contents) error {
	if e.whiteout {
		return p.addMarker(e, place{e.dir, whiteoutPrefix + e.name}.String())
	}
	isOpaque := e.xattrs[opaqueXattr] == opaqueValue && e.is(syscall.S_IFDIR)
	maps.DeleteFunc(e.xattrs, func(name, _ string) bool {
		return strings.HasPrefix(name, overlayXattrs) && !strings.HasPrefix(name, escapedXattrs)
	})
	e.literal = strings.HasPrefix(e.name, whiteoutPrefix)
	if err := p.add(ctx, e, data); err != nil || !isOpaque {
		return err
	}
	return p.addMarker(e, place{e.asDirectory(p.dirs - 1), opaqueName}.String())
}

func (p *packer) addMarker(of entry, name string) error {
	h := of.header()
	h.Typeflag, h.Name, h.Mode, h.PAXRecords = tar.TypeReg, name, 0, nil
	return p.out.WriteHeader(h)
}

// translateMarker returns the header of the whiteout for which one of a layer's entries stands, or else the same one.
// It reports if the entry only says that its directory is opaque.
func translateMarker(h *tar.Header) (_ *tar.Header, isOpaque bool, err error) {
	dir, name := path.Split(h.Name)
	hidden, isMarker := strings.CutPrefix(name, whiteoutPrefix)
	_, isRun := h.PAXRecords[offsetRecord]
	switch {
	case !isMarker || isRun || h.PAXRecords[literalRecord] != "":
		return h, false, nil
	case name == opaqueName:
		return h, true, nil
	case h.Size > 0 || hidden == "" || hidden == "." || hidden == "..":
		return nil, false, errors.New("it is named like a whiteout, but is none")
	}
	whiteout := *h
	whiteout.Typeflag, whiteout.Name, whiteout.Mode = tar.TypeChar, dir+hidden, 0
	return &whiteout, false, nil
}

// addFromLayer is [unpacker.add] for a stream that is an image's layer.
func (u *unpacker) addFromLayer(ctx context.Context, h *tar.Header, data io.Reader) error {
	h, isOpaque, err := translateMarker(h)
	if err != nil {
		return err
	}
	if !isOpaque {
		return u.add(ctx, h, data)
	}
	at, err := u.locate(h.Name, true)
	if err != nil {
		return err
	}
	return u.tree.setXattrs(at.dir.place, map[string]string{opaqueXattr: opaqueValue})
}
