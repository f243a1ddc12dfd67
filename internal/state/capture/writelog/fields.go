package writelog

import (
	"fmt"
	"slices"

	"github.com/cilium/ebpf/asm"
	"github.com/cilium/ebpf/btf"

	"github.com/driftwell/driftwell/internal/state/capture/bpf"
)

// The app waits for the programs, and a call of a helper costs about 50 ns however little it reads. So they load the
// kernel's fields directly. The verifier allows that through a cast, which it turns into no instruction at all.

// findCast returns the number by which a program calls the cast.
func findCast(types *bpf.Types) (btf.TypeID, error) {
	var cast *btf.Func
	if err := types.TypeByName("bpf_rdonly_cast", &cast); err != nil {
		return 0, fmt.Errorf("find the kernel's cast for programs: %w", err)
	}
	return types.TypeID(cast)
}

// follow replaces the address in R0 with the value at an offset from it. A load that fails gives zero.
func (l layout) follow(offset int32, size asm.Size) code {
	const toAnyMemory = 0
	return code{
		asm.Mov.Reg(asm.R1, asm.R0), asm.Add.Imm(asm.R1, offset), asm.Mov.Imm(asm.R2, toAnyMemory),
		{OpCode: asm.OpCode(asm.JumpClass).SetJumpOp(asm.Call), Src: asm.PseudoKfuncCall, Constant: int64(l.cast)},
		asm.LoadMem(asm.R0, asm.R0, 0, size),
	}
}

// read puts in R0 a field of the structure whose address is in a slot.
func (l layout) read(slot int16, offset int32, size asm.Size) code {
	return slices.Concat(code{recall(asm.R0, slot)}, l.follow(offset, size))
}
