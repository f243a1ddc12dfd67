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
	loopInode, loopFlags, loopStart, loopPosition, loopLeft, loopMapped int32

	inodeNumber, inodeSize, inodeSuper, superDevice int32
	inodeCache, cacheRoot, cacheMappings            int32
	branchShift, branchSlots                        int32
	pageFlags, pageCache, pageIndex                 int32

	taskMemory, memoryTable, tableOwner, taskStack, stackPages int32

	mtimeSeconds, mtimeNanos, ctimeSeconds, ctimeNanos int32
}

// readLayout decodes all of the kernel's BTF, and keeps none of it.
func readLayout() (l layout, err error) {
	if runtime.GOARCH != "amd64" {
		return l, fmt.Errorf("the write log knows the memory of amd64 only: %w", errors.ErrUnsupported)
	}
	types, err := btf.LoadSpec("/sys/kernel/btf/vmlinux")
	if err != nil {
		return l, fmt.Errorf("read the kernel's BTF: %w", err)
	}
	// That type came with FUSE's use of iomap. FUSE's own types may be in a module.
	if _, err := types.AnyTypesByName("iomap_write_ops"); err != nil {
		return l, fmt.Errorf("the write log needs Linux 6.17 or later: %w", errors.ErrUnsupported)
	}
	var page *btf.Struct
	if types.TypeByName("page", &page) != nil || page.Size != pageStructBytes {
		return l, fmt.Errorf("the kernel's struct page has an unusual size: %w", errors.ErrUnsupported)
	}
	// A field must have at least as many bytes as are read.
	field := func(structure string, bytes int, path string) int32 {
		var outer *btf.Struct
		if types.TypeByName(structure, &outer) == nil {
			if offset, size := find(outer, strings.Split(path, ".")); size >= bytes {
				return offset
			}
		}
		err = errors.Join(err, fmt.Errorf("the kernel's struct %s has no %s of %d bytes", structure, path, bytes))
		return 0
	}
	l = layout{
		loopInode:     field("iomap_iter", 8, "inode"),
		loopFlags:     field("iomap_iter", 4, "flags"),
		loopStart:     field("iomap_iter", 8, "iter_start_pos"),
		loopPosition:  field("iomap_iter", 8, "pos"),
		loopLeft:      field("iomap_iter", 8, "len"),
		loopMapped:    field("iomap_iter", 8, "iomap.length"),
		inodeNumber:   field("inode", 8, "i_ino"),
		inodeSize:     field("inode", 8, "i_size"),
		inodeSuper:    field("inode", 8, "i_sb"),
		superDevice:   field("super_block", 4, "s_dev"),
		inodeCache:    field("inode", 8, "i_data"),
		cacheRoot:     field("address_space", 8, "i_pages.xa_head"),
		cacheMappings: field("address_space", 4, "i_mmap_writable"),
		branchShift:   field("xa_node", 1, "shift"),
		branchSlots:   field("xa_node", 8*slotsInBranch, "slots"),
		pageFlags:     field("folio", 8, "flags"),
		pageCache:     field("folio", 8, "mapping"),
		pageIndex:     field("folio", 8, "index"),
		taskMemory:    field("task_struct", 8, "mm"),
		memoryTable:   field("mm_struct", 8, "pgd"),
		tableOwner:    field("ptdesc", 8, "pt_mm"),
		taskStack:     field("task_struct", 8, "stack_vm_area"),
		stackPages:    field("vm_struct", 8, "pages"),
		mtimeSeconds:  field("inode", 8, "i_mtime_sec"),
		mtimeNanos:    field("inode", 4, "i_mtime_nsec"),
		ctimeSeconds:  field("inode", 8, "i_ctime_sec"),
		ctimeNanos:    field("inode", 4, "i_ctime_nsec"),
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
