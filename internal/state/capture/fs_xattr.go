package capture

// Before a write, the kernel asks any mount that has extended attributes for security.capability. It remembers the
// answer only if the mount has promised to clear set-ID bits itself, and then until it next hears the file's
// attributes. So this mount promises that. See journal/file-metadata.md.

import (
	"maps"
	"slices"
	"strings"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/driftwell/driftwell/internal/state/volume"
)

func (fs *fileSystem) GetXAttr(_ <-chan struct{}, in *fuse.InHeader, name string, out []byte) (uint32, fuse.Status) {
	if !strings.HasPrefix(name, volume.XattrPrefix) {
		return 0, fuse.ENOTSUP
	}
	all, err := fs.view.Xattrs(volume.Inode(in.NodeId))
	if err != nil {
		return 0, fs.status(err)
	}
	if value, ok := all[name]; ok {
		return fitInto(out, value)
	}
	return 0, fuse.ENODATA
}

func (fs *fileSystem) ListXAttr(_ <-chan struct{}, in *fuse.InHeader, out []byte) (uint32, fuse.Status) {
	if !fs.admitsVisitor(in) { // Unlike the others, this call follows no check of permissions.
		return 0, fuse.EACCES
	}
	all, err := fs.view.Xattrs(volume.Inode(in.NodeId))
	if err != nil {
		return 0, fs.status(err)
	}
	return fitInto(out, strings.Join(append(slices.Sorted(maps.Keys(all)), ""), "\x00"))
}

func fitInto(out []byte, text string) (uint32, fuse.Status) {
	if len(text) > len(out) {
		return uint32(len(text)), fuse.ERANGE
	}
	return uint32(copy(out, text)), fuse.OK
}

func (fs *fileSystem) SetXAttr(_ <-chan struct{}, in *fuse.SetXAttrIn, name string, value []byte) fuse.Status {
	if fs.isOverlayOrigin(volume.Inode(in.NodeId), name) {
		value = nil
	}
	return fs.editXattrs(&in.InHeader, name, func(all map[string]string) error {
		switch _, exists := all[name]; {
		case exists && in.Flags&unix.XATTR_CREATE != 0:
			return syscall.EEXIST
		case !exists && in.Flags&unix.XATTR_REPLACE != 0:
			return syscall.ENODATA
		}
		all[name] = string(value)
		return nil
	})
}

func (fs *fileSystem) RemoveXAttr(_ <-chan struct{}, in *fuse.InHeader, name string) fuse.Status {
	return fs.editXattrs(in, name, func(all map[string]string) error {
		if _, exists := all[name]; !exists {
			return syscall.ENODATA
		}
		delete(all, name)
		return nil
	})
}

func (fs *fileSystem) editXattrs(in *fuse.InHeader, name string, edit func(map[string]string) error) fuse.Status {
	if !strings.HasPrefix(name, volume.XattrPrefix) {
		return fuse.ENOTSUP
	}
	inode := volume.Inode(in.NodeId)
	return fs.change(func(now int64) error {
		if n, _ := fs.nodes.get(inode); n.isFile {
			now = fs.dataTime(now)
		}
		fs.log.leave(inode, false)
		changed := false
		err := fs.view.EditXattrs(inode, now, func(all map[string]string) error {
			before := maps.Clone(all)
			err := edit(all)
			changed = !maps.Equal(before, all)
			return err
		})
		isOverlays := strings.HasPrefix(name, "user.overlay.") && fs.isLayerNode(inode)
		if err == nil && changed && !isOverlays {
			fs.noteTampering("changed the extended attributes of", inode)
		}
		return err
	})
}

// clearSetID turns the kernel's request to clear a file's set-ID bits into an ordinary change of its mode.
// Before a write or a fallocate, that is a request which sets nothing.
func (fs *fileSystem) clearSetID(in *fuse.SetAttrIn) {
	asked := in.Valid&fuse.FATTR_KILL_SUIDGID != 0 || in.Valid&^fuse.FATTR_FH == 0
	in.Valid &^= fuse.FATTR_KILL_SUIDGID
	if !asked {
		return
	}
	attr, _ := fs.view.GetAttr(volume.Inode(in.NodeId)) // The change itself reports a failure.
	bits := uint32(syscall.S_ISUID)
	if attr.Mode&syscall.S_IXGRP != 0 {
		bits |= syscall.S_ISGID
	}
	if attr.Mode&bits != 0 && !attr.IsDir() {
		in.Valid, in.Mode = in.Valid|fuse.FATTR_MODE, attr.Mode&^bits
	}
}
