package writelog

import (
	"slices"

	"github.com/cilium/ebpf/asm"
)

// The app can store to a file only through a shared mapping of a writable descriptor, and the inode counts those.
// That count misses a mapping which has come and gone. But its first use of a page was a fault, and a mapping cannot be
// removed during one. So a program counts the faults on files that have such mappings.

const (
	// Files share this many counters. One whose counter another file moves only seems to have been mapped.
	faultCounters = 1 << 16
	// deviceSpread keeps apart the counters of different mounts, whose inodes have the same low numbers.
	deviceSpread = 40503
)

// Unmapped stands for a moment at which a file had no shared mapping. If two of one file are equal, the app has stored
// nothing to it between them.
type Unmapped struct {
	inodeAt, counter, faults uint64
}

// WasMapped reports whether the app may have stored to a file since that moment. It makes a system call.
func (l *Log) WasMapped(since Unmapped) bool {
	p := l.programs
	isMapped := p.peek(since.inodeAt, p.layout.inodeCache+p.layout.cacheMappings) != 0
	return isMapped || p.counters[since.counter].Load() != since.faults // in this order, to catch one that is going
}

// faultProgram runs when a page of any file is put into a mapping. It is given the file's cache.
func (a assembler) faultProgram() code {
	return slices.Concat(
		code{asm.LoadMem(asm.R0, asm.R1, 0, asm.DWord), asm.Sub.Imm(asm.R0, a.inodeCache), keep(inodeSlot)},
		a.countMappings(), code{asm.JEq.Imm(asm.R0, 0, "end"), recall(asm.R0, inodeSlot)},
		a.findRing(), a.findFaults(), increment(), label("end"), code{asm.Return()},
	)
}

// requireUnmapped fills faultsSlot, or jumps. The file is found to have no mapping between two equal counts of faults.
func (a assembler) requireUnmapped(otherwise string) code {
	const counterAt = asm.R6
	faults := asm.LoadMem(asm.R0, counterAt, 0, asm.DWord)
	return slices.Concat(
		a.findFaults(), code{asm.Mov.Reg(counterAt, asm.R0), faults, keep(faultsSlot)},
		a.countMappings(), code{asm.JNE.Imm(asm.R0, 0, otherwise)},
		code{faults, recall(asm.R1, faultsSlot), asm.JNE.Reg(asm.R0, asm.R1, otherwise)},
	)
}

func (a assembler) countMappings() code {
	return a.read(inodeSlot, a.inodeCache+a.cacheMappings, asm.Word)
}

// findFaults puts in R0 the address of the file's count of faults.
func (a assembler) findFaults() code {
	return slices.Concat(a.read(inodeSlot, a.inodeNumber, asm.DWord), code{
		recall(asm.R1, deviceSlot), asm.Mul.Imm(asm.R1, deviceSpread), asm.Add.Reg(asm.R0, asm.R1),
		asm.And.Imm(asm.R0, faultCounters-1), asm.Add.Imm(asm.R0, maxDevices),
	}, a.findCounter())
}
