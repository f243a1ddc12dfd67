package locks

// The kernel passes no flock on a directory to FUSE, and cannot be asked about one. So a second program keeps a map of
// the open directories that have a write lock, and records each grant as the first does.

import (
	"errors"
	"slices"
	"sync/atomic"
	"unsafe"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/asm"
	"golang.org/x/sys/unix"
)

const (
	// flockTracepoint is passed the same as [tracepoint], for each flock that the kernel serves itself. That includes
	// the release at an open file's last close.
	flockTracepoint = "flock_lock_inode"
	// maxHolders bounds the write locks on the directories of all mounts.
	maxHolders = 1 << 14
)

// holder is a key of that map. File is the kernel's address of the open directory.
type holder struct{ File, Inode, Device uint64 }

const (
	holderSlot       = scratchSlot - int16(unsafe.Sizeof(holder{}))
	holderFileSlot   = holderSlot + int16(unsafe.Offsetof(holder{}.File))
	holderInodeSlot  = holderSlot + int16(unsafe.Offsetof(holder{}.Inode))
	holderDeviceSlot = holderSlot + int16(unsafe.Offsetof(holder{}.Device))
)

// keepHolders goes before [layout.program]. Any request but a write lock's grant leaves its open file without one.
func (l layout) keepHolders(accounts, holders *ebpf.Map) code {
	const argumentsAt = asm.R9
	withKey := func(m *ebpf.Map, slot int16) code {
		return code{asm.LoadMapPtr(asm.R1, m.FD()), asm.Mov.Reg(asm.R2, asm.RFP), asm.Add.Imm(asm.R2, int32(slot))}
	}
	return slices.Concat(
		code{
			asm.Mov.Reg(argumentsAt, asm.R1),
			asm.LoadMem(inodeAt, asm.R1, inodeArgument, asm.DWord), asm.LoadMem(lockAt, asm.R1, lockArgument, asm.DWord),
		},
		copyField(holderFileSlot, asm.DWord, lockAt, l.lockFile),
		copyField(holderInodeSlot, asm.DWord, inodeAt, l.inodeNumber),
		loadField(asm.DWord, inodeAt, l.inodeSuper), loadField(asm.Word, asm.R0, l.superDevice),
		code{
			asm.StoreMem(asm.RFP, holderDeviceSlot, asm.R0, asm.DWord), asm.StoreMem(asm.RFP, deviceSlot, asm.R0, asm.Word),
			asm.LoadMem(asm.R0, argumentsAt, resultArgument, asm.DWord), asm.JNE.Imm32(asm.R0, 0, "released"),
		},
		loadField(asm.Byte, lockAt, l.lockType), code{asm.JEq.Imm(asm.R0, unix.F_WRLCK, "granted")},
		labelled("released", withKey(holders, holderSlot)), code{asm.FnMapDeleteElem.Call(), asm.Ja.Label("end")},
		labelled("granted", withKey(accounts, deviceSlot)),
		code{
			asm.FnMapLookupElem.Call(), asm.JEq.Imm(asm.R0, 0, "end"), asm.Mov.Reg(accountAt, asm.R0),
			asm.LoadMem(asm.R0, accountAt, int16(unsafe.Offsetof(account{}.isWatched)), asm.Word),
			asm.JEq.Imm(asm.R0, 0, "end"),
		},
		withKey(holders, holderSlot),
		code{
			asm.Mov.Reg(asm.R3, asm.R2), asm.Mov.Imm(asm.R4, unix.BPF_ANY), // The value means nothing.
			asm.FnMapUpdateElem.Call(), asm.JEq.Imm(asm.R0, 0, "kept"),
			asm.StoreImm(accountAt, int16(unsafe.Offsetof(account{}.lacksHolder)), 1, asm.Word),
		},
		labelled("kept", code{asm.Mov.Reg(asm.R1, argumentsAt)}),
	)
}

// holdersOn may list a holder twice, if others go meanwhile.
func (t *tracer) holdersOn(device uint32) (found []holder, err error) {
	var h holder
	var unused uint8
	all := t.holders.Iterate()
	for all.Next(&h, &unused) {
		if h.Device == uint64(device) {
			found = append(found, h)
		}
	}
	return found, all.Err()
}

// forgetHolders drops any that an earlier mount of the device has left, because the program was skipped at its release.
func (t *tracer) forgetHolders(device uint32) error {
	atomic.StoreUint32(&t.accounts[device].lacksHolder, 0)
	stale, err := t.holdersOn(device)
	for _, h := range stale {
		if failed := t.holders.Delete(&h); !errors.Is(failed, ebpf.ErrKeyNotExist) {
			err = errors.Join(err, failed)
		}
	}
	return err
}

// HeldOnDirectories returns the write locks that are held there, of those that [Watch.Taken] has reported.
// If it cannot tell, it makes one up. The Watch may be nil.
func (w *Watch) HeldOnDirectories() (held []Lock) {
	if w == nil || !w.mayHoldDirectory.Swap(false) {
		return nil
	}
	holders, err := w.tracer.holdersOn(w.device)
	if err != nil || atomic.LoadUint32(&w.tracer.accounts[w.device].lacksHolder) != 0 {
		const rootInode = 1
		holders = append(holders, holder{Inode: rootInode})
	}
	for _, h := range holders {
		held = append(held, wholeFile(h.Inode, true))
		w.mayHoldDirectory.Store(true)
	}
	return held
}
