package capture

import (
	"os"
	"syscall"
	"testing"

	"github.com/driftwell/driftwell/internal/state/volume"
	"github.com/driftwell/driftwell/internal/testkit"
)

func openDirect(flags int) call {
	return call{Op: "open", Path: "f", Flags: os.O_RDWR | os.O_CREATE | syscall.O_DIRECT | flags, Mode: 0o666}
}

func TestADirectWriteThatRunsOutOfRoomLeavesTheCopiesWithWhatTheAppSees(t *testing.T) {
	t.Parallel()
	const roomBytes = 300 << 10
	for name, flags := range map[string]int{"at an offset": 0, "appending": os.O_APPEND} {
		t.Run(name, func(t *testing.T) {
			p := startPrimary(t, newVolume(t, volume.Options{QuotaBytes: roomBytes + volume.BlockSize/2}), Options{})
			wantSize := func(size int) {
				t.Helper()
				p.commit()
				sameTree(t, "the cut", committedTree(t, p.volume), p.must(call{Op: "tree"}).Tree)
				if got := len(testkit.Must(readFile(p.head, "f"))); got != size {
					t.Fatalf("the file has %d bytes, and should have %d", got, size)
				}
			}
			p.must(openDirect(flags))
			p.mustFail(syscall.ENOSPC, call{Op: "write", Len: roomBytes + 512, Seed: 1})
			wantSize(0)
			p.must(call{Op: "write", Len: roomBytes - volume.BlockSize, Seed: 2})
			wantSize(roomBytes - volume.BlockSize)
			p.mustFail(syscall.ENOSPC, call{Op: "write", Offset: roomBytes - volume.BlockSize, Len: volume.BlockSize + 512})
			wantSize(roomBytes - volume.BlockSize)
		})
	}
}

// The overdraft is for writes that cannot be refused any more.
func TestDirectWritesLeaveTheOverdraftToCachedOnes(t *testing.T) {
	t.Parallel()
	const quotaBytes, overdraftBytes, stepBytes = 2 << 20, 2 << 20, 64 << 10
	p := startPrimary(t, newVolume(t, volume.Options{QuotaBytes: quotaBytes}), Options{OverdraftBytes: overdraftBytes})
	p.must(openDirect(0), create(1, "log"))
	func() {
		p.flushMu.Lock() // keeps the probe from flushing first
		defer p.flushMu.Unlock()
		p.must(call{Op: "write", Slot: 1, Len: stepBytes, Seed: 1})
		for next := (call{Op: "write", Len: stepBytes, Seed: 2}); p.try(next).Errno == 0; {
			next.Offset += stepBytes
		}
	}()
	p.commit()
	sameTree(t, "the cut", committedTree(t, p.volume), p.must(call{Op: "tree"}).Tree)
}
