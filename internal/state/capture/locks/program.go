package locks

import (
	"fmt"
	"slices"
	"unsafe"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/asm"
	"golang.org/x/sys/unix"

	"github.com/driftwell/driftwell/internal/state/capture/bpf"
)

// tracepoint is passed the inode, the lock and the result of each request for an fcntl lock, before the call returns.
const tracepoint = "posix_lock_inode"

// record is what the program writes of a write lock that was granted.
type record struct {
	inode, start, end uint64
	device, flags     uint32
	// pid is the process's number in this one's namespace, or zero if it has none there.
	pid, _ uint32
}

// account is what the program and this process share about one device.
type account struct {
	isWatched uint32
	// room is how many more of its records may wait in the ring. It keeps one app from filling that for all.
	room int32
	// lost counts its locks that have no record.
	lost uint64
	// lacksHolder is set for good once a lock on one of its directories has found no room in the map of those.
	lacksHolder, _ uint32
}

// layout has the offsets in this kernel's structures that the program reads at.
type layout struct {
	inodeNumber, inodeSuper, superDevice         int32
	lockType, lockFlags, lockStart, lockEnd      int32
	lockFile                                     int32
	taskLeader, taskPid, pidLevel, pidNumbers    int32
	numberValue, numberNamespace, namespaceInode int32
}

func readLayout() (layout, error) {
	types, err := bpf.ReadTypes()
	if err != nil {
		return layout{}, err
	}
	l := layout{
		inodeNumber:     types.Offset("inode", 8, "i_ino"),
		inodeSuper:      types.Offset("inode", 8, "i_sb"),
		superDevice:     types.Offset("super_block", 4, "s_dev"),
		lockType:        types.Offset("file_lock", 1, "c.flc_type", "fl_type"), // renamed in Linux 6.9
		lockFlags:       types.Offset("file_lock", 4, "c.flc_flags", "fl_flags"),
		lockStart:       types.Offset("file_lock", 8, "fl_start"),
		lockEnd:         types.Offset("file_lock", 8, "fl_end"),
		lockFile:        types.Offset("file_lock", 8, "c.flc_file", "fl_file"),
		taskLeader:      types.Offset("task_struct", 8, "group_leader"),
		taskPid:         types.Offset("task_struct", 8, "thread_pid"),
		pidLevel:        types.Offset("pid", 4, "level"),
		pidNumbers:      types.Offset("pid", 0, "numbers"),
		numberValue:     types.Offset("upid", 4, "nr"),
		numberNamespace: types.Offset("upid", 8, "ns"),
		namespaceInode:  types.Offset("pid_namespace", 4, "ns.inum"),
	}
	return l, types.Err()
}

// The program keeps the record on its stack, and below it a word into which it reads.
const (
	recordSlot  = -int16(unsafe.Sizeof(record{}))
	scratchSlot = recordSlot - 8

	inodeSlot  = recordSlot + int16(unsafe.Offsetof(record{}.inode))
	startSlot  = recordSlot + int16(unsafe.Offsetof(record{}.start))
	endSlot    = recordSlot + int16(unsafe.Offsetof(record{}.end))
	deviceSlot = recordSlot + int16(unsafe.Offsetof(record{}.device))
	flagsSlot  = recordSlot + int16(unsafe.Offsetof(record{}.flags))
	pidSlot    = recordSlot + int16(unsafe.Offsetof(record{}.pid))
)

// These registers keep their values across calls of helpers. The last two take over once the lock has been read.
const (
	inodeAt, lockAt, accountAt = asm.R6, asm.R7, asm.R8
	numberAt, levelsLeft       = asm.R6, asm.R7
)

// These are the offsets of the tracepoint's arguments.
const inodeArgument, lockArgument, resultArgument = 0, 8, 16

type code = asm.Instructions

var copyField = bpf.CopyField

// loadField leaves a field of the kernel's in R0.
func loadField(size asm.Size, base asm.Register, offset int32) code {
	return bpf.LoadField(scratchSlot, size, base, offset)
}

func labelled(label string, c code) code {
	c[0] = c[0].WithSymbol(label)
	return c
}

// program records the write locks that are granted on watched devices.
func (l layout) program(accounts, ring *ebpf.Map, pidNamespace uint32) code {
	return slices.Concat(l.findAccount(accounts), l.readLock(), l.readPid(pidNamespace), send(ring))
}

func (l layout) findAccount(accounts *ebpf.Map) code {
	return slices.Concat(
		code{
			asm.LoadMem(inodeAt, asm.R1, inodeArgument, asm.DWord), asm.LoadMem(lockAt, asm.R1, lockArgument, asm.DWord),
			asm.LoadMem(asm.R0, asm.R1, resultArgument, asm.DWord), asm.JNE.Imm32(asm.R0, 0, "end"),
		},
		loadField(asm.Byte, lockAt, l.lockType), code{asm.JNE.Imm(asm.R0, unix.F_WRLCK, "end")},
		loadField(asm.DWord, inodeAt, l.inodeSuper), copyField(deviceSlot, asm.Word, asm.R0, l.superDevice),
		code{
			// The kernel's number for a device whose major is zero is its minor.
			asm.LoadMapPtr(asm.R1, accounts.FD()), asm.Mov.Reg(asm.R2, asm.RFP), asm.Add.Imm(asm.R2, int32(deviceSlot)),
			asm.FnMapLookupElem.Call(), asm.JEq.Imm(asm.R0, 0, "end"), asm.Mov.Reg(accountAt, asm.R0),
			asm.LoadMem(asm.R0, accountAt, int16(unsafe.Offsetof(account{}.isWatched)), asm.Word),
			asm.JEq.Imm(asm.R0, 0, "end"),
			asm.LoadMem(asm.R0, accountAt, int16(unsafe.Offsetof(account{}.room)), asm.Word),
			asm.JSLE.Imm32(asm.R0, 0, "lost"),
		},
	)
}

func (l layout) readLock() code {
	return slices.Concat(
		copyField(inodeSlot, asm.DWord, inodeAt, l.inodeNumber), copyField(flagsSlot, asm.Word, lockAt, l.lockFlags),
		copyField(startSlot, asm.DWord, lockAt, l.lockStart), copyField(endSlot, asm.DWord, lockAt, l.lockEnd),
	)
}

// readPid goes through the process's numbers, one for each namespace that it is in, from the outermost.
// The kernel's own helper knows only that of the innermost.
func (l layout) readPid(namespace uint32) code {
	const maxLevel, numberBytes = 32, 16
	return slices.Concat(
		code{asm.Mov.Imm(asm.R0, 0), asm.StoreMem(asm.RFP, pidSlot, asm.R0, asm.DWord), asm.FnGetCurrentTask.Call()},
		loadField(asm.DWord, asm.R0, l.taskLeader), loadField(asm.DWord, asm.R0, l.taskPid),
		code{asm.Mov.Reg(numberAt, asm.R0)},
		loadField(asm.Word, numberAt, l.pidLevel),
		code{asm.JGT.Imm(asm.R0, maxLevel, "send"), asm.Mov.Reg(levelsLeft, asm.R0), asm.Add.Imm(numberAt, l.pidNumbers)},
		labelled("level", loadField(asm.DWord, numberAt, l.numberNamespace)), loadField(asm.Word, asm.R0, l.namespaceInode),
		code{
			asm.JEq.Imm32(asm.R0, int32(namespace), "found"),
			asm.JLT.Imm(levelsLeft, 1, "send"), // From a test for zero, Linux 6.1 could not tell that the loop ends.
			asm.Sub.Imm(levelsLeft, 1), asm.Add.Imm(numberAt, numberBytes), asm.Ja.Label("level"),
		},
		labelled("found", copyField(pidSlot, asm.Word, numberAt, l.numberValue)),
	)
}

func send(ring *ebpf.Map) code {
	add := func(field uintptr, size asm.Size, n int32) code {
		return code{
			asm.Mov.Reg(asm.R1, accountAt), asm.Add.Imm(asm.R1, int32(field)),
			asm.Mov.Imm(asm.R2, n), asm.StoreXAdd(asm.R1, asm.R2, size),
		}
	}
	return slices.Concat(
		labelled("send", code{
			asm.LoadMapPtr(asm.R1, ring.FD()), asm.Mov.Reg(asm.R2, asm.RFP), asm.Add.Imm(asm.R2, int32(recordSlot)),
			asm.Mov.Imm(asm.R3, -int32(recordSlot)), asm.Mov.Imm(asm.R4, unix.BPF_RB_NO_WAKEUP),
			asm.FnRingbufOutput.Call(), asm.JNE.Imm(asm.R0, 0, "lost"),
		}),
		add(unsafe.Offsetof(account{}.room), asm.Word, -1), code{asm.Ja.Label("end")},
		labelled("lost", add(unsafe.Offsetof(account{}.lost), asm.DWord, 1)),
		labelled("end", code{asm.Mov.Imm(asm.R0, 0), asm.Return()}),
	)
}

// ownPidNamespace returns the number by which the kernel knows this process's namespace.
func ownPidNamespace() (uint32, error) {
	var stat unix.Stat_t
	if err := unix.Stat("/proc/self/ns/pid", &stat); err != nil {
		return 0, fmt.Errorf("find the node's pid namespace: %w", err)
	}
	return uint32(stat.Ino), nil
}
