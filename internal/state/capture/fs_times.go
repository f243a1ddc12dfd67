package capture

import (
	"sync"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/driftwell/driftwell/internal/state/volume"
)

// Statx is GetAttr with the time of birth. The kernel asks only for a caller that wants that.
func (fs *fileSystem) Statx(_ <-chan struct{}, in *fuse.StatxIn, out *fuse.StatxOut) fuse.Status {
	var a fuse.AttrOut
	if status := fs.GetAttr(nil, &fuse.GetAttrIn{InHeader: in.InHeader}, &a); !status.Ok() {
		return status
	}
	out.SetTimeout(a.Timeout())
	out.Statx = fuse.Statx{
		Mask: unix.STATX_BASIC_STATS, Ino: a.Ino, Mode: uint16(a.Mode), Nlink: a.Nlink, Uid: a.Uid, Gid: a.Gid,
		Size: a.Size, Blocks: a.Blocks, Blksize: a.Blksize, Atime: fuse.SxTime{Sec: a.Atime, Nsec: a.Atimensec},
		Mtime: fuse.SxTime{Sec: a.Mtime, Nsec: a.Mtimensec}, Ctime: fuse.SxTime{Sec: a.Ctime, Nsec: a.Ctimensec},
	}
	if attr, _ := fs.view.GetAttr(volume.Inode(in.NodeId)); attr.Btime != 0 { // A file that has just gone has none.
		out.Mask |= unix.STATX_BTIME
		out.Btime.Sec, out.Btime.Nsec = splitTime(attr.Btime)
	}
	return fuse.OK
}

// clockFile is a pipe whose only use is to be given times. It is negative if there is none.
var clockFile = sync.OnceValue(func() int {
	ends := []int{-1, -1}
	if unix.Pipe2(ends, unix.O_CLOEXEC) == nil {
		_ = unix.Close(ends[1])
	}
	return ends[0]
})

// kernelTime returns the time that the kernel would give a write now, or zero if it cannot be read. That clock
// is up to a tick behind the precise one, so a file made by the latter would seem newer than one written after it.
// No call reads it, and since Linux 6.13 it is not the coarse clock either.
func kernelTime() int64 {
	var stat unix.Stat_t
	// With neither a path nor times, the call gives the descriptor's file the present time.
	_, _, errno := unix.RawSyscall6(unix.SYS_UTIMENSAT, uintptr(clockFile()), 0, 0, 0, 0, 0)
	if errno != 0 || unix.Fstat(clockFile(), &stat) != nil {
		return 0
	}
	return stat.Mtim.Nano()
}
