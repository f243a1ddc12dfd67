// Package unanswered tells which threads have queued a write that the kernel sends through its cache, and whose
// request has not reached the mount. The kernel withdraws the request of a thread that is killed, and tells nobody.
//
// One program serves the whole process, from the first [NewWatch] on. The package starts no goroutines.
package unanswered

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/asm"
	"github.com/cilium/ebpf/btf"
	"github.com/cilium/ebpf/link"
	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/driftwell/driftwell/internal/state/capture/bpf"
	"github.com/driftwell/driftwell/internal/state/capture/fusedev"
)

// maxWriters bounds the table. Nobody removes the writers of mounts that are not watched, so the oldest make room.
const maxWriters = 1 << 14

// writer is a key of the table, whose values are node IDs. A FUSE mount's device has the major number zero.
type writer struct{ Device, Thread uint32 }

type tracer struct {
	table    *ebpf.Map
	attached link.Link
}

var machineTracer = sync.OnceValues(func() (*tracer, error) {
	table, err := ebpf.NewMap(&ebpf.MapSpec{Type: ebpf.LRUHash, KeySize: 8, ValueSize: 8, MaxEntries: maxWriters})
	if err != nil {
		return nil, fmt.Errorf("make a table of writers: %w", err)
	}
	attached, err := attach(table)
	if err != nil {
		return nil, errors.Join(err, table.Close())
	}
	return &tracer{table, attached}, nil
})

func attach(table *ebpf.Map) (link.Link, error) {
	instructions, err := program(table)
	if err != nil {
		return nil, err
	}
	loaded, err := bpf.Load("unanswered", instructions)
	if err != nil {
		return nil, err
	}
	defer func() { _ = loaded.Close() }() // The link keeps it.
	return link.AttachRawTracepoint(link.RawTracepointOptions{Name: "fuse_request_send", Program: loaded})
}

// program is given a request. It notes a write that is no writeback and, unlike a direct one, names no lock's owner.
func program(table *ebpf.Map) (asm.Instructions, error) {
	types, err := bpf.ReadTypes()
	if err != nil {
		return nil, err
	}
	const request, slot, device, thread, node = asm.R6, -8, -16, -12, -24
	const writeFlags = 20 // in fuse_write_in
	through, toConnection := "fuse_mount", "fc"
	if types.TypeByName("fuse_chan", new(*btf.Struct)) == nil {
		through, toConnection = "fuse_chan", "conn"
	}
	firstArgument := types.Offset("fuse_args", 8, "in_args") + types.Offset("fuse_in_arg", 8, "value")
	type code = asm.Instructions
	return slices.Concat(
		code{asm.LoadMem(request, asm.R1, 0, asm.DWord)},
		bpf.LoadField(slot, asm.Word, request, types.Offset("fuse_req", 4, "in.h.opcode")),
		code{asm.JNE.Imm(asm.R0, int32(fusedev.OpWrite), "end")},
		bpf.LoadField(slot, asm.DWord, request, types.Offset("fuse_req", 8, "args")),
		bpf.LoadField(slot, asm.DWord, asm.R0, firstArgument), bpf.LoadField(slot, asm.Word, asm.R0, writeFlags),
		code{asm.JSet.Imm(asm.R0, fuse.WRITE_CACHE|fuse.WRITE_LOCKOWNER, "end")},
		bpf.LoadField(slot, asm.DWord, request, types.Offset("fuse_req", 8, "chan", "fm")),
		bpf.LoadField(slot, asm.DWord, asm.R0, types.Offset(through, 8, toConnection)),
		bpf.CopyField(device, asm.Word, asm.R0, types.Offset("fuse_conn", 4, "dev")),
		bpf.CopyField(thread, asm.Word, request, types.Offset("fuse_req", 4, "in.h.pid")),
		bpf.CopyField(node, asm.DWord, request, types.Offset("fuse_req", 8, "in.h.nodeid")),
		code{
			asm.LoadMapPtr(asm.R1, table.FD()), asm.Mov.Reg(asm.R2, asm.RFP), asm.Add.Imm(asm.R2, device),
			asm.Mov.Reg(asm.R3, asm.RFP), asm.Add.Imm(asm.R3, node), asm.Mov.Imm(asm.R4, unix.BPF_ANY),
			asm.FnMapUpdateElem.Call(), asm.Mov.Imm(asm.R0, 0).WithSymbol("end"), asm.Return(),
		},
	), types.Err()
}

// Watch has the writers of one mount. It is safe for concurrent use, needs no closing, and knows none if it is nil.
type Watch struct {
	table  *ebpf.Map
	device uint32
}

// NewWatch takes the minor number of a mount's device. It needs Linux 6.12, with BPF, BTF, and FUSE built in.
// The first call takes a fraction of a second.
func NewWatch(device uint32) (*Watch, error) {
	t, err := machineTracer()
	if err != nil {
		return nil, err
	}
	w := &Watch{t.table, device}
	earlier, err := w.Writers() // Another mount may have had that number.
	if err != nil {
		return nil, err
	}
	for thread := range earlier {
		w.NoteArrival(thread)
	}
	return w, nil
}

// NoteArrival must be told of each such request before it is answered.
func (w *Watch) NoteArrival(thread uint32) {
	if w != nil {
		_ = w.table.Delete(writer{w.device, thread}) // It fails only if there is no such entry.
	}
}

// Writers returns the node ID of each thread's request that has not arrived.
func (w *Watch) Writers() (map[uint32]uint64, error) {
	if w == nil {
		return nil, nil
	}
	// Unlike an iteration, a batch does not begin again whenever an entry is removed.
	all, nodes, ours := make([]writer, maxWriters), make([]uint64, maxWriters), map[uint32]uint64{}
	n, err := w.table.BatchLookup(new(ebpf.MapBatchCursor), all, nodes, nil)
	if err != nil && !errors.Is(err, ebpf.ErrKeyNotExist) { // which means that there are no more
		return nil, fmt.Errorf("read the table of writers: %w", err)
	}
	for i, each := range all[:n] {
		if each.Device == w.device {
			ours[each.Thread] = nodes[i]
		}
	}
	return ours, nil
}
