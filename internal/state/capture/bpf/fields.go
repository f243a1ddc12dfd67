package bpf

import "github.com/cilium/ebpf/asm"

// CopyField copies a field of the kernel's to a slot of the stack.
func CopyField(slot int16, size asm.Size, base asm.Register, offset int32) asm.Instructions {
	return asm.Instructions{
		asm.Mov.Reg(asm.R3, base), asm.Add.Imm(asm.R3, offset),
		asm.Mov.Reg(asm.R1, asm.RFP), asm.Add.Imm(asm.R1, int32(slot)), asm.Mov.Imm(asm.R2, int32(size.Sizeof())),
		asm.FnProbeReadKernel.Call(),
	}
}

// LoadField is [CopyField], and leaves the field in R0 too.
func LoadField(slot int16, size asm.Size, base asm.Register, offset int32) asm.Instructions {
	return append(CopyField(slot, size, base, offset), asm.LoadMem(asm.R0, asm.RFP, slot, size))
}
