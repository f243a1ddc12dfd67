package writelog

import (
	"slices"

	"github.com/cilium/ebpf/asm"
	"golang.org/x/sys/unix"
)

const (
	// maxSubmissions is how many of the requests of one io_submit the program looks at.
	maxSubmissions = 128
	// anyDevice has no mount. Its losses are those of every log.
	anyDevice = 0

	// These are of the kernel's struct iocb. The descriptor follows the command and a priority.
	commandOffset                  = 16
	writeCommand, writeManyCommand = 1, 8
)

// inspectSubmissions runs at the entry to io_submit. The log cannot follow an asynchronous write into a watched file's
// cached pages, so it counts a loss before the kernel acts. Direct writes need none, since they reach the mount as
// requests.
func (a assembler) inspectSubmissions() code {
	const index = asm.R9
	// fetch replaces an address in the app's memory, in R0, with the eight bytes there.
	fetch := code{
		asm.Mov.Reg(asm.R3, asm.R0), asm.Mov.Reg(asm.R1, asm.RFP), asm.Add.Imm(asm.R1, int32(scratchSlot)),
		asm.Mov.Imm(asm.R2, 8), asm.FnProbeReadUser.Call(), asm.JNE.Imm(asm.R0, 0, "unknown file"),
		recall(asm.R0, scratchSlot),
	}
	return slices.Concat(
		code{asm.Mov.Imm(index, -1).WithSymbol("io_submit"), asm.Add.Imm(index, 1).WithSymbol("next request")},
		a.argument(1), code{asm.JSGE.Reg(index, asm.R0, "end"), asm.JSGE.Imm(index, maxSubmissions, "unknown file")},
		a.argument(2), code{asm.Mov.Reg(asm.R1, index), asm.LSh.Imm(asm.R1, 3), asm.Add.Reg(asm.R0, asm.R1)},
		fetch, code{asm.Add.Imm(asm.R0, commandOffset)}, fetch,
		code{
			asm.And.Imm(asm.R0, 0xffff),
			asm.JEq.Imm(asm.R0, writeCommand, "writes"), asm.JNE.Imm(asm.R0, writeManyCommand, "next request"),
			asm.LoadMem(asm.R0, asm.RFP, scratchSlot+4, asm.Word).WithSymbol("writes"),
		},
		a.findFile("next request"),
		read(fileSlot, a.fileFlags, asm.Word),
		code{asm.JSet.Imm(asm.R0, unix.O_DIRECT, "next request"), asm.Ja.Label("lost")},
		code{asm.Mov.Imm(asm.R0, anyDevice).WithSymbol("unknown file"), keep(deviceSlot), asm.Ja.Label("lost")},
	)
}
