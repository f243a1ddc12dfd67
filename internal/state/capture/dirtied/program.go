package dirtied

import (
	"slices"
	"unsafe"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/asm"

	"github.com/driftwell/driftwell/internal/state/capture/bpf"
)

// An Event is a tracepoint whose first argument is an inode.
type Event string

const (
	// Written is passed whenever a file's times change, and whenever a clean page of it becomes dirty.
	Written Event = "writeback_mark_inode_dirty"
	// Locked is passed after any change to a file's fcntl locks, before the call returns.
	Locked Event = "posix_lock_inode"
)

const (
	wordShift, wordBits = 6, 64
	// flagShift gives so many flags that of 10,000 watched files, few share one with a busy file.
	flagShift = 3 * wordShift
	// The multipliers are odd, and spread consecutive numbers evenly. Neither may be near a small multiple of the
	// other, or the files of neighbouring devices would share flags.
	inodeMultiplier, deviceMultiplier uint64 = 0x9e3779b97f4a7c15, 0xc2b2ae3d27d4eb4f
	// minorBits is how much of the kernel's number for a device is its minor.
	minorBits = 20
)

// board is what the program and this process share. The program raises a file's flag, and then the bit of that
// flag's word in the summary.
type board struct {
	summary [wordBits]uint64
	flags   [wordBits * wordBits]uint64
}

func flagOf(device uint32, inode uint64) uint32 {
	return uint32((inode*inodeMultiplier + uint64(device)*deviceMultiplier) >> (64 - flagShift))
}

type code = asm.Instructions

// fetchOr sets bits of a word atomically. An operation that fetches is a full barrier.
func fetchOr(address, bits asm.Register) asm.Instruction {
	const or, fetch = 0x40, 0x01
	instruction := asm.StoreXAdd(address, bits, asm.DWord)
	instruction.Constant = or | fetch
	return instruction
}

// program raises the flags of files on devices whose major number is zero, as that of every FUSE mount is.
func program(shared *ebpf.Map) (code, error) {
	types, err := bpf.ReadTypes()
	if err != nil {
		return nil, err
	}
	const inodeAt, flag, slot = asm.R6, asm.R7, -8
	multiply := func(r asm.Register, by uint64) code {
		return code{asm.LoadImm(asm.R1, int64(by), asm.DWord), asm.Mul.Reg(r, asm.R1)}
	}
	// raise leaves the number of the bit's word in flag.
	raise := func(words uintptr) code {
		return code{
			asm.Mov.Reg(asm.R1, flag), asm.And.Imm(asm.R1, wordBits-1), asm.Mov.Imm(asm.R2, 1), asm.LSh.Reg(asm.R2, asm.R1),
			asm.RSh.Imm(flag, wordShift), asm.Mov.Reg(asm.R3, flag), asm.LSh.Imm(asm.R3, 3),
			asm.LoadMapValue(asm.R1, shared.FD(), uint32(words)), asm.Add.Reg(asm.R1, asm.R3),
			fetchOr(asm.R1, asm.R2),
		}
	}
	return slices.Concat(
		code{asm.LoadMem(inodeAt, asm.R1, 0, asm.DWord)},
		bpf.LoadField(slot, asm.DWord, inodeAt, types.Offset("inode", 8, "i_sb")),
		bpf.LoadField(slot, asm.Word, asm.R0, types.Offset("super_block", 4, "s_dev")),
		code{asm.JGE.Imm(asm.R0, 1<<minorBits, "end"), asm.Mov.Reg(flag, asm.R0)}, multiply(flag, deviceMultiplier),
		bpf.LoadField(slot, asm.DWord, inodeAt, types.Offset("inode", 8, "i_ino")), multiply(asm.R0, inodeMultiplier),
		code{asm.Add.Reg(flag, asm.R0), asm.RSh.Imm(flag, 64-flagShift)},
		raise(unsafe.Offsetof(board{}.flags)), raise(unsafe.Offsetof(board{}.summary)),
		code{asm.Mov.Imm(asm.R0, 0).WithSymbol("end"), asm.Return()},
	), types.Err()
}
