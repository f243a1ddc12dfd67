// Package bpf has what capture's programs on the kernel's raw tracepoints have in common. It starts no goroutines.
package bpf

import (
	"errors"
	"fmt"
	"os"
	"unsafe"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/asm"
	"golang.org/x/sys/unix"
)

// The kernel lets only programs whose licence is compatible with the GPL read its memory.
const licence = "Dual BSD/GPL"

// Load makes a program for raw tracepoints. The kernel skips those of the other kind while any map is being used on
// that processor.
func Load(name string, instructions asm.Instructions) (*ebpf.Program, error) {
	program, err := ebpf.NewProgram(&ebpf.ProgramSpec{
		Name: name, Type: ebpf.RawTracepoint, Instructions: instructions, License: licence,
	})
	if err != nil {
		return nil, fmt.Errorf("load the program %s: %w", name, err)
	}
	return program, nil
}

// Skips counts the times that the kernel has not run a program, because it was already running on that processor.
func Skips(programs ...*ebpf.Program) (total uint64, err error) {
	for _, program := range programs {
		// The library's Info would also copy the program's instructions out of the kernel, at every cut.
		var info struct { // the start of bpf_prog_info
			_               [208]byte
			recursionMisses uint64
		}
		attr := struct {
			fd, bytes uint32
			info      unsafe.Pointer
		}{uint32(program.FD()), uint32(unsafe.Sizeof(info)), unsafe.Pointer(&info)}
		_, _, errno := unix.Syscall(unix.SYS_BPF, unix.BPF_OBJ_GET_INFO_BY_FD,
			uintptr(unsafe.Pointer(&attr)), unsafe.Sizeof(attr))
		if errno != 0 {
			return 0, os.NewSyscallError("bpf", errno)
		}
		if attr.bytes < uint32(unsafe.Sizeof(info)) {
			return 0, errors.New("this kernel does not count the runs of a program that it skips")
		}
		total += info.recursionMisses
	}
	return total, nil
}
