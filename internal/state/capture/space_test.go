package capture

import (
	"os"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/driftwell/driftwell/internal/state/volume"
)

func TestAnAppWithoutRoomIsToldAndLosesNothing(t *testing.T) {
	const roomBytes, pieceBytes = 4 << 20, 256 << 10
	var crowded atomic.Bool
	for cause, quotaBytes := range map[string]int64{"quota": roomBytes, "node": 0} {
		t.Run(cause, func(t *testing.T) {
			crowded.Store(quotaBytes == 0)
			p := startPrimary(t, newVolume(t, volume.Options{QuotaBytes: quotaBytes}), Options{
				OverdraftBytes: UsualOverdraftBytes, Crowded: func(used int64) bool { return crowded.Load() && used > roomBytes },
			})
			p.must(create(0, "f"))
			grow := call{Op: "write", Len: pieceBytes, Seed: 1}
			for ; p.try(grow).Errno == 0; grow.Offset += pieceBytes {
				if grow.Offset > UsualOverdraftBytes {
					t.Fatal("it was never told")
				}
			}
			p.mustFail(syscall.ENOSPC, grow)
			p.mustFail(syscall.ENOSPC, call{Op: "open", Slot: 1, Path: "new", Flags: os.O_CREATE})
			p.must(call{Op: "read", Offset: grow.Offset - 1, Len: pieceBytes}, call{Op: "write", Text: "in place"})
			p.commit()
			if saved, err := readFile(p.head, "f"); err != nil || int64(len(saved)) != grow.Offset || string(saved[:8]) != "in place" {
				t.Fatalf("%d bytes were accepted, and %d saved: %v", grow.Offset, len(saved), err)
			}

			p.must(call{Op: "ftruncate"}, call{Op: "write", Len: pieceBytes}, create(1, "new"))
			p.commit()
		})
	}
}

func TestAnAppCannotUseUpTheFlushersDescriptors(t *testing.T) {
	nodes := newNodeTable(false)
	var last uint64
	for inode := volume.RootInode + 1; !nodes.crowded(); inode++ {
		nodes.remember(volume.Attr{Inode: inode, Mode: syscall.S_IFREG}, volume.RootInode, "f")
		last = nodes.open(inode, true)
	}
	if nodes.release(last); nodes.crowded() || nodes.countTracked() != maxTracked-1 {
		t.Errorf("%d files are tracked", nodes.countTracked())
	}
}

func TestOpenDirectoriesCannotUseUpTheNodesMemory(t *testing.T) {
	nodes, listing := newNodeTable(false), make([]volume.Entry, maxListed/4+1)
	var handles []uint64
	for kept := true; kept; kept = nodes.keepListing(handles[len(handles)-1], listing) {
		if handles = append(handles, nodes.open(volume.RootInode, false)); len(handles) > 5 {
			t.Fatal("there is no end to it")
		}
	}
	if nodes.release(handles[0]); !nodes.keepListing(handles[len(handles)-1], listing) {
		t.Error("closing one made no room")
	}
}
