package volume

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/driftwell/driftwell/internal/disk"
	"github.com/driftwell/driftwell/internal/disk/crashdisk"
	"github.com/driftwell/driftwell/internal/disk/loop"
)

func failing(kind crashdisk.Op) crashdisk.Fault {
	return func(op crashdisk.Op, _ string) error {
		if op == kind {
			return syscall.EIO
		}
		return nil
	}
}

func fileSize(d *crashdisk.Disk, name string) int64 {
	return must(must(d.Open(path.Join(testDir, name))).Size())
}

func scrubAll(v *Volume) error {
	for {
		if wrapped, err := v.Scrub(10 * BlockSize); wrapped || err != nil {
			return err
		}
	}
}

// A flipped bit must be harmless or reported, and in particular must not pass an
// older checkpoint off as the last. A restorer then fetches one block at most.
func TestFlippedBitIsFoundAndRepaired(t *testing.T) {
	forSeeds(t, 3, func(t *testing.T, rng *rand.Rand) {
		good := crashdisk.New(1)
		source, head := newHead(t, good, Options{})
		writeFile(head, RootInode, "ballast", randomBytes(rng, 50*BlockSize))
		for range 5 {
			check(scribble(rng, head, 60))
			commit(source, head)
			must(source.Checkpoint())
		}
		want, found := must(takePicture(head)), map[string]int{}
		for range 100 {
			bad, name := good.Clone(), pick(rng, blocksName, indexName)
			check(bad.FlipBit(path.Join(testDir, name), rng.Int64N(fileSize(bad, name)), rng.UintN(8)))
			v, err := Open(bad, testDir, Options{})
			if err == nil {
				got, readErr := takePicture(v.View())
				if err = readErr; err == nil && !maps.Equal(got, want) {
					t.Fatalf("a flipped bit in %s changed the state", name)
				}
				check(v.Close())
			}
			if err == nil {
				continue
			}
			found[name]++
			if !errors.Is(err, ErrDamaged) {
				t.Fatalf("a flipped bit in %s: got %v, want ErrDamaged", name, err)
			}
			r, plan, err := planRestore(source.View(), bad, Options{})
			check(err)
			if plan.MissingBytes > BlockSize {
				t.Fatalf("a flipped bit in %s costs %d bytes to repair", name, plan.MissingBytes)
			}
			check(putAll(r, plan, head))
			expectCommitted(t, "after repair", must(r.Finish()), want)
		}
		if len(found) != 2 {
			t.Fatalf("the test did too little damage: %v", found)
		}
	})
}

func TestDamageFailsTheVolume(t *testing.T) {
	finders := map[string]func(*Volume, *View, Inode) error{
		"read": func(_ *Volume, w *View, ino Inode) error { _, err := readFile(w, ino); return err },
		"partial write": func(_ *Volume, w *View, ino Inode) error {
			_, err := w.WriteAt(ino, []byte{9}, 70*BlockSize, 0)
			return err
		},
		"digest": func(_ *Volume, w *View, _ Inode) error { _, err := w.Digest(t.Context()); return err },
		"scrub":  func(v *Volume, _ *View, _ Inode) error { return scrubAll(v) },
	}
	for name, find := range finders {
		t.Run(name, func(t *testing.T) {
			d := crashdisk.New(1)
			v, head := newHead(t, d, Options{})
			ino := writeFile(head, RootInode, "file", filled(1, 100))
			commit(v, head)
			must(v.Checkpoint())
			check(scrubAll(v))
			check(d.FlipBit(path.Join(testDir, blocksName), head.draft.block(ino, 70).slot.offset()+5, 3))

			findErr := find(v, head, ino)
			_, sealErr := head.Seal()
			_, checkpointErr := v.Checkpoint()
			for i, err := range []error{findErr, v.Err(), sealErr, v.Commit(1, nil), checkpointErr} {
				if !errors.Is(err, ErrDamaged) {
					t.Fatalf("call %d: got %v, want ErrDamaged", i, err)
				}
			}
			<-v.Failed()
		})
	}
}

func TestScrubFindsADamagedIndex(t *testing.T) {
	d := crashdisk.New(1)
	v, _ := newHead(t, d, Options{})
	check(d.FlipBit(path.Join(testDir, indexName), fileSize(d, indexName)-1, 0))
	if err := scrubAll(v); !errors.Is(err, ErrDamaged) {
		t.Fatalf("got %v, want ErrDamaged", err)
	}
}

func TestLostBlocksAreDamage(t *testing.T) {
	name := path.Join(testDir, blocksName)
	for what, lose := range map[string]func(*crashdisk.Disk) error{
		"removed":   func(d *crashdisk.Disk) error { return d.Remove(name) },
		"truncated": func(d *crashdisk.Disk) error { return must(d.Open(name)).Truncate(BlockSize) },
	} {
		d := crashdisk.New(1)
		v, head := newHead(t, d, Options{})
		writeFile(head, RootInode, "file", filled(1, 2))
		commit(v, head)
		must(v.Checkpoint())
		check(errors.Join(v.Close(), lose(d)))
		if _, err := Open(d, testDir, Options{}); !errors.Is(err, ErrDamaged) {
			t.Errorf("%s: got %v, want ErrDamaged", what, err)
		}
	}
}

// The random test seldom writes enough to make the index rewrite itself, or a
// record of several frames. This one fails each operation of both in turn.
func TestCrashAtEveryStepOfALargeCheckpoint(t *testing.T) {
	forSeeds(t, 1, func(t *testing.T, rng *rand.Rand) {
		before := crashdisk.New(1)
		v, head := newHead(t, before, Options{})
		for rewritten := false; !rewritten; {
			old, oldSize := before.Clone(), fileSize(before, indexName)
			oldPicture := must(takePicture(head))
			replaceLinks(head)
			cut := must(head.Seal())
			newPicture := must(takePicture(head))
			for operations, done := 0, false; !done; operations++ {
				d := crashdisk.New(rng.Uint64())
				copyFiles(old, d)
				done = crashInCheckpoint(d, cut, operations)
				found, want := must(Open(d, testDir, Options{})), oldPicture
				if version, _, _ := found.Committed(); done || version == cut.Version() {
					want = newPicture
				}
				expectCommitted(t, fmt.Sprintf("after %d operations", operations), found, want)
			}
			check(v.Commit(cut.Version(), nil))
			must(v.Checkpoint())
			rewritten = fileSize(before, indexName) <= oldSize
		}
	})
}

// replaceLinks changes more than a frame's worth of metadata, and one block.
func replaceLinks(head *View) {
	for i := range 100 {
		name := fmt.Sprint("link", i)
		_ = head.Unlink(RootInode, name, 1) // It is absent the first time.
		must(head.Create(RootInode, name, NewFile{Mode: syscall.S_IFLNK, Target: string(filled('x', 1)[:4000])}, 1))
	}
	_ = head.Unlink(RootInode, "file", 1)
	writeFile(head, RootInode, "file", fmt.Append(nil, head.Version()))
}

// copyFiles is a Clone onto a disk with a seed of its own.
func copyFiles(from, to *crashdisk.Disk) {
	check(makeDir(to, testDir))
	for _, name := range []string{blocksName, indexName} {
		data, file := make([]byte, fileSize(from, name)), must(to.Create(path.Join(testDir, name)))
		check(readFull(must(from.Open(path.Join(testDir, name))).ReadAt, data, 0))
		must(file.WriteAt(data, 0))
		check(errors.Join(file.Sync(), to.SyncDir(testDir)))
	}
}

func crashInCheckpoint(d *crashdisk.Disk, cut *Cut, operations int) (finished bool) {
	v := must(Open(d, testDir, Options{}))
	check(errors.Join(replicate(cut, v), v.Commit(cut.Version(), nil)))
	d.SetFault(crashdisk.FailAfter(operations, syscall.EIO))
	_, err := v.Checkpoint()
	d.Crash()
	return err == nil
}

func TestACutThatNoCopyCouldApplyIsFoundAtItsSource(t *testing.T) {
	_, head := newMemoryHead(t)
	ino := writeFile(head, RootInode, "file", filled('a', 2))
	check(must(head.Seal()).Check())
	head.amend(ino, 1, func(m *meta) { m.size = MaxFileBytes + 1 })
	if must(head.Seal()).Check() == nil {
		t.Error("a size that every copy refuses has passed")
	}
}

// The disk rots under a block that is in constant use, and so never leaves the kernel's cache.
func TestAScrubFindsRotBehindTheCache(t *testing.T) {
	block, name := randomBytes(rand.New(rand.NewPCG(1, 1)), BlockSize), "a name that only the index has"
	for way, find := range map[string]func(*Volume) error{
		"scrub": func(v *Volume) error { return errorOf(v.ScrubDisk(1 << 20)) },
		"audit": func(v *Volume) error {
			view := v.View()
			defer view.Close()
			return errorOf(view.Audit(t.Context()))
		},
	} {
		t.Run(way+"/"+blocksName, func(t *testing.T) { rotBehindTheCache(t, name, block, block, find) })
		t.Run(way+"/"+indexName, func(t *testing.T) { rotBehindTheCache(t, name, block, []byte(name), find) })
	}
}

func rotBehindTheCache(t *testing.T, name string, block, rots []byte, find func(*Volume) error) {
	image, dir := must(os.Create(filepath.Join(t.TempDir(), "image"))), t.TempDir()
	defer image.Close()
	check(loop.Format(image, 32<<20))
	check(loop.Mount(image, dir, 0))
	defer func() { check(syscall.Unmount(dir, 0)) }()
	v := must(Create(disk.OS{}, filepath.Join(dir, "volume"), Options{}))
	head := must(v.Head())
	writeFile(head, RootInode, name, block)
	commit(v, head)
	must(v.Checkpoint())
	check(v.Close())
	v = must(Open(disk.OS{}, filepath.Join(dir, "volume"), Options{}))
	defer v.Close()
	must(os.ReadFile(filepath.Join(dir, "volume", blocksName)))
	check(find(v))

	must(image.WriteAt([]byte{^rots[0]}, int64(bytes.Index(must(os.ReadFile(image.Name())), rots))))
	check(image.Sync())
	if err := find(v); !errors.Is(err, ErrDamaged) {
		t.Errorf("the scrub gives %v", err)
	}
	if bytes.Contains(must(os.ReadFile(filepath.Join(dir, "volume", blocksName))), rots) {
		t.Error("a rebuild would find the block in the cache, and keep it as it is on the disk")
	}
}
