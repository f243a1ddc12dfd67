package capture

import (
	"os"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/driftwell/driftwell/internal/state/volume"
	"github.com/driftwell/driftwell/internal/testkit"
)

func TestATemporaryFileIsInNoCutUntilItIsLinked(t *testing.T) {
	p := startPrimary(t, newVolume(t, volume.Options{}), Options{})
	p.must(create(0, "unlinked"), call{Op: "unlink", Path: "unlinked"})
	p.must(call{Op: "open", Slot: 1, Path: ".", Flags: unix.O_TMPFILE | os.O_RDWR | os.O_EXCL, Mode: 0o600})
	p.must(call{Op: "open", Slot: 2, Path: ".", Flags: unix.O_TMPFILE | os.O_RDWR, Mode: 0o600})
	data := call{Op: "write", Len: 1 << 20, Seed: 1}
	for data.Slot = range 3 {
		p.must(data, call{Op: "fsync", Slot: data.Slot}, call{Op: "evict", Slot: data.Slot})
		p.commit()
		if p.must(call{Op: "read", Slot: data.Slot, Len: data.Len}).Text != checksum(data.data()) {
			t.Errorf("the file in slot %d has lost its bytes", data.Slot)
		}
	}
	if bytes := p.volume.Stats().DataBytes; bytes > 0 {
		t.Errorf("%d bytes have been committed", bytes)
	}
	p.must(call{Op: "write", Slot: 2, Text: "still cached"}, call{Op: "linkSlot", Slot: 2, To: "kept"})
	p.commit()
	sameTree(t, "the cut", committedTree(t, p.volume), p.must(call{Op: "tree"}).Tree)
}

func TestATemporaryFileThatIsClosedDuringAPassSparesTheMount(t *testing.T) {
	p := startPrimary(t, newVolume(t, volume.Options{}), Options{})
	p.must(call{Op: "open", Path: ".", Flags: unix.O_TMPFILE | os.O_RDWR, Mode: 0o600}, call{Op: "write", Text: "x"})
	inode := p.fs.nodes.listWritable()[0]
	p.flushMu.Lock()
	defer p.flushMu.Unlock()
	mend := testkit.Must(p.askAboutDoubts(map[volume.Inode][]int64{inode: {0}}))
	p.must(call{Op: "close"})
	eventually(t, "the file is gone", func() bool {
		check(t, p.flush())
		_, err := p.head.GetAttr(inode)
		return err != nil
	})
	check(t, mend())
}

// An overlay copies files up with O_TMPFILE if it can, and most kernels then lose track of the copy.
func TestALayerHasNoTemporaryFiles(t *testing.T) {
	p := startPrimary(t, newVolume(t, volume.Options{}), withLayers)
	temporary := call{Op: "open", Path: ".", Flags: unix.O_TMPFILE | os.O_RDWR, Mode: 0o600}
	p.must(temporary, call{Op: "overlay", Path: makeImage(t)})
	p.mustFail(unix.EOPNOTSUPP, temporary)
	p.must(create(1, "edited"), call{Op: "write", Slot: 1, Text: "new"})
	p.commit()
	p.must(call{Op: "close", Slot: 1}, call{Op: "cat", Path: "edited"})
	if p.server.Requests()["link"] > 0 {
		t.Error("the overlay gave its copy a name only afterwards")
	}
	p.must(call{Op: "rename", Path: "moved", To: "edited"})
}
