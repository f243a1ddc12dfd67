package standby

import (
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/disk/crashdisk"
	"github.com/driftwell/driftwell/internal/state/capture"
	"github.com/driftwell/driftwell/internal/state/volume"
	"github.com/driftwell/driftwell/internal/testkit"
)

func TestMain(m *testing.M) {
	capture.Init()
	os.Exit(m.Run())
}

var eventually = testkit.Polling{Every: time.Millisecond, For: 30 * time.Second}.Await

const fileBlocks = 1024

// fullCopy is a Keeper whose volume has one file, which has not changed lately.
type fullCopy struct {
	*Keeper
	t    *testing.T
	file volume.Inode
}

// memoryFor returns a machine on which one standby may cache so many blocks.
func memoryFor(blocks int64) *Memory {
	return &Memory{MachineBytes: blocks * volume.BlockSize * memoryShare}
}

func newCopy(t *testing.T, memory *Memory) *fullCopy {
	v := testkit.Must(volume.Create(crashdisk.New(1), "/volume", volume.Options{}))
	c := &fullCopy{t: t, Keeper: NewKeeper(Config{Volume: v, Dir: t.TempDir(), Memory: memory, Mount: capture.NewStandby, Logger: slog.New(slog.DiscardHandler)})}
	t.Cleanup(func() { c.Close(); testkit.Check(t, v.Close()) })
	c.write(0, fileBlocks)
	v.Age()
	v.Age()
	return c
}

// write commits new contents for some blocks.
func (c *fullCopy) write(first, count int64) {
	v := c.cfg.Volume
	head := testkit.Must(v.Head())
	defer head.Close()
	if c.file == 0 {
		c.file = testkit.Must(head.Create(volume.RootInode, "db", volume.NewFile{Mode: syscall.S_IFREG | 0o666}, 1)).Inode
	}
	data := make([]byte, count*volume.BlockSize)
	for i := range data {
		data[i] = byte(head.Version() + 1)
	}
	testkit.Must(head.WriteAt(c.file, data, first*volume.BlockSize, 1))
	cut := testkit.Must(head.Seal())
	defer cut.Release()
	testkit.Check(c.t, v.Commit(cut.Version(), nil))
}

func (c *fullCopy) prepareAndExpect(blocks int64) {
	c.t.Helper()
	testkit.Check(c.t, c.Prepare(c.t.Context(), capture.Options{}, nil, Need{}))
	if got := c.CachedBytes() / volume.BlockSize; got != blocks {
		c.t.Errorf("%d blocks are cached, want %d", got, blocks)
	}
}

func TestASmallStateIsCachedWhole(t *testing.T) {
	newCopy(t, memoryFor(4*fileBlocks)).prepareAndExpect(fileBlocks)
}

func TestOfALargeStateWhatIsWrittenAndReadIsCached(t *testing.T) {
	c := newCopy(t, memoryFor(fileBlocks))
	c.write(10, 20)
	c.Reads.Add(volume.Extent{Inode: c.file, Range: volume.Range{First: 500, Count: 7}})
	c.prepareAndExpect(27)
	c.write(900, 3)
	eventually(t, "a later write is cached too", func() bool { return c.CachedBytes() == 30*volume.BlockSize })
}

func TestStandbysShareTheNodesMemory(t *testing.T) {
	const limit, filled = 256, 256 * 7 / 8
	memory := memoryFor(limit)
	a, b := newCopy(t, memory), newCopy(t, memory)
	for _, c := range []*fullCopy{a, b} {
		c.Reads.Add(volume.Extent{Inode: c.file, Range: volume.Range{Count: fileBlocks}})
	}
	a.prepareAndExpect(filled)
	b.prepareAndExpect(filled / 2)
	a.prepareAndExpect(filled / 2)
	b.Close()
	a.prepareAndExpect(filled)
}

func TestAStandbyLapses(t *testing.T) {
	c := newCopy(t, memoryFor(4*fileBlocks))
	c.prepareAndExpect(fileBlocks)
	c.mu.Lock()
	c.current.expires = time.Now()
	c.mu.Unlock()
	c.goroutines.Wait()
	if mount, _ := c.Promote(capture.Options{}); mount != nil || c.CachedBytes() > 0 {
		t.Error("it is still standing by")
	}
}

func TestOnlyAStandbyOfTheRightKindIsPromoted(t *testing.T) {
	c := newCopy(t, memoryFor(4*fileBlocks))
	c.prepareAndExpect(fileBlocks)
	if mount, _ := c.Promote(capture.Options{Locks: true}); mount != nil {
		t.Fatal("a mount that tracks no locks was promoted for an app with live readers")
	}
	c.prepareAndExpect(fileBlocks)
	mount, head := c.Promote(capture.Options{})
	if mount == nil {
		t.Fatal("it was not promoted")
	}
	defer head.Close()
	defer mount.Close()
	c.prepareAndExpect(fileBlocks) // as before a deploy
	if err := mount.Cut(t.Context(), nil, func() error { return nil }); err != nil {
		t.Errorf("the next standby has disturbed the primary's mount: %v", err)
	}
}

// The mount would not count changes to a file that now holds data, and live readers could show half of those.
func TestAStandbyDoesNotKeepAnEarlierReleasesDisposableFiles(t *testing.T) {
	for _, renewed := range []bool{false, true} {
		c := newCopy(t, memoryFor(4*fileBlocks))
		earlier, later := capture.Options{Locks: true, Disposable: []string{"db"}}, capture.Options{Locks: true}
		testkit.Check(t, c.Prepare(t.Context(), earlier, nil, Need{}))
		if renewed {
			testkit.Check(t, c.Prepare(t.Context(), later, nil, Need{}))
		}
		mount, head := c.Promote(later)
		if mount == nil {
			if renewed {
				t.Error("a standby that was prepared for the release was not promoted")
			}
			continue
		}
		testkit.Check(t, exec.Command("truncate", "--size=1", filepath.Join(mount.Dir(), "db")).Run())
		if testkit.Must(mount.ChangesSoFar()) == 0 {
			t.Errorf("with renewed = %t, a change to the file was not counted", renewed)
		}
		testkit.Check(t, mount.Close())
		head.Close()
	}
}
