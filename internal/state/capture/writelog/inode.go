package writelog

import (
	"encoding/binary"
	"time"

	"golang.org/x/sys/unix"

	"github.com/driftwell/driftwell/internal/state/capture/bpf"
)

// The low cacheOptionBits of a cache's flags are its options. The marks for dirty pages and for writeback lie above.
const cacheOptionBits = 8

// inodeLayout has the offsets that an [Inode] needs. It is zero if the kernel lacks one, as a real-time one does.
type inodeLayout struct {
	taskFiles, filesTable, tableSlots, fileInode, inodeLock, cacheFlags int32

	inodeLocks, locksGuard, locksPosix, locksLeases int32
	lockList, lockType, lockStart, lockEnd          int32
}

func readInodeLayout(types *bpf.Types) inodeLayout {
	field := types.Offset
	l := inodeLayout{
		taskFiles:   field("task_struct", 8, "files"),
		filesTable:  field("files_struct", 8, "fdt"),
		tableSlots:  field("fdtable", 8, "fd"),
		fileInode:   field("file", 8, "f_inode"),
		inodeLock:   field("inode", 8, "i_rwsem.count"),
		cacheFlags:  field("address_space", 4, "i_pages.xa_flags"),
		inodeLocks:  field("inode", 8, "i_flctx"),
		locksGuard:  field("file_lock_context", 4, "flc_lock.rlock.raw_lock"),
		locksPosix:  field("file_lock_context", 16, "flc_posix"),
		locksLeases: field("file_lock_context", 16, "flc_lease"),
		lockList:    field("file_lock", 16, "c.flc_list"),
		lockType:    field("file_lock", 1, "c.flc_type"),
		lockStart:   field("file_lock", 8, "fl_start"),
		lockEnd:     field("file_lock", 8, "fl_end"),
	}
	if types.Err() != nil {
		return inodeLayout{}
	}
	return l
}

// An Inode is where the kernel keeps a file of a FUSE mount. To look there cannot block, and makes no request.
// Nothing holds the file there, so every method may report that it cannot tell. That of the zero value always does.
type Inode struct {
	programs          *Programs
	at, super, number uint64
}

// InodeOf returns the Inode of a descriptor, or the zero value.
func (p *Programs) InodeOf(fd int) Inode {
	l := p.layout
	table := p.peekAddress(p.peekAddress(thisTask, l.taskFiles), l.filesTable)
	file := p.peekAddress(p.peekAddress(table, l.tableSlots)+8*uint64(fd), 0)

	// The table may have moved meanwhile.
	var known unix.Statx_t
	err := unix.Statx(fd, "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, unix.STATX_INO, &known)
	if err != nil || known.Dev_major != 0 {
		return Inode{}
	}
	return p.inodeAt(p.peekAddress(file, l.fileInode), known.Dev_minor, known.Ino)
}

// InodeOf returns the Inode of a file that has been written, or the zero value.
func (l *Log) InodeOf(number uint64, file Unmapped) Inode {
	return l.programs.inodeAt(file.inodeAt, l.device, number)
}

func (p *Programs) inodeAt(at uint64, device uint32, number uint64) Inode {
	l := p.layout
	i := Inode{programs: p, at: at, super: p.peekAddress(at, l.inodeSuper), number: number}
	isThatFile := p.peekAddress(at, l.inodeNumber) == number && p.peek(i.super, l.superDevice) == device
	if !isThatFile || l.inodeLayout == (inodeLayout{}) {
		return Inode{}
	}
	return i
}

// RestOf returns a function that reports whether fsync would find nothing to wait for in a file on a FUSE mount:
// no call has it locked, and no page is dirty or on its way to the server. Unlike fsync it cannot block, and so needs
// no help from Go's scheduler. It errs towards no, and is valid for as long as the descriptor is open.
func (p *Programs) RestOf(fd int) (isAtRest func() bool) {
	l, inode := &p.layout, p.InodeOf(fd).at
	return func() bool { // In this order, to catch a call that dirties a page and ends.
		return inode != 0 && p.peekPast(inode+uint64(l.inodeLock), inode, l.inodeCache+l.cacheFlags)>>cacheOptionBits == 0
	}
}

// Attributes are a file's, as the kernel has them. Times are in nanoseconds since 1970.
type Attributes struct {
	Size, Mtime, Ctime int64
	// Locked says that some call has the file locked.
	Locked bool

	cacheRoot, locks uint64
}

// Attributes makes one system call. Unless the file's lock keeps them still, they may be of different moments.
func (i Inode) Attributes() (a Attributes, ok bool) {
	if i.programs == nil {
		return a, false
	}
	l := &i.programs.layout
	i.programs.look(i.at, l.inodeBytes, func(inode fields) {
		// A volume holds no time beyond these.
		const limit = (1<<63-1)/int64(time.Second) - 1
		timeAt := func(seconds, nanos int32) int64 {
			return max(-limit, min(int64(inode.long(seconds)), limit))*int64(time.Second) + int64(inode.word(nanos))
		}
		ok = inode.long(l.inodeNumber) == i.number && inode.long(l.inodeSuper) == i.super
		a = Attributes{
			Size: int64(inode.long(l.inodeSize)), Locked: inode.long(l.inodeLock) != 0,
			Mtime: timeAt(l.mtimeSeconds, l.mtimeNanos), Ctime: timeAt(l.ctimeSeconds, l.ctimeNanos),
			cacheRoot: inode.long(l.inodeCache + l.cacheRoot), locks: inode.long(l.inodeLocks),
		}
	})
	return a, ok
}

// fields is a copy of one of the kernel's structures.
type fields []byte

func (f fields) long(offset int32) uint64 { return binary.NativeEndian.Uint64(f[offset:]) }
func (f fields) word(offset int32) uint32 { return binary.NativeEndian.Uint32(f[offset:]) }

// maxReadBytes is what one branch of a cache's tree holds.
const maxReadBytes = slotsInBranch * pageBytes

// Read fills p with the start of a small file, given its attributes, and reports whether the kernel has all of those
// pages. Stores and writes may go on meanwhile.
func (i Inode) Read(p []byte, of Attributes) bool {
	l, pages := &i.programs.layout, [slotsInBranch]uint64{of.cacheRoot}
	if of.cacheRoot&tagMask == branchTag {
		pages[0] = 0
		i.programs.look(of.cacheRoot-branchTag, l.branchSlots+8*slotsInBranch, func(branch fields) {
			for n := int32(0); n < slotsInBranch && branch[l.branchShift] == 0; n++ {
				pages[n] = branch.long(l.branchSlots + 8*n)
			}
		})
	}
	whole := len(p) <= maxReadBytes
	for n := 0; whole && n*pageBytes < len(p); n++ {
		whole = i.readPage(p[n*pageBytes:min(len(p), (n+1)*pageBytes)], pages[n], uint64(n))
	}
	return whole
}

// readPage has no hold on the page, and so makes sure that it is the file's both before and after.
func (i Inode) readPage(p []byte, page, index uint64) bool {
	l := &i.programs.layout
	isInPlace := func() (is bool) {
		i.programs.look(page, pageStructBytes, func(f fields) {
			is = f.long(l.pageCache) == i.at+uint64(l.inodeCache) && f.long(l.pageIndex) == index &&
				f.long(l.pageFlags)&upToDateFlag != 0
		})
		return is
	}
	bytesAt := i.programs.pagesAt + page*pageScale
	return page&tagMask == 0 && isInPlace() &&
		i.programs.look(bytesAt, int32(len(p)), func(f fields) { copy(p, f) }) && isInPlace()
}
