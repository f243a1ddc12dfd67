package writelog

import (
	"golang.org/x/sys/unix"

	"github.com/driftwell/driftwell/internal/state/capture/bpf"
)

// The low cacheOptionBits of a cache's flags are its options. The marks for dirty pages and for writeback lie above.
const cacheOptionBits = 8

// restLayout has the offsets that [Programs.RestOf] needs. It is zero if the kernel lacks one, as a real-time one does.
type restLayout struct {
	taskFiles, filesTable, tableSlots, fileInode, inodeLock, cacheFlags int32
}

func readRestLayout(types *bpf.Types) restLayout {
	field := types.Offset
	l := restLayout{
		taskFiles:  field("task_struct", 8, "files"),
		filesTable: field("files_struct", 8, "fdt"),
		tableSlots: field("fdtable", 8, "fd"),
		fileInode:  field("file", 8, "f_inode"),
		inodeLock:  field("inode", 8, "i_rwsem.count"),
		cacheFlags: field("address_space", 4, "i_pages.xa_flags"),
	}
	if types.Err() != nil {
		return restLayout{}
	}
	return l
}

// RestOf returns a function that reports whether fsync would find nothing to wait for in a file on a FUSE mount:
// no call has it locked, and no page is dirty or on its way to the server. Unlike fsync it cannot block, and so needs
// no help from Go's scheduler. It errs towards no, and is valid for as long as the descriptor is open.
func (p *Programs) RestOf(fd int) (isAtRest func() bool) {
	l, r := p.layout, p.layout.rest
	table := p.peekAddress(p.peekAddress(thisTask, r.taskFiles), r.filesTable)
	file := p.peekAddress(p.peekAddress(table, r.tableSlots)+8*uint64(fd), 0)
	inode := p.peekAddress(file, r.fileInode)

	// The table may have moved meanwhile.
	var known unix.Statx_t
	err := unix.Statx(fd, "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, unix.STATX_INO, &known)
	device := p.peek(p.peekAddress(inode, l.inodeSuper), l.superDevice)
	isThatFile := p.peekAddress(inode, l.inodeNumber) == known.Ino && known.Dev_major == 0 && device == known.Dev_minor
	if err != nil || r == (restLayout{}) || !isThatFile {
		return func() bool { return false }
	}
	return func() bool { // In this order, to catch a call that dirties a page and ends.
		return p.peekPast(inode+uint64(r.inodeLock), inode, l.inodeCache+r.cacheFlags)>>cacheOptionBits == 0
	}
}
