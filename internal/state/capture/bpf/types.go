package bpf

import (
	"errors"
	"fmt"
	"strings"

	"github.com/cilium/ebpf/btf"
)

// Types describes the running kernel's structures. It takes much memory, so keep only the offsets.
type Types struct {
	*btf.Spec
	missing error
}

// ReadTypes decodes the kernel's BTF.
func ReadTypes() (*Types, error) {
	spec, err := btf.LoadSpec("/sys/kernel/btf/vmlinux")
	if err != nil {
		return nil, fmt.Errorf("read the kernel's BTF: %w", err)
	}
	return &Types{Spec: spec}, nil
}

// Offset returns where a field of at least so many bytes lies in a structure. A path is a field's name, or several
// with dots between. The first path that this kernel has counts, and [Types.Err] reports if it has none.
func (t *Types) Offset(structure string, bytes int, paths ...string) int32 {
	var outer *btf.Struct
	if t.TypeByName(structure, &outer) == nil {
		for _, path := range paths {
			if offset, size := find(outer, strings.Split(path, ".")); offset >= 0 && size >= bytes {
				return offset
			}
		}
	}
	t.missing = errors.Join(t.missing, fmt.Errorf("the kernel's struct %s has no %s of %d bytes", structure, paths, bytes))
	return 0
}

// Err names the fields that [Types.Offset] has not found.
func (t *Types) Err() error { return t.missing }

// find returns where a field lies in a type, and its size. The offset is negative if there is no such field.
func find(in btf.Type, path []string) (offset int32, bytes int) {
	if len(path) == 0 {
		bytes, _ = btf.Sizeof(in) // An array at the end of a structure may have none.
		return 0, bytes
	}
	var members []btf.Member
	switch outer := btf.UnderlyingType(in).(type) {
	case *btf.Struct:
		members = outer.Members
	case *btf.Union:
		members = outer.Members
	}
	for _, member := range members {
		rest := path // A member with no name lends its fields to the outer type.
		if member.Name == path[0] {
			rest = path[1:]
		} else if member.Name != "" {
			continue
		}
		if offset, bytes = find(member.Type, rest); offset >= 0 && member.BitfieldSize == 0 {
			return offset + int32(member.Offset.Bytes()), bytes
		}
	}
	return -1, 0
}
