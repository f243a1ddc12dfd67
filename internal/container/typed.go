package container

// A typed program names its tracepoint, and finds the fields that it reads, by the kernel's BTF. The BPF library
// decodes all of that to find one, which would cost every start of a node a quarter of a second and 57 MB.

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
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

const (
	typeBytes, memberBytes             = 12, 12
	structKind, unionKind, typedefKind = 4, 5, 8
)

// kernelTypes is an index of the kernel's BTF.
type kernelTypes struct {
	// tracepoints and structs have the numbers of types, by name.
	tracepoints, structs map[string]uint32
	// records begins with the type whose number is 1.
	records [][]byte
	names   []byte
	// missing names the fields that offset has not found.
	missing error
}

func readKernelTypes() (*kernelTypes, error) {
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
	k := &kernelTypes{tracepoints: map[string]uint32{}, structs: map[string]uint32{}, names: names}
	for number := uint32(1); len(types) >= typeBytes; number++ {
		kind, members := kindOf(types)
		if kind >= len(btfTails) {
			return nil, errors.New("the kernel's BTF has an unknown kind of type")
		}
		switch kind {
		case typedefKind:
			if name, ok := bytes.CutPrefix(k.nameOf(types), []byte("btf_trace_")); ok {
				k.tracepoints[string(name)] = number
			}
		case structKind:
			k.structs[string(k.nameOf(types))] = number
		}
		size := min(typeBytes+btfTails[kind].fixed+members*btfTails[kind].each, len(types))
		k.records, types = append(k.records, types[:size]), types[size:]
	}
	return k, nil
}

func kindOf(record []byte) (kind, members int) {
	info := binary.NativeEndian.Uint32(record[4:])
	return int(info >> 24 & 0x7f), int(info & 0xffffff)
}

// nameOf takes a type or a member.
func (k *kernelTypes) nameOf(record []byte) []byte {
	name, _, _ := bytes.Cut(k.names[min(int(binary.NativeEndian.Uint32(record)), len(k.names)):], []byte{0})
	return name
}

// offset returns where a field lies in one of the kernel's structures.
func (k *kernelTypes) offset(structure, field string) int16 {
	offset, found := k.find(k.structs[structure], field)
	if !found || offset > math.MaxInt16 {
		k.missing = errors.Join(k.missing, fmt.Errorf("the kernel's struct %s has no %s", structure, field))
	}
	return int16(offset)
}

func (k *kernelTypes) find(number uint32, field string) (offset uint32, found bool) {
	if number == 0 || int(number) > len(k.records) {
		return 0, false
	}
	record := k.records[number-1]
	if kind, _ := kindOf(record); kind != structKind && kind != unionKind {
		return 0, false
	}
	for rest := record[typeBytes:]; len(rest) >= memberBytes; rest = rest[memberBytes:] {
		name, offset := k.nameOf(rest), binary.NativeEndian.Uint32(rest[8:])&0xffffff/8
		if string(name) == field {
			return offset, true
		}
		if len(name) == 0 { // It lends its fields to the outer type.
			if inner, found := k.find(binary.NativeEndian.Uint32(rest[4:]), field); found {
				return offset + inner, true
			}
		}
	}
	return 0, false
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
