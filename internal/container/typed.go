package container

// A typed program names its tracepoint by a number from the kernel's BTF. The BPF library decodes all of that
// to find one, which would cost every start of a node a quarter of a second and 57 MB.

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"unsafe"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/asm"
	"golang.org/x/sys/unix"
)

// btfTails says, for each kind of type, how many bytes follow it, and how many more for each of its members.
var btfTails = [20]struct{ fixed, each int }{
	1: {4, 0}, 3: {12, 0}, 4: {0, 12}, 5: {0, 12}, 6: {0, 8}, 13: {0, 8}, 14: {4, 0}, 15: {0, 12}, 17: {4, 0}, 19: {0, 12},
}

// tracepointTypes returns the number of each tracepoint's type, by name.
func tracepointTypes() (map[string]uint32, error) {
	data, err := os.ReadFile("/sys/kernel/btf/vmlinux")
	if err != nil {
		return nil, err
	}
	var header struct{ _, Bytes, TypesAt, TypesBytes, NamesAt, NamesBytes uint32 }
	if _, err := binary.Decode(data, binary.NativeEndian, &header); err != nil {
		return nil, fmt.Errorf("read the kernel's BTF: %w", err)
	}
	from := func(data []byte, offset int) []byte { return data[min(offset, len(data)):] }
	types, names := from(data, int(header.Bytes+header.TypesAt)), from(data, int(header.Bytes+header.NamesAt))
	types = types[:min(int(header.TypesBytes), len(types))]
	const typeBytes, typedef = 12, 8
	found := map[string]uint32{}
	for number := uint32(1); len(types) >= typeBytes; number++ {
		nameAt, info := int(binary.NativeEndian.Uint32(types)), binary.NativeEndian.Uint32(types[4:])
		kind, members := int(info>>24&0x7f), int(info&0xffffff)
		if kind >= len(btfTails) {
			return nil, errors.New("the kernel's BTF has an unknown kind of type")
		}
		if kind == typedef {
			name, _, _ := bytes.Cut(from(names, nameAt), []byte{0})
			if name, ok := bytes.CutPrefix(name, []byte("btf_trace_")); ok {
				found[string(name)] = number
			}
		}
		types = from(types, typeBytes+btfTails[kind].fixed+members*btfTails[kind].each)
	}
	return found, nil
}

// loadTyped loads a program for the tracepoint whose type has some number.
func loadTyped(spec *ebpf.ProgramSpec, number uint32) (*ebpf.Program, error) {
	var code bytes.Buffer
	order := binary.ByteOrder(binary.LittleEndian) // The library takes only these two.
	if binary.NativeEndian.Uint16([]byte{0, 1}) == 1 {
		order = binary.BigEndian
	}
	if err := spec.Instructions.Marshal(&code, order); err != nil {
		return nil, err
	}
	attr := struct { // bpf_attr, on a machine of 64 bits
		kind, count   uint32
		code, license *byte
		_             [24]byte
		name          [16]byte
		_, attachType uint32
		_             [36]byte
		target        uint32
	}{
		kind: unix.BPF_PROG_TYPE_TRACING, count: uint32(code.Len() / asm.InstructionSize), code: &code.Bytes()[0], license: &[]byte(spec.License + "\x00")[0],
		attachType: unix.BPF_TRACE_RAW_TP, target: number,
	}
	copy(attr.name[:], spec.Name)
	for {
		switch fd, _, errno := unix.Syscall(unix.SYS_BPF, unix.BPF_PROG_LOAD, uintptr(unsafe.Pointer(&attr)), unsafe.Sizeof(attr)); errno {
		case 0:
			return ebpf.NewProgramFromFD(int(fd))
		case unix.EAGAIN: // A signal has interrupted the verifier.
		default:
			return nil, os.NewSyscallError("bpf", errno)
		}
	}
}
