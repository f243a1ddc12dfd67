package writelog

import (
	"slices"

	"github.com/cilium/ebpf/asm"
	"golang.org/x/sys/unix"

	"github.com/driftwell/driftwell/internal/state/capture/locks"
)

// The kernel keeps a file's fcntl locks in a list. It changes that under a spin lock, and passes a tracepoint after the
// change and before it lets go. A program counts those passes. So a walk of the list that ends with the spin lock free,
// and then finds the count as it was before, has overlapped no change.

const (
	// Files share this many counters, by the address of their inodes. A stranger's only makes a walk fail.
	lockCounters, inodeShift = 1 << 12, 6
	firstLockCounter         = maxDevices + faultCounters
	maxListedLocks           = 32
)

func (a assembler) lockProgram() code {
	return slices.Concat(code{
		asm.LoadMem(asm.R0, asm.R1, 0, asm.DWord), asm.RSh.Imm(asm.R0, inodeShift),
		asm.And.Imm(asm.R0, lockCounters-1), asm.Add.Imm(asm.R0, firstLockCounter),
	}, a.findCounter(), increment(), label("end"), code{asm.Return()})
}

// AppendLocks adds the fcntl locks that a file had at one moment of the call. It reports false if it cannot tell, as
// when they are many or changing, or if the file has a lease. The log must be open, since that keeps the count.
func (l *Log) AppendLocks(held []locks.Lock, file Inode) (_ []locks.Lock, ok bool) {
	p, at := l.programs, &l.programs.layout
	changes := &p.counters[firstLockCounter+file.at>>inodeShift%lockCounters]
	before := changes.Load()
	attributes, ok := file.Attributes()
	if !ok || attributes.locks == 0 {
		return held, ok
	}
	head, leases := attributes.locks+uint64(at.locksPosix), attributes.locks+uint64(at.locksLeases)
	var next uint64
	p.look(attributes.locks, max(at.locksPosix, at.locksLeases)+8, func(lists fields) {
		if lists.long(at.locksLeases) == leases {
			next = lists.long(at.locksPosix)
		}
	})
	for n := 0; next != head && ok; n++ {
		ok = n < maxListedLocks && p.look(next-uint64(at.lockList), at.lockBytes(), func(lock fields) {
			next, held = lock.long(at.lockList), append(held, locks.Lock{
				Inode: file.number, Start: lock.long(at.lockStart), End: lock.long(at.lockEnd),
				Write: lock[at.lockType] == unix.F_WRLCK,
			})
		})
	}
	return held, ok && p.peek(attributes.locks, at.locksGuard) == 0 && changes.Load() == before
}

func (l *inodeLayout) lockBytes() int32 {
	return max(l.lockList, l.lockType, l.lockStart, l.lockEnd) + 8
}
