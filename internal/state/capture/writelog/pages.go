package writelog

import (
	"fmt"
	"runtime"
	"slices"
	"unsafe"

	"github.com/cilium/ebpf/asm"
)

// A file's cache is a tree, whose leaves are the kernel's struct pages. Those form one array, in the order of the
// machine's memory, and the kernel maps all of that memory in one piece too. So the address of a page's bytes is that
// of its struct, scaled, plus a constant.

const (
	pageShift, pageBytes = 12, 1 << 12
	pageStructBytes      = 64
	pageScale            = pageBytes / pageStructBytes

	branchBits, slotsInBranch, maxShift = 6, 1 << 6, 30
	// The low bits of an entry in the tree are zero for a page, and branchTag for a branch.
	tagMask, branchTag = 3, 2
	// These are PG_writeback and PG_dirty.
	unsavedFlags = 1<<1 | 1<<4
	// upToDateFlag is PG_uptodate.
	upToDateFlag = 1 << 3
)

// copyPages gives the record the bytes of the write, or leaves it with none.
func (a assembler) copyPages() code {
	position := code{recall(asm.R0, offsetSlot), recall(asm.R1, copiedSlot), asm.Add.Reg(asm.R0, asm.R1)}
	return slices.Concat(
		code{asm.Mov.Imm(pieces, 0), asm.Mov.Imm(asm.R0, 0), keep(copiedSlot)},
		label("next piece"), position, code{asm.RSh.Imm(asm.R0, pageShift), keep(indexSlot)}, a.findPage("filled"),

		// The piece is at R3, and has R2 bytes: up to the end of the page, or of the write.
		position, code{
			asm.And.Imm(asm.R0, pageBytes-1),
			recall(asm.R3, pageSlot), asm.Mul.Imm(asm.R3, pageScale), asm.Add.Reg(asm.R3, asm.R0),
			asm.LoadImm(asm.R2, int64(a.pagesAt), asm.DWord), asm.Add.Reg(asm.R3, asm.R2),
			asm.Mov.Imm(asm.R2, pageBytes), asm.Sub.Reg(asm.R2, asm.R0),
			recall(asm.R0, lengthSlot), asm.Sub.Reg(asm.R0, asm.R1),
			asm.JLE.Reg(asm.R2, asm.R0, "measured"), asm.Mov.Reg(asm.R2, asm.R0),
		},
		label("measured"), code{
			recall(asm.R0, maxPieceSlot), asm.JGT.Reg(asm.R2, asm.R0, "filled"),
			recall(asm.R0, maxCopiedSlot), asm.JGT.Reg(asm.R1, asm.R0, "filled"),
			asm.Mov.Reg(asm.R0, asm.R1), asm.Add.Reg(asm.R0, asm.R2), keep(copiedSlot),
			asm.Add.Reg(asm.R1, recordAt), asm.Add.Imm(asm.R1, headerBytes),
			asm.FnProbeReadKernel.Call(), asm.JNE.Imm(asm.R0, 0, "filled"),
		},
		a.checkPage("filled"),
		code{recall(asm.R0, copiedSlot), recall(asm.R1, lengthSlot), asm.JEq.Reg(asm.R0, asm.R1, "copied")},

		// Read through a cast, the count has no known bounds, which spares the verifier a path for each that it could have.
		code{asm.Mov.Reg(asm.R0, asm.RFP)}, a.follow(int32(copiedSlot), asm.DWord), code{
			keep(copiedSlot), asm.Add.Imm(pieces, 1),
			asm.JLE.Imm(pieces, MaxCallBytes/pageBytes, "next piece"), asm.Ja.Label("filled"),
		},
		code{recall(asm.R0, copiedSlot).WithSymbol("copied")},
		put(unsafe.Offsetof(header{}.dataBytes), asm.DWord),
	)
}

// findPage fills pageSlot with the file's page at indexSlot, or jumps.
func (a assembler) findPage(otherwise string) code {
	const unknown = -1 // until the root has said how many bits of an index lie below it
	return slices.Concat(
		code{asm.Mov.Imm(shift, unknown)}, a.read(inodeSlot, a.inodeCache+a.cacheRoot, asm.DWord),
		code{
			keep(pageSlot).WithSymbol("descend"), asm.JLT.Imm(asm.R0, pageBytes, otherwise), // which is no address
			asm.And.Imm(asm.R0, tagMask), asm.JEq.Imm(asm.R0, 0, "found"), asm.JNE.Imm(asm.R0, branchTag, otherwise),
			asm.JNE.Imm(shift, unknown, "next level"),
		},
		a.read(pageSlot, a.branchShift-branchTag, asm.Byte), code{
			asm.JGT.Imm(asm.R0, maxShift, otherwise), asm.Mov.Reg(shift, asm.R0), asm.Add.Imm(shift, branchBits),
			asm.JLT.Imm(shift, branchBits, otherwise).WithSymbol("next level"), asm.Sub.Imm(shift, branchBits),
			recall(asm.R1, indexSlot), asm.RSh.Reg(asm.R1, shift), asm.And.Imm(asm.R1, slotsInBranch-1),
			asm.Mul.Imm(asm.R1, 8), recall(asm.R0, pageSlot), asm.Add.Reg(asm.R0, asm.R1),
		},
		a.follow(a.branchSlots-branchTag, asm.DWord), code{asm.Ja.Label("descend")}, label("found"),
	)
}

// checkPage follows the copy, since the program has no hold on the page. It jumps unless the page is still at its
// place in the file, and has yet to be written back. One that had been evicted and read again would be clean, as
// nobody else can write to the file.
func (a assembler) checkPage(otherwise string) code {
	return slices.Concat(
		a.read(pageSlot, a.pageCache, asm.DWord),
		code{recall(asm.R1, inodeSlot), asm.Add.Imm(asm.R1, a.inodeCache), asm.JNE.Reg(asm.R0, asm.R1, otherwise)},
		a.read(pageSlot, a.pageIndex, asm.DWord), code{recall(asm.R1, indexSlot), asm.JNE.Reg(asm.R0, asm.R1, otherwise)},
		a.read(pageSlot, a.pageFlags, asm.DWord), code{asm.And.Imm(asm.R0, unsavedFlags), asm.JEq.Imm(asm.R0, 0, otherwise)},
	)
}

// locatePages finds the constant, which the kernel chooses at each boot. Few kernels have a symbol for it. But both
// addresses of one page can be had: this process's top page table is known by its bytes, and its struct names the
// process. Both arrays begin at a multiple of 1 GiB, so only one struct in each GiB of memory can be that one.
func (p *Programs) locatePages() (pagesAt uint64, err error) {
	const gib, maxGiBs = 1 << 30, 4096
	const stride = gib / pageScale
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	l := p.layout
	memory := p.peekAddress(thisTask, l.taskMemory)
	table := p.peekAddress(memory, l.memoryTable)
	anyPage := p.peekAddress(p.peekAddress(p.peekAddress(thisTask, l.taskStack), l.stackPages), 0)
	nearest, matches := anyPage-anyPage%stride+table%gib/pageScale, 0
	for i := range uint64(2 * maxGiBs) {
		page := nearest + (i-maxGiBs)*stride
		if p.peek(page, l.tableOwner) == uint32(memory) && p.peekAddress(page, l.tableOwner) == memory {
			pagesAt, matches = table-page*pageScale, matches+1
		}
	}
	if matches != 1 {
		return 0, fmt.Errorf("find the kernel's map of memory: %d places fit", matches)
	}
	return pagesAt, nil
}
