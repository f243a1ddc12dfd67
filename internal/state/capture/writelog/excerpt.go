package writelog

import (
	"errors"
	"slices"

	"github.com/cilium/ebpf/asm"
)

// stackBytes is all that the kernel gives a program.
const stackBytes = 512

// An excerpt is a part of one of the kernel's structures, copied to a program's stack. A call of a helper costs about
// 50 ns however little it reads, and the app waits for each.
type excerpt struct {
	from, bytes int32
	slot        int16
}

// excerpts are those that the programs take.
type excerpts struct{ loop, inode, page excerpt }

func planExcerpts(l layout) (all excerpts, err error) {
	top := int32(lastSlot)
	plan := func(fields ...int32) excerpt {
		from := slices.Min(fields) &^ 7
		bytes := slices.Max(fields)&^7 + 8 - from
		top -= bytes
		return excerpt{from, bytes, int16(top)}
	}
	all.loop = plan(l.loopInode, l.loopFlags, l.loopStart, l.loopPosition, l.loopLeft, l.loopMapped)
	all.inode = plan(l.inodeSuper, l.inodeNumber, l.inodeSize, l.mtimeSeconds, l.mtimeNanos, l.ctimeSeconds, l.ctimeNanos)
	all.page = plan(l.pageFlags, l.pageCache, l.pageIndex)
	if top < -stackBytes {
		err = errors.New("the fields of the kernel's structures lie too far apart")
	}
	return all, err
}

// take copies from the structure whose address is in R0. A copy that fails gives zeros.
func (e excerpt) take() code {
	return code{
		asm.Mov.Reg(asm.R3, asm.R0), asm.Add.Imm(asm.R3, e.from),
		asm.Mov.Reg(asm.R1, asm.RFP), asm.Add.Imm(asm.R1, int32(e.slot)),
		asm.Mov.Imm(asm.R2, e.bytes), asm.FnProbeReadKernel.Call(),
	}
}

// get puts a field in R0.
func (e excerpt) get(field int32, size asm.Size) code {
	return code{asm.LoadMem(asm.R0, asm.RFP, e.slot+int16(field-e.from), size)}
}

// follow replaces the address in R0 with the value at an offset from it.
func follow(offset int32, size asm.Size) code {
	e := excerpt{offset, int32(size.Sizeof()), scratchSlot}
	return slices.Concat(e.take(), e.get(offset, size))
}

// read puts in R0 a field of the structure whose address is in a slot.
func read(slot int16, offset int32, size asm.Size) code {
	return slices.Concat(code{recall(asm.R0, slot)}, follow(offset, size))
}
