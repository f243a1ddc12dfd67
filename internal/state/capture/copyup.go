package capture

// An overlay copies a file of the image into its work directory, syncs it, and then renames it to a name that the upper
// directory lacks. It renames nothing else of those kinds from there to such a name. So that is the last moment at
// which a damaged copy can be kept out of the layer.

import (
	"io"
	"path"
	"strings"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/driftwell/driftwell/internal/state/capture/fusedev"
	"github.com/driftwell/driftwell/internal/state/layers"
	"github.com/driftwell/driftwell/internal/state/volume"
)

// admitCopy refuses a rename that would complete a copy which [Options.CheckCopy] rejects.
func (fs *fileSystem) admitCopy(in *fuse.RenameIn, from, to string) fuse.Status {
	fromDir, toDir := volume.Inode(in.NodeId), volume.Inode(in.Newdir)
	if fs.opts.CheckCopy == nil || !fs.isLayerNode(fromDir) {
		return fuse.OK
	}
	if _, isFromWork := layers.InWork(fs.nodes.path(fromDir)); !isFromWork {
		return fuse.OK
	}
	file, isToUpper := layers.Locate(path.Join(fs.nodes.path(toDir), to))
	if _, err := fs.view.Lookup(toDir, to); !isToUpper || !layers.IsAbsent(err) {
		return fuse.OK
	}
	attr, err := fs.view.Lookup(fromDir, from)
	var content *io.SectionReader
	switch {
	case err != nil:
		return fs.status(err)
	case attr.IsSymlink():
		target, err := fs.view.Readlink(attr.Inode)
		if err != nil {
			return fs.status(err)
		}
		content = io.NewSectionReader(strings.NewReader(target), 0, int64(len(target)))
	case !attr.IsRegular() || attr.Size == 0: // For O_TRUNC it copies no bytes.
		return fuse.OK
	case !fs.server.IsApart(in.Unique): // The file may be large.
		return fusedev.Again
	default:
		content = io.NewSectionReader(viewFile{fs.view, attr.Inode}, 0, attr.Size)
	}
	if err := fs.opts.CheckCopy(file, content); err != nil {
		fs.opts.Logger.Warn("the app may not change a file whose copy is wrong", "error", err)
		return fuse.EIO
	}
	return fuse.OK
}

type viewFile struct {
	view  *volume.View
	inode volume.Inode
}

func (f viewFile) ReadAt(p []byte, offset int64) (int, error) {
	n, err := f.view.ReadAt(f.inode, p, offset)
	if n < len(p) && err == nil {
		err = io.EOF
	}
	return n, err
}
