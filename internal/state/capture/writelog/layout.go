package writelog

import (
	"errors"
	"fmt"
	"runtime"

	"github.com/cilium/ebpf/btf"

	"github.com/driftwell/driftwell/internal/state/capture/bpf"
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

	inodeLayout
	inodeBytes int32
	// cast is what [findCast] has found.
	cast btf.TypeID
}

// readLayout decodes all of the kernel's BTF, and keeps none of it.
func readLayout() (l layout, err error) {
	if runtime.GOARCH != "amd64" {
		return l, fmt.Errorf("the write log knows the memory of amd64 only: %w", errors.ErrUnsupported)
	}
	types, err := bpf.ReadTypes()
	if err != nil {
		return l, err
	}
	// That type came with FUSE's use of iomap. FUSE's own types may be in a module.
	if _, err := types.AnyTypesByName("iomap_write_ops"); err != nil {
		return l, fmt.Errorf("the write log needs Linux 6.17 or later: %w", errors.ErrUnsupported)
	}
	var page, inode *btf.Struct
	if types.TypeByName("page", &page) != nil || page.Size != pageStructBytes {
		return l, fmt.Errorf("the kernel's struct page has an unusual size: %w", errors.ErrUnsupported)
	}
	if err := types.TypeByName("inode", &inode); err != nil {
		return l, fmt.Errorf("find the kernel's struct inode: %w", err)
	}
	field := types.Offset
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
	l.cast, err = findCast(types)
	err = errors.Join(err, types.Err())
	l.inodeLayout, l.inodeBytes = readInodeLayout(types), int32(inode.Size)
	return l, err
}
