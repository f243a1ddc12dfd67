package container

// Until the node has received a held sync, a signal withdraws it. The kernel makes the call again after the handler,
// but only if that has SA_RESTART. Otherwise the call returns, and the node never hears of it. So a small program
// counts the signals that a container's processes take with such a handler, each before the handler runs.

import (
	"errors"
	"fmt"
	"sync"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/asm"
	"github.com/cilium/ebpf/link"

	"github.com/driftwell/driftwell/internal/container/cgroup"
)

// maxGroupDepth is how far from the root a container's control group may lie.
const maxGroupDepth = 64

// interruptionCounter lasts as long as the process.
type interruptionCounter struct {
	// counts is by control group. Each covers the groups beneath it, which are those of sidecars and commands.
	counts   *ebpf.Map
	attached link.Link
}

var countInterruptions = sync.OnceValues(func() (*interruptionCounter, error) {
	if !cgroup.HaveIDs() {
		return nil, errors.New("the cgroup v2 hierarchy is not mounted")
	}
	counts, err := newGroupCounts()
	if err != nil {
		return nil, err
	}
	program, err := ebpf.NewProgram(&ebpf.ProgramSpec{
		Name: "driftwell", Type: ebpf.RawTracepoint, Instructions: interruptionProgram(counts),
		License: "Dual BSD/GPL", // The kernel lets no other read its memory.
	})
	if err != nil {
		return nil, errors.Join(fmt.Errorf("load a program: %w", err), counts.Close())
	}
	defer func() { _ = program.Close() }() // The link keeps it.
	// The kernel passes this point with interrupts off, and so never skips a raw program there.
	attached, err := link.AttachRawTracepoint(link.RawTracepointOptions{Name: "signal_deliver", Program: program})
	if err != nil {
		return nil, errors.Join(fmt.Errorf("attach a program to signal_deliver: %w", err), counts.Close())
	}
	return &interruptionCounter{counts, attached}, nil
})

// interruptionProgram is given the signal's action as its third argument, which begins with a handler and flags.
func interruptionProgram(counts *ebpf.Map) asm.Instructions {
	const actionArgument, actionBytes = 16, 16
	const handler, flags, group = -16, -8, -24       // on the stack
	const ignoreHandler, restartFlag = 1, 0x10000000 // SIG_IGN, which follows SIG_DFL, and SA_RESTART
	code := asm.Instructions{
		asm.LoadMem(asm.R3, asm.R1, actionArgument, asm.DWord), asm.Mov.Imm(asm.R2, actionBytes),
		asm.Mov.Reg(asm.R1, asm.RFP), asm.Add.Imm(asm.R1, handler), asm.FnProbeReadKernel.Call(),
		asm.LoadMem(asm.R0, asm.RFP, handler, asm.DWord), asm.JLE.Imm(asm.R0, ignoreHandler, "end"),
		asm.LoadMem(asm.R0, asm.RFP, flags, asm.DWord), asm.JSet.Imm(asm.R0, restartFlag, "end"),
	}
	for depth := range int32(maxGroupDepth) {
		code = append(code,
			asm.Mov.Imm(asm.R1, depth), asm.FnGetCurrentAncestorCgroupId.Call(), asm.JEq.Imm(asm.R0, 0, "end"),
			asm.StoreMem(asm.RFP, group, asm.R0, asm.DWord),
			asm.LoadMapPtr(asm.R1, counts.FD()), asm.Mov.Reg(asm.R2, asm.RFP), asm.Add.Imm(asm.R2, group),
			asm.FnMapLookupElem.Call(), asm.JNE.Imm(asm.R0, 0, "count"))
	}
	return append(code, asm.Ja.Label("end"),
		asm.Mov.Imm(asm.R1, 1).WithSymbol("count"), asm.StoreXAdd(asm.R0, asm.R1, asm.DWord),
		asm.Mov.Imm(asm.R0, 0).WithSymbol("end"), asm.Return())
}

// CheckHeldSyncs reports why, on this machine, a signal could end a held sync unnoticed.
func CheckHeldSyncs() error {
	_, err := countInterruptions()
	return err
}

// followInterruptions must come before any process of the container runs.
func (c *Container) followInterruptions() {
	if !c.config.HoldSyncs {
		return
	}
	if counter, err := countInterruptions(); err == nil { // Otherwise the count says that it is incomplete.
		c.syncs.interruptions.follow(counter.counts, c.cgroup)
	}
}

// Interruptions returns how many signals could have ended a sync before the holder heard of it, and whether syncs
// are held and all such signals were counted.
func (c *Container) Interruptions() (total uint64, counted bool) {
	return c.syncs.interruptions.count()
}
