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

// capacities are the sizes in which room for a call's bytes is reserved, since the verifier wants a constant.
var capacities = []int32{128, 1 << 10, 4 << 10, 8 << 10, 16 << 10, MaxCallBytes}

// header begins each record. The bytes of the call follow it.
type header struct {
	inode uint64
	// count is what a call that begins was asked to write, or what one that ends returns.
	count int64
	// position is the file's size if it appends, else the offset that a pwrite names, else the descriptor's position.
	position int64
	size     int64

	mtimeSeconds, ctimeSeconds int64
	mtimeNanos, ctimeNanos     uint32

	thread, call uint32
	openFlags    uint32
	dataBytes    uint32
	ends         uint32
	_            uint32
}

const headerBytes = int32(unsafe.Sizeof(header{}))

// The programs keep these on their stack. Each has eight bytes.
const (
	scratchSlot int16 = -8 * (iota + 1)
	callSlot
	countSlot
	descriptorSlot
	deviceSlot
	fileSlot
	inodeSlot
	dataBytesSlot
	reservedSlot
)

// These registers keep their values across calls of helpers.
const (
	registersAt = asm.R6 // the app's registers, in the kernel's memory
	ringAt      = asm.R7
	recordAt    = asm.R8
)

type code = asm.Instructions

// assembler writes the program for the entry to a call, or the one for its exit. They keep no state between them:
// each finds the file by itself, and the reader checks that they agree.
type assembler struct {
	layout
	rings, losses *ebpf.Map
	ends          bool
}

func (a assembler) program() code {
	var submissions code
	if !a.ends {
		submissions = a.inspectSubmissions()
	}
	return slices.Concat(
		a.chooseCall(), a.findFile("end"), a.reserve(), a.describe(), a.copyData(), a.submit(), submissions,
		a.countLoss(), label("end"), code{asm.Return()},
	)
}

func label(name string) code { return code{asm.Mov.Imm(asm.R0, 0).WithSymbol(name)} }

func recall(to asm.Register, slot int16) asm.Instruction {
	return asm.LoadMem(to, asm.RFP, slot, asm.DWord)
}

func keep(slot int16) asm.Instruction { return asm.StoreMem(asm.RFP, slot, asm.R0, asm.DWord) }

// follow replaces the address in R0 with the value at an offset from it. A read that fails gives zero.
func follow(offset int32, size asm.Size) code {
	return code{
		asm.Mov.Reg(asm.R3, asm.R0), asm.Add.Imm(asm.R3, offset),
		asm.Mov.Reg(asm.R1, asm.RFP), asm.Add.Imm(asm.R1, int32(scratchSlot)),
		asm.Mov.Imm(asm.R2, int32(size.Sizeof())), asm.FnProbeReadKernel.Call(),
		asm.LoadMem(asm.R0, asm.RFP, scratchSlot, size),
	}
}

// read puts in R0 a field of the structure whose address is in a slot.
func read(slot int16, offset int32, size asm.Size) code {
	return slices.Concat(code{recall(asm.R0, slot)}, follow(offset, size))
}

// argument puts an argument of the call in R0. On amd64 the registers still have them at its exit.
func (a assembler) argument(i int) code {
	return slices.Concat(code{asm.Mov.Reg(asm.R0, registersAt)}, follow(a.arguments[i], asm.DWord))
}

// lookUpDevice puts in R0 what a map has for the file's device, or jumps.
func lookUpDevice(in *ebpf.Map, otherwise string) code {
	return code{
		asm.LoadMapPtr(asm.R1, in.FD()), asm.Mov.Reg(asm.R2, asm.RFP), asm.Add.Imm(asm.R2, int32(deviceSlot)),
		asm.FnMapLookupElem.Call(), asm.JEq.Imm(asm.R0, 0, otherwise),
	}
}

// chooseCall ends unless the call is watched, and puts its descriptor in R0. Every call on the machine runs its
// first part.
func (a assembler) chooseCall() code {
	// The tracepoint's second argument is the call's number at its entry, and its result at its exit.
	number := code{asm.LoadMem(registersAt, asm.R1, 0, asm.DWord), asm.LoadMem(asm.R0, asm.R1, 8, asm.DWord)}
	if a.ends {
		number = slices.Concat(number,
			code{keep(countSlot), asm.Mov.Reg(asm.R0, registersAt)}, follow(a.callNumber, asm.DWord))
	}
	var jumps, cases code
	for _, call := range watchedCalls {
		jumps = append(jumps, asm.JEq.Imm(asm.R0, call.number, call.name))
		cases = append(cases, label(call.name)...)
		if call.number == unix.SYS_MMAP { // MAP_SHARED_VALIDATE has the bit of MAP_SHARED too.
			cases = slices.Concat(cases, a.argument(3), code{
				asm.And.Imm(asm.R0, unix.MAP_SHARED|unix.MAP_ANONYMOUS), asm.JNE.Imm(asm.R0, unix.MAP_SHARED, "end"),
			})
		}
		cases = slices.Concat(cases, a.argument(call.fileArgument), code{asm.Ja.Label("chosen")})
	}
	if !a.ends {
		jumps = append(jumps, asm.JEq.Imm(asm.R0, unix.SYS_IO_SUBMIT, "io_submit"))
	}
	// The kernel ignores the upper half of a call's number, and of a descriptor.
	lowerHalf := asm.Mov.Reg32(asm.R0, asm.R0)
	return slices.Concat(
		number, code{lowerHalf, keep(callSlot)}, jumps, code{asm.Ja.Label("end")},
		cases, code{lowerHalf.WithSymbol("chosen")},
	)
}

// findFile jumps unless the descriptor in R0 can write to a regular file on a watched mount.
func (a assembler) findFile(otherwise string) code {
	const writable = 2 // FMODE_WRITE
	return slices.Concat(
		code{keep(descriptorSlot), asm.FnGetCurrentTask.Call()},
		follow(a.taskFiles, asm.DWord), follow(a.filesTable, asm.DWord), code{keep(fileSlot)},
		follow(a.tableLength, asm.Word),
		code{recall(asm.R1, descriptorSlot), asm.JGE.Reg(asm.R1, asm.R0, otherwise)},
		read(fileSlot, a.tableFiles, asm.DWord),
		code{recall(asm.R1, descriptorSlot), asm.LSh.Imm(asm.R1, 3), asm.Add.Reg(asm.R0, asm.R1)},
		follow(0, asm.DWord), code{asm.JEq.Imm(asm.R0, 0, otherwise), keep(fileSlot)},
		follow(a.fileInode, asm.DWord), code{keep(inodeSlot)},
		follow(a.inodeMode, asm.Half),
		code{asm.And.Imm(asm.R0, unix.S_IFMT), asm.JNE.Imm(asm.R0, unix.S_IFREG, otherwise)},
		read(inodeSlot, a.inodeSuper, asm.DWord), follow(a.superDevice, asm.Word), code{keep(deviceSlot)},
		lookUpDevice(a.rings, otherwise), code{asm.Mov.Reg(ringAt, asm.R0)},
		read(fileSlot, a.fileMode, asm.Word), code{asm.And.Imm(asm.R0, writable), asm.JEq.Imm(asm.R0, 0, otherwise)},
	)
}

func waitingBytes() code {
	return code{asm.Mov.Reg(asm.R1, ringAt), asm.Mov.Imm(asm.R2, unix.BPF_RB_AVAIL_DATA), asm.FnRingbufQuery.Call()}
}

// reserve takes the record's place in the log, with room for the call's bytes if they can be logged.
// They are not while the file has a shared mapping through which the app could store.
func (a assembler) reserve() code {
	var count code
	if !a.ends {
		count = slices.Concat(a.argument(2), code{keep(countSlot)})
	}
	take := func(capacity int32, otherwise string) code {
		return code{
			asm.Mov.Imm(asm.R0, headerBytes+capacity), keep(reservedSlot),
			asm.Mov.Reg(asm.R1, ringAt), asm.Mov.Imm(asm.R2, headerBytes+capacity), asm.Mov.Imm(asm.R3, 0),
			asm.FnRingbufReserve.Call(), asm.JEq.Imm(asm.R0, 0, otherwise),
			asm.Mov.Reg(recordAt, asm.R0), asm.Ja.Label("reserved"),
		}
	}
	var sized code
	for _, capacity := range capacities {
		larger := fmt.Sprint("over ", capacity)
		sized = slices.Concat(sized,
			code{recall(asm.R0, countSlot), asm.JGT.Imm(asm.R0, capacity, larger), keep(dataBytesSlot)},
			take(capacity, "no data"), label(larger))
	}
	return slices.Concat(
		count,
		code{recall(asm.R0, callSlot), asm.JEq.Imm(asm.R0, unix.SYS_WRITE, "plain")},
		code{asm.JNE.Imm(asm.R0, unix.SYS_PWRITE64, "no data")},
		label("plain"), read(inodeSlot, a.inodeMappings, asm.Word), code{asm.JNE.Imm(asm.R0, 0, "no data")},
		waitingBytes(), code{asm.JGT.Imm(asm.R0, maxDataBytes, "no data")}, sized,
		label("no data"), code{keep(dataBytesSlot)}, take(0, "lost"), label("reserved"),
	)
}

// put stores R0 in a field of the record.
func put(offset uintptr, size asm.Size) code {
	return code{asm.StoreMem(recordAt, int16(offset), asm.R0, size)}
}

// describe fills in the header.
func (a assembler) describe() code {
	var h header
	var ends int32
	var outcome code
	if a.ends {
		ends, outcome = 1, slices.Concat(
			read(inodeSlot, a.inodeSize, asm.DWord), put(unsafe.Offsetof(h.size), asm.DWord),
			read(inodeSlot, a.mtimeSeconds, asm.DWord), put(unsafe.Offsetof(h.mtimeSeconds), asm.DWord),
			read(inodeSlot, a.mtimeNanos, asm.Word), put(unsafe.Offsetof(h.mtimeNanos), asm.Word),
			read(inodeSlot, a.ctimeSeconds, asm.DWord), put(unsafe.Offsetof(h.ctimeSeconds), asm.DWord),
			read(inodeSlot, a.ctimeNanos, asm.Word), put(unsafe.Offsetof(h.ctimeNanos), asm.Word),
		)
	}
	return slices.Concat(
		outcome,
		code{asm.Mov.Imm(asm.R0, ends)}, put(unsafe.Offsetof(h.ends), asm.Word),
		code{asm.FnGetCurrentPidTgid.Call()}, put(unsafe.Offsetof(h.thread), asm.Word),
		code{recall(asm.R0, callSlot)}, put(unsafe.Offsetof(h.call), asm.Word),
		code{recall(asm.R0, countSlot)}, put(unsafe.Offsetof(h.count), asm.DWord),
		read(inodeSlot, a.inodeNumber, asm.DWord), put(unsafe.Offsetof(h.inode), asm.DWord),
		read(fileSlot, a.fileFlags, asm.Word), put(unsafe.Offsetof(h.openFlags), asm.Word),
		code{asm.JSet.Imm(asm.R0, unix.O_APPEND, "appends")},
		code{recall(asm.R0, callSlot), asm.JEq.Imm(asm.R0, unix.SYS_PWRITE64, "offset")},
		read(fileSlot, a.filePosition, asm.DWord), code{asm.Ja.Label("placed")},
		label("offset"), a.argument(3), code{asm.Ja.Label("placed")},
		label("appends"), read(inodeSlot, a.inodeSize, asm.DWord),
		code{asm.StoreMem(recordAt, int16(unsafe.Offsetof(h.position)), asm.R0, asm.DWord).WithSymbol("placed")},
	)
}

// copyData leaves the record without bytes if a page of the app's buffer is not in memory.
func (a assembler) copyData() code {
	length := unsafe.Offsetof(header{}.dataBytes)
	return slices.Concat(
		code{recall(asm.R0, dataBytesSlot)}, put(length, asm.Word), code{asm.JEq.Imm(asm.R0, 0, "copied")},
		a.argument(1), code{
			asm.Mov.Reg(asm.R3, asm.R0), asm.Mov.Reg(asm.R1, recordAt), asm.Add.Imm(asm.R1, headerBytes),
			recall(asm.R2, dataBytesSlot), asm.FnProbeReadUser.Call(), asm.JEq.Imm(asm.R0, 0, "copied"), asm.Mov.Imm(asm.R0, 0),
		}, put(length, asm.Word), label("copied"),
	)
}

// submit wakes the reader only for a burst, since a wake-up costs more than the rest of a call.
func (a assembler) submit() code {
	const prefixBytes = unix.BPF_RINGBUF_HDR_SZ
	return slices.Concat(waitingBytes(), code{
		asm.Mov.Reg(asm.R1, asm.R0), recall(asm.R2, reservedSlot),
		asm.Sub.Reg(asm.R1, asm.R2), asm.Sub.Imm(asm.R1, prefixBytes),
		asm.RSh.Imm(asm.R0, burstShift), asm.RSh.Imm(asm.R1, burstShift),
		asm.Mov.Imm(asm.R2, unix.BPF_RB_NO_WAKEUP), asm.JEq.Reg(asm.R0, asm.R1, "submit"),
		asm.Mov.Imm(asm.R2, unix.BPF_RB_FORCE_WAKEUP),
		asm.Mov.Reg(asm.R1, recordAt).WithSymbol("submit"), asm.FnRingbufSubmit.Call(), asm.Ja.Label("end"),
	})
}

func (a assembler) countLoss() code {
	return slices.Concat(label("lost"), lookUpDevice(a.losses, "end"),
		code{asm.Mov.Imm(asm.R1, 1), asm.StoreXAdd(asm.R0, asm.R1, asm.DWord)})
}
