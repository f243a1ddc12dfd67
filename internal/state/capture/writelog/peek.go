package writelog

import (
	"math"
	"unsafe"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/asm"
	"golang.org/x/sys/unix"
)

const (
	// thisTask stands for the address of the calling thread's task_struct.
	thisTask = 1
	// unreadable is what a peek or a look gives if it fails.
	unreadable = math.MaxUint32
)

// peekProgram is attached to nothing. It is run with the address of a structure, an offset, and the address of a guard.
// Unless that is zero it reads the guard first, and fails if the guard is not zero.
func peekProgram() code {
	return code{
		asm.LoadMem(asm.R7, asm.R1, 0, asm.DWord), asm.LoadMem(asm.R6, asm.R1, 8, asm.DWord),
		asm.LoadMem(asm.R3, asm.R1, 16, asm.DWord), asm.JEq.Imm(asm.R3, 0, "open"),
		asm.Mov.Reg(asm.R1, asm.RFP), asm.Add.Imm(asm.R1, int32(scratchSlot)),
		asm.Mov.Imm(asm.R2, 4), asm.FnProbeReadKernel.Call(), asm.JNE.Imm(asm.R0, 0, "failed"),
		asm.LoadMem(asm.R0, asm.RFP, scratchSlot, asm.Word), asm.JNE.Imm(asm.R0, 0, "failed"),
		asm.Mov.Reg(asm.R0, asm.R7).WithSymbol("open"),
		asm.JNE.Imm(asm.R0, thisTask, "read"), asm.FnGetCurrentTask.Call(),
		asm.Mov.Reg(asm.R3, asm.R0).WithSymbol("read"), asm.Add.Reg(asm.R3, asm.R6),
		asm.Mov.Reg(asm.R1, asm.RFP), asm.Add.Imm(asm.R1, int32(scratchSlot)),
		asm.Mov.Imm(asm.R2, 4), asm.FnProbeReadKernel.Call(), asm.JNE.Imm(asm.R0, 0, "failed"),
		asm.LoadMem(asm.R0, asm.RFP, scratchSlot, asm.Word), asm.Return(),
		asm.Mov.Imm(asm.R0, -1).WithSymbol("failed"), asm.Return(),
	}
}

// lookProgram is run with an address and a length, and copies that to a window of one page.
func lookProgram(window *ebpf.Map) code {
	return code{
		asm.LoadMem(asm.R3, asm.R1, 0, asm.DWord), asm.LoadMem(asm.R2, asm.R1, 8, asm.DWord),
		asm.JGT.Imm(asm.R2, pageBytes, "failed"), asm.LoadMapValue(asm.R1, window.FD(), 0),
		asm.FnProbeReadKernel.Call(), asm.JNE.Imm(asm.R0, 0, "failed"), asm.Return(),
		asm.Mov.Imm(asm.R0, -1).WithSymbol("failed"), asm.Return(),
	}
}

// run runs one of those. The library's Run would allocate, at every cut.
func run(program *ebpf.Program, arguments [3]uint64) uint32 {
	attr := struct { // the start of bpf_attr's test
		program, result uint32
		_               [32]byte
		argumentBytes   uint64
		arguments       unsafe.Pointer
	}{
		program: uint32(program.FD()), argumentBytes: uint64(unsafe.Sizeof(arguments)),
		arguments: unsafe.Pointer(&arguments),
	}
	_, _, errno := unix.RawSyscall(unix.SYS_BPF, unix.BPF_PROG_TEST_RUN,
		uintptr(unsafe.Pointer(&attr)), unsafe.Sizeof(attr))
	if errno != 0 {
		return unreadable
	}
	return attr.result
}

// peek returns four bytes of one of the kernel's structures.
func (p *Programs) peek(structure uint64, offset int32) uint32 {
	return p.peekPast(0, structure, offset)
}

// peekPast is peek, but gives unreadable unless the four bytes at the address guard, which it reads first, are zero.
func (p *Programs) peekPast(guard, structure uint64, offset int32) uint32 {
	return run(p.peeker, [3]uint64{structure, uint64(offset), guard})
}

// peekAddress returns a pointer that does not change.
func (p *Programs) peekAddress(structure uint64, offset int32) uint64 {
	return uint64(p.peek(structure, offset)) | uint64(p.peek(structure, offset+4))<<32
}

// look calls use with up to a page of the kernel's memory, and reports whether it could.
func (p *Programs) look(at uint64, bytes int32, use func(fields)) bool {
	p.windowMu.Lock()
	defer p.windowMu.Unlock()
	ok := run(p.looker, [3]uint64{at, uint64(bytes)}) != unreadable
	if ok {
		use(p.window[:bytes])
	}
	return ok
}
