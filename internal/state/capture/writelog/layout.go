package writelog

import (
	"errors"
	"fmt"
	"runtime"
	"strings"

	"github.com/cilium/ebpf/btf"
)

// layout has the offsets in this kernel's structures that the programs read at.
type layout struct {
	callNumber int32
	arguments  [5]int32

	taskFiles, filesTable, tableLength, tableFiles int32
	fileMode, fileFlags, filePosition, fileInode   int32
	inodeMode, inodeNumber, inodeSize, inodeSuper  int32
	inodeMappings, superDevice                     int32

	mtimeSeconds, mtimeNanos, ctimeSeconds, ctimeNanos int32
}

// readLayout decodes all of the kernel's BTF, and keeps none of it.
func readLayout() (l layout, err error) {
	if runtime.GOARCH != "amd64" {
		return l, fmt.Errorf("the write log knows the registers of amd64 only: %w", errors.ErrUnsupported)
	}
	types, err := btf.LoadSpec("/sys/kernel/btf/vmlinux")
	if err != nil {
		return l, fmt.Errorf("read the kernel's BTF: %w", err)
	}
	// field takes the paths that a field has had in different kernels. It must have at least as many bytes as are read.
	field := func(structure string, bytes int, paths ...string) int32 {
		var outer *btf.Struct
		if types.TypeByName(structure, &outer) == nil {
			for _, path := range paths {
				if offset, size := find(outer, strings.Split(path, ".")); size >= bytes {
					return offset
				}
			}
		}
		err = errors.Join(err, fmt.Errorf("the kernel's struct %s has no %s of %d bytes", structure, paths[0], bytes))
		return 0
	}
	l = layout{
		callNumber:    field("pt_regs", 8, "orig_ax"),
		taskFiles:     field("task_struct", 8, "files"),
		filesTable:    field("files_struct", 8, "fdt"),
		tableLength:   field("fdtable", 4, "max_fds"),
		tableFiles:    field("fdtable", 8, "fd"),
		fileMode:      field("file", 4, "f_mode"),
		fileFlags:     field("file", 4, "f_flags"),
		filePosition:  field("file", 8, "f_pos"),
		fileInode:     field("file", 8, "f_inode"),
		inodeMode:     field("inode", 2, "i_mode"),
		inodeNumber:   field("inode", 8, "i_ino"),
		inodeSize:     field("inode", 8, "i_size"),
		inodeSuper:    field("inode", 8, "i_sb"),
		inodeMappings: field("inode", 4, "i_data.i_mmap_writable"),
		superDevice:   field("super_block", 4, "s_dev"),
		mtimeSeconds:  field("inode", 8, "i_mtime_sec", "__i_mtime.tv_sec", "i_mtime.tv_sec"),
		mtimeNanos:    field("inode", 4, "i_mtime_nsec", "__i_mtime.tv_nsec", "i_mtime.tv_nsec"),
		ctimeSeconds:  field("inode", 8, "i_ctime_sec", "__i_ctime.tv_sec", "i_ctime.tv_sec"),
		ctimeNanos:    field("inode", 4, "i_ctime_nsec", "__i_ctime.tv_nsec", "i_ctime.tv_nsec"),
	}
	for i, register := range []string{"di", "si", "dx", "r10", "r8"} {
		l.arguments[i] = field("pt_regs", 8, register)
	}
	return l, err
}

// find returns where a field lies in a type, and its size, which is zero if there is no such field.
func find(in btf.Type, path []string) (offset int32, bytes int) {
	if len(path) == 0 {
		bytes, _ = btf.Sizeof(in) // A type that has no size is not the field.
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
		if offset, bytes = find(member.Type, rest); bytes > 0 && member.BitfieldSize == 0 {
			return offset + int32(member.Offset.Bytes()), bytes
		}
	}
	return 0, 0
}
