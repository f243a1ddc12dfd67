package volume

import (
	"context"
	"errors"
	"io/fs"
	"math/rand/v2"
	"syscall"
	"testing"

	"github.com/driftwell/driftwell/internal/disk"
	"github.com/driftwell/driftwell/internal/disk/crashdisk"
)

// planRestore gives a new restorer the manifest of a view.
func planRestore(view *View, fsys disk.FS, o Options) (*Restorer, Plan, error) {
	r, err := NewRestorer(context.Background(), fsys, testDir, o)
	if err != nil {
		return nil, Plan{}, err
	}
	check(view.Describe(func(frame []byte) error { _, err := r.Apply(frame); return err }))
	plan, err := r.Plan()
	return r, plan, err
}

func putAll(r *Restorer, plan Plan, view *View) error {
	for _, e := range plan.Missing {
		data := make([]byte, e.Count*BlockSize)
		check(view.ReadExtent(e, data))
		if err := r.Put(e, data); err != nil {
			return err
		}
	}
	return nil
}

func restore(source *Volume, fsys disk.FS, o Options) (*Volume, error) {
	view := source.View()
	defer view.Close()
	r, plan, err := planRestore(view, fsys, o)
	if err == nil {
		err = putAll(r, plan, view)
	}
	if err != nil {
		return nil, err
	}
	return r.Finish()
}

func TestCrashDuringRestoreLeavesOldNoneOrNew(t *testing.T) {
	forSeeds(t, 3, func(t *testing.T, rng *rand.Rand) {
		sourceDisk := crashdisk.New(1)
		source, head := newHead(t, sourceDisk, Options{})
		pictures := map[Sum]picture{}
		var old *crashdisk.Disk
		for range 2 {
			old = sourceDisk.Clone()
			check(scribble(rng, head, 200))
			commit(source, head)
			must(source.Checkpoint())
			pictures[head.Sum()] = must(takePicture(head))
		}
		for operations, done := 0, false; !done; operations++ {
			target := old.Clone()
			target.SetFault(crashdisk.FailAfter(operations, syscall.EIO))
			_, err := restore(source, target, Options{})
			done = err == nil
			target.Crash()
			v, err := Open(target, testDir, Options{})
			if errors.Is(err, fs.ErrNotExist) && !done {
				continue
			}
			check(err)
			_, sum, _ := v.Committed()
			if done && sum != head.Sum() {
				t.Fatal("a finished copy did not survive a crash")
			}
			expectCommitted(t, "after a crash", v, pictures[sum])
		}
	})
}

func TestRestoreRefusesBlocksOfAnotherVersion(t *testing.T) {
	source, head := newMemoryHead(t)
	ino := writeFile(head, RootInode, "file", filled(1, 3))
	commit(source, head)
	r, plan, err := planRestore(source.View(), crashdisk.New(1), Options{})
	check(err)
	must(head.WriteAt(ino, filled(2, 1), BlockSize, 0))
	check(putAll(r, plan, head))
	if _, err := r.Finish(); !errors.Is(err, ErrDiverged) {
		t.Fatalf("got %v, want ErrDiverged", err)
	}
	if plan = must(r.Plan()); len(plan.Missing) != 1 || plan.Missing[0] != (Extent{ino, Range{1, 1}}) {
		t.Fatalf("missing %v, want only the block that changed", plan.Missing)
	}
}

func TestRestoreSurvivesAFailedSync(t *testing.T) {
	source, head := newMemoryHead(t)
	writeFile(head, RootInode, "file", randomBytes(rand.New(rand.NewPCG(1, 1)), 64*BlockSize))
	commit(source, head)
	target := crashdisk.New(1)
	r, plan, err := planRestore(source.View(), target, Options{})
	check(errors.Join(err, putAll(r, plan, head)))
	target.SetFault(failing(crashdisk.Sync))
	if _, err := r.Finish(); !errors.Is(err, syscall.EIO) {
		t.Fatalf("got %v, want EIO", err)
	}
	target.SetFault(nil)
	must(restore(source, target, Options{}))
	target.Crash()
	expectCommitted(t, "after a crash", must(Open(target, testDir, Options{})), must(takePicture(head)))
}

// After a failed sync the kernel shows blocks that will never reach the disk. The
// disk may be too far gone for whoever wrote them to leave any warning.
func TestRestoreSavesBlocksThatOnlyTheKernelHas(t *testing.T) {
	source, head := newMemoryHead(t)
	writeFile(head, RootInode, "file", randomBytes(rand.New(rand.NewPCG(1, 1)), 64*BlockSize))
	cut := must(head.Seal())
	check(source.Commit(cut.Version(), nil))
	for name, loseSync := range map[string]func(*crashdisk.Disk) error{
		"an earlier copy": func(d *crashdisk.Disk) error {
			r, plan, err := planRestore(source.View(), d, Options{})
			check(errors.Join(err, putAll(r, plan, head)))
			d.SetFault(crashdisk.FailAfter(0, syscall.EIO))
			return r.Sync()
		},
		"a checkpoint": func(d *crashdisk.Disk) error {
			v := must(Create(d, testDir, Options{}))
			check(errors.Join(replicate(cut, v), v.Commit(cut.Version(), nil)))
			d.SetFault(failing(crashdisk.Sync))
			return errorOf(v.Checkpoint())
		},
	} {
		t.Run(name, func(t *testing.T) {
			target := crashdisk.New(1)
			expectError(t, "the sync", loseSync(target), syscall.EIO)
			target.SetFault(nil)
			must(restore(source, target, Options{}))
			target.Crash()
			expectCommitted(t, "after a crash", must(Open(target, testDir, Options{})), must(takePicture(head)))
		})
	}
}
