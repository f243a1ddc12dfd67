package layout

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"flag"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/driftwell/driftwell/internal/backup"
	"github.com/driftwell/driftwell/internal/disk"
	"github.com/driftwell/driftwell/internal/state/capture"
	"github.com/driftwell/driftwell/internal/state/tarball"
	"github.com/driftwell/driftwell/internal/state/volume"
	"github.com/driftwell/driftwell/internal/testkit"
)

var (
	firstSeed = flag.Uint64("seed", 1, "the first seed of the random states")
	seeds     = flag.Uint64("seeds", 8, "how many random states to make")
)

// The limits are small, so that they are soon reached.
var tightLimits = volume.Options{QuotaBytes: 2 << 20, MetaBytes: 1 << 20}

func newHead(t *testing.T, o volume.Options) *volume.View {
	v := testkit.Must(volume.Create(disk.OS{}, t.TempDir(), o))
	t.Cleanup(func() { testkit.Check(t, v.Close()) })
	return testkit.Must(v.Head())
}

// vandal does to a view whatever it permits, as an app could.
type vandal struct {
	*rand.Rand
	t     *testing.T
	view  *volume.View
	dirs  []volume.Inode
	names []fileName
}

type fileName struct {
	dir   volume.Inode
	name  string
	inode volume.Inode
}

func pick[T any](v *vandal, choices ...T) T { return choices[v.IntN(len(choices))] }

// allowed fails the test on any error but a refusal.
func (v *vandal) allowed(err error) bool {
	if _, refused := errors.AsType[syscall.Errno](err); !refused {
		testkit.Check(v.t, err)
	}
	return err == nil
}

func (v *vandal) newName() string {
	stem := pick(v, "", "", "...", "a b ", "\xff\xfe", "é\n", `back\slash`, "-", "PaxHeaders.0", strings.Repeat("n", 95), strings.Repeat("\x80", 250))
	return fmt.Sprint(stem, v.IntN(99999))
}

func (v *vandal) make(dir volume.Inode, name string, kind uint32) (made volume.Inode) {
	file := volume.NewFile{Mode: kind | 0o644}
	if kind == syscall.S_IFLNK {
		file.Target = pick(v, "/etc/passwd", "..", "../0/x", "a/", "\xff", strings.Repeat("t", 4095))
	}
	attr, err := v.view.Create(dir, name, file, 1)
	if !v.allowed(err) {
		return 0
	}
	v.names = append(v.names, fileName{dir, name, attr.Inode})
	if attr.IsDir() {
		v.dirs = append(v.dirs, attr.Inode)
	}
	return attr.Inode
}

func (v *vandal) write(inode volume.Inode, length int, offset int64) bool {
	_, err := v.view.WriteAt(inode, bytes.Repeat([]byte{pick[byte](v, 0, 1, 2, 3, 4, 5)}, length), offset, 1)
	return v.allowed(err)
}

func (v *vandal) rename(f *fileName, dir volume.Inode, name string) {
	if v.allowed(v.view.Rename(f.dir, f.name, dir, name, volume.RenameNoReplace, 1)) {
		f.dir, f.name = dir, name
	}
}

func (v *vandal) step() {
	dir, f := pick(v, pick(v, v.dirs...), v.dirs[len(v.dirs)-1]), &v.names[v.IntN(len(v.names))]
	switch v.IntN(10) {
	case 0, 1, 2:
		v.make(dir, v.newName(), pick[uint32](v, syscall.S_IFREG, syscall.S_IFREG, syscall.S_IFDIR, syscall.S_IFLNK, syscall.S_IFIFO, syscall.S_IFSOCK))
	case 3, 4:
		v.write(f.inode, 1+v.IntN(9000), v.Int64N(pick[int64](v, 1, 9000, 3<<20, 1<<40)))
	case 5:
		v.allowed(v.view.Truncate(f.inode, v.Int64N(pick[int64](v, 1, 9000, 1<<40)), 1))
	case 6:
		_, err := v.view.Link(f.inode, dir, v.newName(), 1)
		v.allowed(err)
	case 7:
		v.rename(f, dir, v.newName())
	case 8:
		v.allowed(v.view.Unlink(f.dir, f.name, 1))
	case 9:
		_, err := v.view.SetAttr(pick(v, f.inode, dir, volume.RootInode), volume.Update{
			Fields: volume.SetMode | volume.SetUID | volume.SetGID | volume.SetMtime,
			Mode:   v.Uint32N(0o10000), UID: pick[uint32](v, 0, 33, math.MaxUint32-1), GID: pick[uint32](v, 0, 33, 3_000_000),
			Mtime: pick(v, 0, -1, math.MinInt64, math.MaxInt64, v.Int64N(2e18)),
		})
		v.allowed(err)
	}
}

// abuses each push against one limit.
var abuses = []func(v *vandal){
	func(v *vandal) { // a chain of directories, with hard links up and down it
		dir, name := volume.RootInode, pick(v, "d", strings.Repeat("d", 31), strings.Repeat("d", 255))
		for range min(2200, 20_000/len(name)) {
			if dir = v.make(dir, name, syscall.S_IFDIR); dir == 0 {
				return
			}
		}
		if file := v.make(dir, "file", syscall.S_IFREG); file != 0 && v.write(file, 10, 5<<20) {
			_, err := v.view.Link(file, volume.RootInode, "~"+v.newName()[1:], 1)
			v.allowed(err)
		}
	},
	func(v *vandal) { // as many names as there may be, which then grow
		for i := 0; v.make(volume.RootInode, fmt.Sprint("many", i), syscall.S_IFREG) != 0; i++ {
			for j := range 8 {
				if _, err := v.view.Link(v.names[len(v.names)-1].inode, volume.RootInode, fmt.Sprint(i, "-", j), 1); v.allowed(err) {
					v.names = append(v.names, fileName{volume.RootInode, fmt.Sprint(i, "-", j), v.names[len(v.names)-1].inode})
				}
			}
		}
		for i := range v.names {
			v.rename(&v.names[i], v.names[i].dir, fmt.Sprintf("%0255d", i))
		}
	},
	func(v *vandal) { // all of the quota and of the overdraft
		for file, at := v.make(volume.RootInode, "large", syscall.S_IFREG), int64(0); v.write(file, 64<<10, at); at += 64 << 10 {
		}
	},
	func(v *vandal) { // blocks that lie far apart, which cost more once the other files have gone
		file, first := v.make(volume.RootInode, " scattered", syscall.S_IFREG), len(v.names)
		for i := 0; i < 2000 && v.make(volume.RootInode, fmt.Sprint("empty", i), syscall.S_IFREG) != 0; i++ {
		}
		for at := int64(0); v.write(file, 1, at); at += 1 << 28 {
		}
		for _, f := range v.names[first:] {
			v.allowed(v.view.Unlink(f.dir, f.name, 1))
		}
	},
}

func randomState(t *testing.T, seed uint64) *volume.View {
	v := &vandal{Rand: rand.New(rand.NewPCG(seed, 0)), t: t, view: newHead(t, tightLimits), dirs: []volume.Inode{volume.RootInode}}
	v.view.AllowOverdraft(capture.UsualOverdraftBytes)
	// The files in it are from before it was called scratch.
	v.dirs = append(v.dirs, v.make(volume.RootInode, "cache", syscall.S_IFDIR))
	v.names = nil
	v.make(v.dirs[1], "old", syscall.S_IFREG)
	for _, abuse := range []uint64{seed, v.Uint64()} {
		for range 200 {
			v.step()
		}
		abuses[abuse%uint64(len(abuses))](v)
	}
	for range 200 {
		v.step()
	}
	return v.view
}

// listTree describes all that is carried, without the help of package archive. A plain directory has no set-ID files, and only ordinary times.
func listTree(view *volume.View, plain bool) (lines []string) {
	seen := map[volume.Inode]int{}
	var visit func(depth int, name string, inode volume.Inode)
	visit = func(depth int, name string, inode volume.Inode) {
		a := testkit.Must(view.GetAttr(inode))
		if a.Mode&syscall.S_IFMT == syscall.S_IFSOCK {
			return
		}
		if first, ok := seen[inode]; ok {
			lines = append(lines, fmt.Sprintf("%d %q is %d", depth, name, first))
			return
		}
		seen[inode] = len(lines)
		if plain && !a.IsDir() {
			a.Mode &^= syscall.S_ISUID | syscall.S_ISGID
		}
		if plain && a.IsSymlink() {
			a.Mode |= 0o1777
		}
		if plain && (a.Mtime < -1e18 || a.Mtime > 2e18) {
			a.Mtime = 0
		}
		content := sha256.New()
		if a.IsSymlink() {
			content.Write([]byte(testkit.Must(view.Readlink(inode))))
		}
		if !plain {
			_, _ = fmt.Fprint(content, slices.Collect(view.Reserved(inode)))
		}
		for at, block := int64(0), make([]byte, volume.BlockSize); a.IsRegular(); at += volume.BlockSize {
			start, end, err := view.NextData(inode, at)
			if at = testkit.Must(start, err); start >= end {
				break
			}
			_, _ = fmt.Fprintf(content, "%d %s", at, block[:testkit.Must(view.ReadAt(inode, block, at))])
		}
		lines = append(lines, fmt.Sprintf("%d %q %o %d:%d links=%d size=%d mtime=%d %x", depth, name, a.Mode, a.UID, a.GID, a.Nlink, a.Size, a.Mtime, content.Sum(nil)))
		if a.IsDir() {
			for _, e := range testkit.Must(view.ReadDir(inode, "", 0)) {
				visit(depth+1, e.Name, e.Inode)
			}
		}
	}
	visit(0, ".", volume.RootInode)
	return lines
}

func expectSameTree(t *testing.T, from string, got, want []string) {
	t.Helper()
	for i := range min(len(got), len(want)) {
		if got[i] != want[i] {
			t.Fatalf("from %s came\n%s\nin place of\n%s", from, got[i], want[i])
		}
	}
	if !slices.Equal(got, want) {
		t.Fatalf("from %s came %d names of %d", from, len(got), len(want))
	}
}

func TestEveryStateComesBackFromABackupAndFromAnExport(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			state, declared := randomState(t, seed), specWith("state: /var/wiki\nscratch: [cache]")
			used, _, files := state.Usage()
			t.Logf("%d files take %d KiB", files, used>>10)
			var saved bytes.Buffer
			w := backup.NewWriter(&saved)
			testkit.Check(t, errors.Join(tarball.Export(t.Context(), state, volume.RootInode, w), w.Finish()))
			stream := func() io.Reader { return testkit.Must(backup.NewReader(bytes.NewReader(saved.Bytes()))) }

			restored := newHead(t, tightLimits)
			testkit.Check(t, Populate(t.Context(), restored, Contents{Spec: declared, Image: sampleImage(t), Stream: stream(), Restored: true}))
			expectSameTree(t, "the backup", listTree(restored, false), listTree(state, false))

			exported, imported := filepath.Join(t.TempDir(), "state"), newHead(t, volume.Options{})
			testkit.Check(t, tarball.UnpackDir(t.Context(), stream(), exported))
			packed, stop := tarball.Packed(t.Context(), exported, false)
			defer stop()
			testkit.Check(t, tarball.Import(t.Context(), imported, packed, tarball.Options{}))
			expectSameTree(t, "the export", listTree(imported, true), listTree(state, true))
		})
	}
}

// Anybody can write a backup, so it must bring in no more than an app could.
func TestARestoreIsBounded(t *testing.T) {
	for i, quotaBytes := range []int64{8 << 20, 96 << 20, 256 << 20} {
		v := &vandal{Rand: rand.New(rand.NewPCG(1, 0)), t: t, view: newHead(t, volume.Options{QuotaBytes: quotaBytes, MetaBytes: 2 << 20})}
		abuses[i+1](v)
		var stream bytes.Buffer
		testkit.Check(t, tarball.Export(t.Context(), v.view, volume.RootInode, &stream))
		if err := Check(t.Context(), newHead(t, tightLimits), specWith("state: /data"), &stream); !errors.Is(err, syscall.ENOSPC) {
			t.Errorf("abuse %d gave %v", i+1, err)
		}
	}
}

// A block takes more memory to locate once it is stored than while it is reserved.
func TestScatteredRoomThatWasFilledCanBeRestored(t *testing.T) {
	const gapBytes = 1024 * volume.BlockSize
	v := &vandal{Rand: rand.New(rand.NewPCG(1, 0)), t: t, view: newHead(t, tightLimits)}
	v.view.AllowOverdraft(capture.UsualOverdraftBytes)
	file := v.make(volume.RootInode, "scattered", syscall.S_IFREG)
	for _, fill := range []byte{0, 1} {
		for at, accepted := int64(gapBytes-1), true; accepted; at += gapBytes {
			_, err := v.view.WriteAt(file, []byte{fill}, at, 1)
			accepted = v.allowed(err)
		}
	}
	var stream bytes.Buffer
	testkit.Check(t, tarball.Export(t.Context(), v.view, volume.RootInode, &stream))
	testkit.Check(t, Check(t.Context(), newHead(t, tightLimits), specWith("state: /data"), &stream))
}

func TestAStateWithALinkOnTheWayToScratchCanBeRestored(t *testing.T) {
	view := newHead(t, tightLimits)
	testkit.Must(view.Create(volume.RootInode, "v2", volume.NewFile{Mode: syscall.S_IFDIR | 0o755}, 0))
	testkit.Must(view.Create(volume.RootInode, "current", volume.NewFile{Mode: syscall.S_IFLNK | 0o777, Target: "v2"}, 0))
	var stream bytes.Buffer
	testkit.Check(t, tarball.Export(t.Context(), view, volume.RootInode, &stream))
	testkit.Check(t, Check(t.Context(), newHead(t, tightLimits), specWith("state: /data\nscratch: [current/cache]"), &stream))
}
