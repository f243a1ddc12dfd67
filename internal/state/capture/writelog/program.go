package writelog

import (
	"fmt"
	"slices"
	"unsafe"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/asm"
	"golang.org/x/sys/unix"
)

const (
	// MaxCallBytes is the longest write whose bytes are logged.
	MaxCallBytes = 64 << 10
	ringBytes    = 16 << 20
	// Once the ring holds maxDataBytes, calls are logged without their bytes. The rest has room for 40,000 more.
	maxDataBytes = ringBytes / 2
	// The reader is woken each time that another 1<<burstShift bytes wait for it.
	burstShift = 18
)

// header begins each record. The bytes of a write that has ended follow it.
type header struct {
	inode uint64
	// These say what a write that begins was asked for, or what one that ends has done.
	offset, length int64
	size           int64

	mtimeSeconds, ctimeSeconds int64
	mtimeNanos, ctimeNanos     uint32

	unmapped Unmapped

	thread, ends uint32
	dataBytes    uint64
}

const headerBytes = int32(unsafe.Sizeof(header{}))

// The programs keep these on their stack. Each has eight bytes.
const (
	scratchSlot int16 = -8 * (iota + 1)
	inodeSlot
	deviceSlot
	counterSlot
	faultsSlot
	endsSlot
	offsetSlot
	lengthSlot
	reservedSlot
	maxPieceSlot
	maxCopiedSlot
	copiedSlot
	indexSlot
	pageSlot
	loopSlot
)

// These registers keep their values across calls of helpers.
const (
	shift    = asm.R6
	ringAt   = asm.R7
	recordAt = asm.R8
	pieces   = asm.R9
)

type code = asm.Instructions

// assembler writes the programs. They keep no state between the two ends of a write: the reader pairs the records.
type assembler struct {
	layout
	rings, counters *ebpf.Map
	// pagesAt is what [Programs.locatePages] has found.
	pagesAt uint64
}

// writeProgram runs each time that the iomap loop of any filesystem goes round.
func (a assembler) writeProgram() code {
	return slices.Concat(
		a.chooseWrite(), a.measure(), a.reserve(), a.describe(), a.copyPages(), a.submit(),
		label("lost"), code{recall(asm.R0, deviceSlot)}, a.findCounter(), increment(), label("end"), code{asm.Return()},
	)
}

func label(name string) code { return code{asm.Mov.Imm(asm.R0, 0).WithSymbol(name)} }

func recall(to asm.Register, slot int16) asm.Instruction {
	return asm.LoadMem(to, asm.RFP, slot, asm.DWord)
}

func keep(slot int16) asm.Instruction { return asm.StoreMem(asm.RFP, slot, asm.R0, asm.DWord) }

// lookUp puts in R0 what a map has for the key in a slot, or ends the program.
func lookUp(in *ebpf.Map, key int16) code {
	return code{
		asm.LoadMapPtr(asm.R1, in.FD()), asm.Mov.Reg(asm.R2, asm.RFP), asm.Add.Imm(asm.R2, int32(key)),
		asm.FnMapLookupElem.Call(), asm.JEq.Imm(asm.R0, 0, "end"),
	}
}

// findCounter replaces the number of a counter, in R0, with its address.
func (a assembler) findCounter() code {
	return slices.Concat(code{keep(counterSlot)}, lookUp(a.counters, counterSlot))
}

func increment() code { return code{asm.Mov.Imm(asm.R1, 1), asm.StoreXAdd(asm.R0, asm.R1, asm.DWord)} }

// findRing takes the inode in R0, and ends the program unless that is on a watched mount.
func (a assembler) findRing() code {
	return slices.Concat(
		code{keep(inodeSlot)}, a.read(inodeSlot, a.inodeSuper, asm.DWord), a.follow(a.superDevice, asm.Word),
		code{keep(deviceSlot)}, lookUp(a.rings, deviceSlot), code{asm.Mov.Reg(ringAt, asm.R0)},
	)
}

// chooseWrite ends the program unless the loop writes to a watched mount.
func (a assembler) chooseWrite() code {
	const writes = 1 // IOMAP_WRITE
	return slices.Concat(
		code{asm.LoadMem(asm.R0, asm.R1, 0, asm.DWord), keep(loopSlot)}, a.read(loopSlot, a.loopFlags, asm.Word),
		code{asm.And.Imm(asm.R0, writes), asm.JEq.Imm(asm.R0, 0, "end")},
		a.read(loopSlot, a.loopInode, asm.DWord), a.findRing(),
	)
}

// measure finds the write's range. It goes on only if the write has ended whole, in a file with no shared mapping.
// The loop has no extent of the file until it has gone round once.
func (a assembler) measure() code {
	return slices.Concat(
		code{asm.Mov.Imm(asm.R0, 0), keep(endsSlot), keep(faultsSlot)},
		a.read(loopSlot, a.loopPosition, asm.DWord), code{keep(offsetSlot)},
		a.read(loopSlot, a.loopLeft, asm.DWord), code{keep(lengthSlot)},
		a.read(loopSlot, a.loopMapped, asm.DWord), code{
			asm.JEq.Imm(asm.R0, 0, "no data"), asm.Mov.Imm(asm.R0, 1), keep(endsSlot),
			recall(asm.R0, lengthSlot), asm.JNE.Imm(asm.R0, 0, "no data"),
		},
		a.read(loopSlot, a.loopStart, asm.DWord), code{
			recall(asm.R1, offsetSlot), keep(offsetSlot), asm.Sub.Reg(asm.R1, asm.R0),
			asm.Mov.Reg(asm.R0, asm.R1), keep(lengthSlot),
		},
		a.requireUnmapped("no data"),
	)
}

func waitingBytes() code {
	return code{asm.Mov.Reg(asm.R1, ringAt), asm.Mov.Imm(asm.R2, unix.BPF_RB_AVAIL_DATA), asm.FnRingbufQuery.Call()}
}

// A room is a size in which a record is reserved, since the verifier wants a constant. Bytes are copied in one piece
// from each page, and the verifier must see that the longest piece fits after the most that can precede it.
type room struct{ maxLength, maxPiece, maxCopied int32 }

var rooms = []room{
	{128, 128, 128},
	{1 << 10, 1 << 10, 1 << 10},
	{pageBytes, pageBytes, 0}, // only for a write within one page
	{pageBytes, pageBytes, pageBytes},
	{8 << 10, pageBytes, 8 << 10},
	{16 << 10, pageBytes, 16 << 10},
	{MaxCallBytes, pageBytes, MaxCallBytes},
}

// reserve takes the record's place in the log, with room for the write's bytes if they can be logged.
func (a assembler) reserve() code {
	take := func(r room, otherwise string) code {
		bytes := headerBytes + r.maxCopied + r.maxPiece
		return code{
			asm.Mov.Imm(asm.R0, r.maxPiece), keep(maxPieceSlot), asm.Mov.Imm(asm.R0, r.maxCopied), keep(maxCopiedSlot),
			asm.Mov.Imm(asm.R0, bytes), keep(reservedSlot),
			asm.Mov.Reg(asm.R1, ringAt), asm.Mov.Imm(asm.R2, bytes), asm.Mov.Imm(asm.R3, 0),
			asm.FnRingbufReserve.Call(), asm.JEq.Imm(asm.R0, 0, otherwise),
			asm.Mov.Reg(recordAt, asm.R0), asm.Ja.Label("reserved"),
		}
	}
	var sized code
	for i, r := range rooms {
		larger := fmt.Sprint("larger than room ", i)
		if sized = append(sized, recall(asm.R0, lengthSlot)); r.maxCopied == 0 {
			sized = append(sized, recall(asm.R1, offsetSlot), asm.And.Imm(asm.R1, pageBytes-1), asm.Add.Reg(asm.R0, asm.R1))
		}
		sized = slices.Concat(sized, code{asm.JGT.Imm(asm.R0, r.maxLength, larger)}, take(r, "no data"), label(larger))
	}
	return slices.Concat(
		waitingBytes(), code{asm.JGT.Imm(asm.R0, maxDataBytes, "no data")}, sized,
		label("no data"), take(room{}, "lost"), label("reserved"),
	)
}

// put stores R0 in a field of the record.
func put(offset uintptr, size asm.Size) code {
	return code{asm.StoreMem(recordAt, int16(offset), asm.R0, size)}
}

// describe fills in the header. It goes on only if the record has room for bytes.
func (a assembler) describe() code {
	var h header
	unmapped := unsafe.Offsetof(h.unmapped)
	return slices.Concat(
		code{asm.Mov.Imm(asm.R0, 0)}, put(unsafe.Offsetof(h.dataBytes), asm.DWord),
		code{recall(asm.R0, endsSlot)}, put(unsafe.Offsetof(h.ends), asm.Word),
		code{asm.FnGetCurrentPidTgid.Call()}, put(unsafe.Offsetof(h.thread), asm.Word),
		code{recall(asm.R0, offsetSlot)}, put(unsafe.Offsetof(h.offset), asm.DWord),
		code{recall(asm.R0, lengthSlot)}, put(unsafe.Offsetof(h.length), asm.DWord),
		a.read(inodeSlot, a.inodeNumber, asm.DWord), put(unsafe.Offsetof(h.inode), asm.DWord),
		code{recall(asm.R0, maxPieceSlot), asm.JEq.Imm(asm.R0, 0, "filled")},
		code{recall(asm.R0, inodeSlot)}, put(unmapped+unsafe.Offsetof(h.unmapped.inodeAt), asm.DWord),
		code{recall(asm.R0, counterSlot)}, put(unmapped+unsafe.Offsetof(h.unmapped.counter), asm.DWord),
		code{recall(asm.R0, faultsSlot)}, put(unmapped+unsafe.Offsetof(h.unmapped.faults), asm.DWord),
		a.read(inodeSlot, a.inodeSize, asm.DWord), put(unsafe.Offsetof(h.size), asm.DWord),
		a.read(inodeSlot, a.mtimeSeconds, asm.DWord), put(unsafe.Offsetof(h.mtimeSeconds), asm.DWord),
		a.read(inodeSlot, a.mtimeNanos, asm.Word), put(unsafe.Offsetof(h.mtimeNanos), asm.Word),
		a.read(inodeSlot, a.ctimeSeconds, asm.DWord), put(unsafe.Offsetof(h.ctimeSeconds), asm.DWord),
		a.read(inodeSlot, a.ctimeNanos, asm.Word), put(unsafe.Offsetof(h.ctimeNanos), asm.Word),
	)
}

// submit wakes the reader only for a burst, since a wake-up costs more than the rest of a call.
func (a assembler) submit() code {
	const prefixBytes = unix.BPF_RINGBUF_HDR_SZ
	return slices.Concat(label("filled"), waitingBytes(), code{
		asm.Mov.Reg(asm.R1, asm.R0), recall(asm.R2, reservedSlot),
		asm.Sub.Reg(asm.R1, asm.R2), asm.Sub.Imm(asm.R1, prefixBytes),
		asm.RSh.Imm(asm.R0, burstShift), asm.RSh.Imm(asm.R1, burstShift),
		asm.Mov.Imm(asm.R2, unix.BPF_RB_NO_WAKEUP), asm.JEq.Reg(asm.R0, asm.R1, "submit"),
		asm.Mov.Imm(asm.R2, unix.BPF_RB_FORCE_WAKEUP),
		asm.Mov.Reg(asm.R1, recordAt).WithSymbol("submit"), asm.FnRingbufSubmit.Call(), asm.Ja.Label("end"),
	})
}
