package volume

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"syscall"
	"testing"

	"github.com/zeebo/xxh3"

	"github.com/driftwell/driftwell/internal/disk"
	"github.com/driftwell/driftwell/internal/disk/crashdisk"
)

var seedFlag = flag.Uint64("seed", 0, "run the random tests with this one seed")

const testDir = "services/app/volume"

// forSeeds runs a random test with several seeds, each of which names its subtest.
func forSeeds(t *testing.T, count int, test func(t *testing.T, rng *rand.Rand)) {
	if *seedFlag != 0 {
		count = 1
	}
	for range count {
		seed := *seedFlag
		if seed == 0 {
			seed = rand.Uint64()
		}
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) { test(t, rand.New(rand.NewPCG(seed, 0))) })
	}
}

// must is for calls that fail only if the code is broken.
func must[T any](value T, err error) T {
	check(err)
	return value
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func randomBytes(rng *rand.Rand, n int) []byte {
	b := make([]byte, n)
	_, _ = rand.NewChaCha8([32]byte{byte(rng.Uint32()), byte(rng.Uint32()), byte(rng.Uint32()), byte(rng.Uint32())}).Read(b)
	return b
}

// filled returns blocks in which every byte is b.
func filled(b byte, blocks int) []byte { return slices.Repeat([]byte{b}, blocks*BlockSize) }

func newHead(t testing.TB, fsys disk.FS, o Options) (*Volume, *View) {
	v := must(Create(fsys, testDir, o))
	t.Cleanup(func() { _ = v.Close() }) // After a crash, closing fails.
	return v, must(v.Head())
}

func newMemoryHead(t testing.TB) (*Volume, *View) { return newHead(t, crashdisk.New(1), Options{}) }

func writeFile(w *View, dir Inode, name string, data []byte) Inode {
	ino := must(w.Create(dir, name, NewFile{Mode: 0o644}, 1)).Inode
	must(w.WriteAt(ino, data, 0, 1))
	return ino
}

func readFile(w *View, ino Inode) ([]byte, error) {
	attr, err := w.GetAttr(ino)
	if err != nil {
		return nil, err
	}
	data := slices.Repeat([]byte{0xee}, int(attr.Size)+1)
	n, err := w.ReadAt(ino, data, 0)
	return data[:n], err
}

// commit seals and commits whatever the head has changed.
func commit(v *Volume, head *View) {
	if cut := must(head.Seal()); cut != nil {
		check(v.Commit(cut.Version(), fmt.Appendf(nil, "mark %d", cut.Version())))
		cut.Release()
	}
}

// replicate builds a cut's version on a backup, putting the blocks in reverse.
func replicate(cut *Cut, backup *Volume) error {
	b, err := backup.Begin(cut.Parent())
	if err != nil {
		return err
	}
	defer b.Abort()
	block := make([]byte, BlockSize)
	for i := cut.Len() - 1; i >= 0; i-- {
		ino, n := cut.At(i)
		if err := cut.Block(i, block); err != nil {
			return err
		}
		if err := b.PutBlock(ino, n, block); err != nil {
			return err
		}
	}
	return b.Finish(cut.Meta(), cut.Sum())
}

// picture is everything that can be seen of a view by name.
type picture map[string]pictured

type pictured struct {
	Attr
	contents uint64
}

func takePicture(w *View) (picture, error) {
	p := picture{}
	if err := p.add(w, "app", RootInode); err != nil {
		return nil, err
	}
	return p, p.add(w, "system", SystemInode)
}

func (p picture) add(w *View, name string, ino Inode) error {
	attr, err := w.GetAttr(ino)
	var data []byte
	var entries []Entry
	switch {
	case err != nil:
	case attr.IsRegular():
		data, err = readFile(w, ino)
	case attr.IsSymlink():
		data = []byte(must(w.Readlink(ino)))
	case attr.IsDir():
		entries, err = w.ReadDir(ino, "", 0)
	}
	p[name] = pictured{attr, xxh3.Hash(data)}
	for _, e := range entries {
		if err := p.add(w, path.Join(name, e.Name), e.Inode); err != nil {
			return err
		}
	}
	return err
}

func expectPicture(t *testing.T, what string, w *View, want picture) {
	t.Helper()
	got, err := takePicture(w)
	if err != nil {
		t.Fatalf("%s: %v", what, err)
	}
	for _, name := range slices.Concat(slices.Sorted(maps.Keys(want)), slices.Sorted(maps.Keys(got))) {
		if got[name] != want[name] {
			t.Fatalf("%s, version %d: %s is\n%+v, want\n%+v", what, w.Version(), name, got[name], want[name])
		}
	}
}

func expectCommitted(t *testing.T, what string, v *Volume, want picture) {
	t.Helper()
	view := v.View()
	defer view.Close()
	expectPicture(t, what, view, want)
}

// expectSlots checks that the store has lent exactly the slots that the volume's
// versions and the given views refer to: none leaked, and none freed too soon.
func expectSlots(t *testing.T, v *Volume, views ...*View) {
	t.Helper()
	var states []*state
	for s := v.newest; s != nil; s = s.older {
		states = append(states, s.state)
	}
	for _, w := range views {
		states = append(states, &w.draft.state)
	}
	live := map[slot]bool{}
	for _, s := range states {
		diffBlocks(&state{}, s, func(ino Inode, n int64, _, r ref) {
			live[r.slot] = true
			if v.store.spare.has(r.slot) || v.store.hollow.has(r.slot) {
				t.Fatalf("block %d of inode %d is in the free slot %d", n, ino, r.slot)
			}
		})
	}
	if free := v.store.spare.count + v.store.hollow.count; len(live) != v.store.used || len(live)+free != int(v.store.last) {
		t.Fatalf("%d slots are referred to; the store has %d used and %d free of %d", len(live), v.store.used, free, v.store.last)
	}
}

// operation is one random call, by path, so that a real directory can follow it.
type operation struct {
	kind           string
	path, other    string
	offset, length int64
	data           []byte
	flags          uint32
	leavesWhiteout bool
}

func (op operation) String() string {
	return fmt.Sprintf("%s %s %s offset=%d length=%d flags=%#o", op.kind, op.path, op.other, op.offset, op.length, op.flags)
}

func pick[T any](rng *rand.Rand, choices ...T) T { return choices[rng.IntN(len(choices))] }

func randomOperation(rng *rand.Rand) operation {
	randomPath := func() string {
		return pick(rng, "", "", "", "d/", "d/", "e/", "d/e/") + pick(rng, "a", "a", "b", "c", "d", "e")
	}
	randomSize := func(blocks int64) int64 {
		return rng.Int64N(blocks)*BlockSize + pick(rng, 0, 0, 1, BlockSize-1, rng.Int64N(BlockSize))
	}
	op := operation{
		kind: pick(rng, "write", "write", "write", "write", "write", "write", "create", "create", "create", "truncate",
			"fallocate", "mkdir", "symlink", "mkfifo", "link", "unlink", "rmdir", "rename", "rename", "chmod"),
		path: randomPath(), other: randomPath(),
		offset: randomSize(pick[int64](rng, 2, 8, 40)), length: randomSize(pick[int64](rng, 1, 3, 3, 40)),
	}
	switch op.kind {
	case "write":
		op.data = randomBytes(rng, int(op.length))
		if rng.IntN(3) == 0 { // Zeros become holes, and ones are often there already.
			op.data = slices.Repeat([]byte{pick[byte](rng, 0, 1)}, len(op.data))
		}
	case "mkdir":
		op.path = pick(rng, "d", "e", "d/e", op.path)
	case "fallocate":
		op.flags = pick[uint32](rng, 0, FallocateKeepSize, FallocatePunchHole|FallocateKeepSize)
	case "rename":
		op.flags = pick[uint32](rng, 0, 0, RenameNoReplace, RenameExchange)
	case "chmod":
		op.flags = rng.Uint32N(0o100) | 0o700
	}
	return op
}

// resolve returns the directory that holds a path's last element.
func resolve(w *View, root Inode, name string) (Inode, error) {
	if name = path.Dir(name); name == "." {
		return root, nil
	}
	attr, err := lookupPath(w, root, name)
	if err == nil && !attr.IsDir() {
		err = syscall.ENOTDIR
	}
	return attr.Inode, err
}

func lookupPath(w *View, root Inode, name string) (Attr, error) {
	dir, err := resolve(w, root, name)
	if err != nil {
		return Attr{}, err
	}
	return w.Lookup(dir, path.Base(name))
}

var typeMadeBy = map[string]uint32{"create": syscall.S_IFREG, "mkdir": syscall.S_IFDIR, "symlink": syscall.S_IFLNK, "mkfifo": syscall.S_IFIFO}

func (op operation) onView(w *View, root Inode, now int64) error {
	dir, err := resolve(w, root, op.path)
	if err != nil {
		return err
	}
	name := path.Base(op.path)
	switch op.kind {
	case "create", "mkdir", "symlink", "mkfifo":
		_, err = w.Create(dir, name, NewFile{Mode: typeMadeBy[op.kind] | 0o700, Target: "/dev/null/" + op.other}, now)
		return err
	case "unlink":
		return w.Unlink(dir, name, now)
	case "rmdir":
		return w.Rmdir(dir, name, now)
	case "rename":
		otherDir, err := resolve(w, root, op.other)
		if err != nil {
			return err
		}
		if op.leavesWhiteout {
			return w.RenameLeaving(NewFile{Mode: WhiteoutMode}, dir, name, otherDir, path.Base(op.other), op.flags, now)
		}
		return w.Rename(dir, name, otherDir, path.Base(op.other), op.flags, now)
	}
	attr, err := w.Lookup(dir, name)
	if err != nil {
		return err
	}
	return op.onInode(w, root, attr.Inode, now)
}

func (op operation) onInode(w *View, root, ino Inode, now int64) (err error) {
	switch op.kind {
	case "write":
		_, err = w.WriteAt(ino, op.data, op.offset, now)
	case "truncate":
		err = w.Truncate(ino, op.offset, now)
	case "fallocate":
		err = w.Fallocate(ino, op.flags, op.offset, op.length, now)
	case "chmod":
		_, err = w.SetAttr(ino, Update{Fields: SetMode, Mode: op.flags})
	case "link":
		var dir Inode
		if dir, err = resolve(w, root, op.other); err == nil {
			_, err = w.Link(ino, dir, path.Base(op.other), now)
		}
	}
	return err
}

// scribble makes random calls, and returns the first error that is not a refusal.
func scribble(rng *rand.Rand, w *View, count int) error {
	for range count {
		op := randomOperation(rng)
		op.leavesWhiteout = op.flags != RenameExchange && op.offset%BlockSize == 1
		err := op.onView(w, pick(rng, RootInode, RootInode, RootInode, SystemInode), rng.Int64())
		if _, refused := err.(syscall.Errno); err != nil && !refused { //nolint:errorlint // A refusal is bare.
			return err
		}
	}
	return nil
}
