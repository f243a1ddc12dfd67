package volume

import (
	"errors"
	"strings"
	"syscall"
)

const (
	// BlockSize is the unit in which files are stored, checksummed and cut.
	BlockSize = 4096
	// MaxNameBytes is the longest name of a directory entry.
	MaxNameBytes = 255
	// MaxFileBytes is the greatest size of a file, holes included.
	MaxFileBytes = 1 << 44

	maxTargetBytes = 4095
	maxFileBlocks  = MaxFileBytes / BlockSize
	// batchBlocks is how many blocks one step of a long read or write handles.
	batchBlocks = 32
)

// Inode names a file on every copy of a volume. A committed number is never
// reused. Odd numbers lie under [RootInode] and even ones under [SystemInode].
type Inode uint64

const (
	// RootInode is the directory that the app sees.
	RootInode Inode = 1
	// SystemInode is a second root, for Driftwell's own replicated files.
	SystemInode Inode = 2

	// Views that are never sealed number their files from here, so that a view
	// that advances cannot meet a replicated file under a number that it used.
	firstPrivateSerial = 1 << 48
	maxInode           = 1<<50 - 1
)

// tree returns the index of the tree that holds the inode, in a [2]T.
func (i Inode) tree() int { return int(i & 1) }

// UnderRoot reports whether the inode is one that the app may see.
func (i Inode) UnderRoot() bool { return i.tree() == RootInode.tree() }

// Sum is a checksum of a whole state: every inode, entry and block.
type Sum uint64

// Failures of the volume itself. What POSIX has a name for is instead a bare
// [syscall.Errno].
var (
	// ErrDamaged reports that the disk does not hold what was written to it.
	ErrDamaged = errors.New("the volume is damaged")
	// ErrClosed reports use of something that was closed, released or rolled back.
	ErrClosed = errors.New("closed or rolled back")
	// ErrDiverged reports a state whose Sum is not the one that its maker had.
	ErrDiverged = errors.New("the state differs from its source")
	// ErrBusy reports that a head or a builder is already open.
	ErrBusy = errors.New("the volume already has a writer")
	// ErrVersion reports a version that the volume does not have.
	ErrVersion = errors.New("no such version")
	// ErrNoSpace reports that a copy cannot fit on the disk.
	ErrNoSpace = errors.New("the disk is too small for the state")
)

// Attr describes a file. Times are Unix nanoseconds.
type Attr struct {
	Inode  Inode
	Mode   uint32 // type and permissions, as in stat(2)
	UID    uint32
	GID    uint32
	Nlink  uint32
	Size   int64
	Blocks int64 // stored blocks of BlockSize; holes do not count
	Atime  int64 // changes only when it is set: reading is not a write
	Mtime  int64
	Ctime  int64
	Btime  int64 // of its birth, or zero if that is not known
	Parent Inode // of a directory; a root is its own
	// Reserved counts the holes that were written with zeros or allocated, and so count against the quota.
	Reserved int64
}

// IsDir reports whether the file is a directory.
func (a Attr) IsDir() bool { return a.Mode&syscall.S_IFMT == syscall.S_IFDIR }

// IsRegular reports whether the file is an ordinary one.
func (a Attr) IsRegular() bool { return a.Mode&syscall.S_IFMT == syscall.S_IFREG }

// IsSymlink reports whether the file is a symbolic link.
func (a Attr) IsSymlink() bool { return a.Mode&syscall.S_IFMT == syscall.S_IFLNK }

// WhiteoutMode is the type of a whiteout: the character device 0:0, by which an overlay's upper directory hides
// a file of the image. Releases before 0.5.0 refuse a state that has one, so callers make none until the cluster's
// version allows layers.
const WhiteoutMode = syscall.S_IFCHR

// IsWhiteout reports whether the file is a whiteout.
func (a Attr) IsWhiteout() bool { return a.Mode&syscall.S_IFMT == WhiteoutMode }

// Entry is one name in a directory.
type Entry struct {
	Name  string
	Inode Inode
	Mode  uint32
}

// Range is a run of a file's blocks.
type Range struct{ First, Count int64 }

const permissionBits = 0o7777

// validMode reports whether a file may have the mode. Devices are left out, because they name things
// that differ between machines. A character device here is always a whiteout, which names nothing.
func validMode(mode uint32) bool {
	switch mode &^ permissionBits {
	case syscall.S_IFREG, syscall.S_IFDIR, syscall.S_IFLNK, syscall.S_IFIFO, syscall.S_IFSOCK, WhiteoutMode:
		return true
	}
	return false
}

func checkName(name string) error {
	switch {
	case len(name) > MaxNameBytes:
		return syscall.ENAMETOOLONG
	case name == "" || name == "." || name == ".." || strings.ContainsAny(name, "/\x00"):
		return syscall.EINVAL
	}
	return nil
}

// blocksFor returns how many blocks it takes to hold size bytes.
func blocksFor(size int64) int64 { return (size + BlockSize - 1) / BlockSize }

// IsPrivate reports whether a file was made in a view of a committed version, and so will never be in any version.
func (i Inode) IsPrivate() bool { return i/2 > firstPrivateSerial }
