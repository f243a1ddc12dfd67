package e2e_test

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/driftwell/driftwell/test/rig"
)

// stateBadSector is a file with one sector that cannot be read until it is written again, as on a real disk.
type stateBadSector struct {
	fs.Inode
	file   *os.File
	offset int64
	mended atomic.Bool
}

func (f *stateBadSector) covers(offset int64, length int) bool {
	return offset <= f.offset && f.offset < offset+int64(length)
}

func (f *stateBadSector) Open(context.Context, uint32) (fs.FileHandle, uint32, syscall.Errno) {
	return nil, fuse.FOPEN_DIRECT_IO, 0
}

func (f *stateBadSector) Getattr(_ context.Context, _ fs.FileHandle, out *fuse.AttrOut) syscall.Errno {
	var stat syscall.Stat_t
	err := syscall.Fstat(int(f.file.Fd()), &stat)
	out.FromStat(&stat)
	return fs.ToErrno(err)
}

func (f *stateBadSector) Read(_ context.Context, _ fs.FileHandle, p []byte, offset int64) (fuse.ReadResult, syscall.Errno) {
	if f.covers(offset, len(p)) && !f.mended.Load() {
		return nil, syscall.EIO
	}
	n, _ := f.file.ReadAt(p, offset)
	return fuse.ReadResultData(p[:n]), 0
}

func (f *stateBadSector) Write(_ context.Context, _ fs.FileHandle, p []byte, offset int64) (uint32, syscall.Errno) {
	if f.covers(offset, len(p)) {
		f.mended.Store(true)
	}
	n, err := f.file.WriteAt(p, offset)
	return uint32(n), fs.ToErrno(err)
}

func (f *stateBadSector) Fsync(context.Context, fs.FileHandle, uint32) syscall.Errno { return 0 }

// stateSpoilSector gives a stopped node's block file such a sector, where it holds some bytes.
func stateSpoilSector(t *testing.T, c *rig.Cluster, path string, holding []byte) {
	content, err := os.ReadFile(path)
	c.Must(err)
	at := bytes.Index(content, holding)
	if at < 0 {
		t.Fatalf("%s does not hold those bytes", path)
	}
	backing, mountPoint := filepath.Join(t.TempDir(), "blocks"), t.TempDir()
	c.Must(os.WriteFile(backing, content, 0o600))
	file, err := os.OpenFile(backing, os.O_RDWR, 0)
	c.Must(err)
	root := &fs.Inode{}
	server, err := fs.Mount(mountPoint, root, &fs.Options{
		MountOptions: fuse.MountOptions{DirectMountStrict: true},
		OnAdd: func(ctx context.Context) {
			root.AddChild("blocks", root.NewPersistentInode(ctx, &stateBadSector{file: file, offset: int64(at)}, fs.StableAttr{}), false)
		},
	})
	c.Must(err)
	t.Cleanup(func() {
		_ = syscall.Unmount(mountPoint, syscall.MNT_FORCE|syscall.MNT_DETACH)
		server.Wait()
		_ = file.Close()
	})
	c.Must(os.Remove(path))
	c.Must(os.Symlink(filepath.Join(mountPoint, "blocks"), path))
}
