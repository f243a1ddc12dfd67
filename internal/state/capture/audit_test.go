package capture

import (
	"fmt"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/driftwell/driftwell/internal/state/volume"
	"github.com/driftwell/driftwell/internal/testkit"
)

// writeJustNow makes a logged write to a block of "f", which stays recent however slowly the test runs.
func (p *primary) writeJustNow(block int64) volume.Inode {
	inode := testkit.Must(p.head.Lookup(volume.RootInode, "f")).Inode
	p.must(call{Op: "write", Offset: block * volume.BlockSize, Text: "older"})
	p.fs.log.read(false)
	p.fs.log.with(func() {
		p.fs.log.files[inode].unconfirmed[block] = unconfirmedBlock{writtenAt: time.Now().Add(time.Hour)}
	})
	return inode
}

func TestTheWritebackOfACallThatTheLogLacksIsKept(t *testing.T) {
	p := startLogged(t, newVolume(t, volume.Options{}), Options{})
	p.cacheInFull()
	p.must(create(1, "flood"))
	func() {
		p.flushMu.Lock() // A probe would notice the loss first.
		defer p.flushMu.Unlock()
		p.writeJustNow(0)
		p.fs.log.with(func() { // as if the node had no processor
			p.must(call{Op: "write", Slot: 1, Text: "flood", Repeat: 150_000}, call{Op: "write", Text: "newer"})
		})
		p.must(call{Op: "writeback"})
	}()
	p.commitAndCompare()
	if p.Stats().LogDifferences > 0 {
		t.Error("the log was blamed for a call that it had said it lacked")
	}
}

func TestAWritebackThatDiffersIsKeptWhileAnyCallIsRunning(t *testing.T) {
	p := startLogged(t, newVolume(t, volume.Options{}), Options{})
	inode := p.writeJustNow(2)
	p.fs.log.with(func() { p.fs.log.count(p.fs.log.files[inode], +1) })
	if p.fs.log.hasBytes(inode, []byte("newer"), 2*volume.BlockSize) {
		t.Error("it was dropped, though it may be the only news of the call")
	}
}

// submitWrite writes to the start of a file with io_submit, and waits for that.
func submitWrite(fd int, data []byte) error {
	var context uintptr
	if _, _, errno := unix.Syscall(unix.SYS_IO_SETUP, 1, uintptr(unsafe.Pointer(&context)), 0); errno != 0 {
		return errno
	}
	request := &struct { // the kernel's iocb
		_                 [2]uint64
		command, priority uint16
		fd                uint32
		buffer            *byte
		bytes             int
		_                 [3]uint64
	}{command: 1, fd: uint32(fd), buffer: &data[0], bytes: len(data)}
	submitted, _, why := unix.Syscall(unix.SYS_IO_SUBMIT, context, 1, uintptr(unsafe.Pointer(&request)))
	if _, _, errno := unix.Syscall(unix.SYS_IO_DESTROY, context, 0, 0); submitted != 1 || errno != 0 {
		return fmt.Errorf("io_submit gave %w, and io_destroy %w", why, errno)
	}
	return nil
}
