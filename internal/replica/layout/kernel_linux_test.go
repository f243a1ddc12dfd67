package layout

// The kernel's overlay is the oracle for what a container sees.

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/driftwell/driftwell/internal/container/image"
	"github.com/driftwell/driftwell/internal/state/layers"
	"github.com/driftwell/driftwell/internal/state/volume"
	"github.com/driftwell/driftwell/internal/testkit"
)

// randomPath has few names to choose from, so that changes meet. Some are the usual names of litter.
func randomPath(rng *rand.Rand) string {
	name := ""
	for range 1 + rng.IntN(3) {
		name += "/" + []string{"a", "tmp", "x.log"}[rng.IntN(3)]
	}
	return name
}

// changeRandomly ignores the calls that fail, and follows no link out of the directory.
func changeRandomly(t *testing.T, rng *rand.Rand, dir string, count int) {
	root := testkit.Must(os.OpenRoot(dir))
	defer func() { testkit.Check(t, root.Close()) }()
	for range count {
		name := randomPath(rng)[1:]
		switch rng.IntN(12) {
		case 0, 1, 2:
			_ = root.MkdirAll(name, 0o755)
		case 3, 4, 5:
			_ = root.MkdirAll(path.Dir(name), 0o755)
			_ = root.WriteFile(name, fmt.Append(nil, rng.Uint64())[:8*rng.IntN(2)], 0o644)
		case 6:
			_ = root.Symlink([]string{"", "..", "."}[rng.IntN(3)]+randomPath(rng), name)
		case 7:
			_ = root.RemoveAll(name)
		case 8:
			_ = root.RemoveAll(name)
			_ = root.MkdirAll(name+randomPath(rng), 0o755)
		case 9:
			_ = root.Rename(name, randomPath(rng)[1:])
		case 10:
			_ = root.Chmod(name, 0o700)
		default:
			if file, err := root.Open(name); err == nil {
				_ = unix.Fsetxattr(int(file.Fd()), "user.note", []byte(name), 0)
				testkit.Check(t, file.Close())
			}
		}
	}
}

type seenFile struct {
	mode       uint32
	text, note string
}

func xattrAt(name, attribute string) string {
	value := make([]byte, 256)
	n, _ := unix.Lgetxattr(name, attribute, value) // Most files have none.
	return string(value[:max(n, 0)])
}

// treeAt returns what is below a directory of the node, by absolute paths from there.
func treeAt(t *testing.T, dir string) map[string]seenFile {
	all := map[string]seenFile{}
	testkit.Check(t, filepath.Walk(dir, func(name string, info fs.FileInfo, err error) error {
		if name == dir || os.IsNotExist(err) { // An overlay may list a whiteout.
			return nil
		}
		file := seenFile{mode: info.Sys().(*syscall.Stat_t).Mode, note: xattrAt(name, "user.note")}
		if info.Mode().IsRegular() {
			file.text = string(testkit.Must(os.ReadFile(name)))
		} else if info.Mode()&fs.ModeSymlink != 0 {
			file.text = testkit.Must(os.Readlink(name))
		}
		all[name[len(dir):]] = file
		return err
	}))
	return all
}

// stateIn is treeAt for the root of a volume.
func stateIn(t *testing.T, view *volume.View) map[string]seenFile {
	all := map[string]seenFile{}
	testkit.Check(t, layers.Walk(view, ".", func(name string, attr volume.Attr) error {
		if name == layers.Dir {
			return fs.SkipDir
		}
		file := seenFile{mode: attr.Mode, note: testkit.Must(view.Xattrs(attr.Inode))["user.note"]}
		if attr.IsSymlink() {
			file.text = testkit.Must(view.Readlink(attr.Inode))
		} else if attr.IsRegular() && attr.Size > 0 {
			text := make([]byte, attr.Size)
			file.text = string(text[:testkit.Must(view.ReadAt(attr.Inode, text, 0))])
		}
		all["/"+name] = file
		return nil
	}))
	return all
}

// withLayer returns a volume whose old layer is a copy of an overlay's upper directory.
func withLayer(t *testing.T, upper string) *volume.View {
	view := emptyView()
	files := treeAt(t, upper)
	for _, name := range slices.Sorted(maps.Keys(files)) {
		file := files[name]
		dir, _, err := tree{view: view}.makeAll(path.Dir(oldUpper+name), image.User{})
		testkit.Check(t, err)
		made := volume.NewFile{Mode: file.mode}
		if file.mode&syscall.S_IFMT == syscall.S_IFLNK {
			made.Target = file.text
		}
		attr := testkit.Must(view.Create(dir.Inode, path.Base(name), made, 1))
		if attr.IsRegular() {
			testkit.Must(view.WriteAt(attr.Inode, []byte(file.text), 0, 1))
		}
		for _, attribute := range []string{"user.note", overlayXattrs + "opaque"} {
			if value := xattrAt(upper+name, attribute); value != "" {
				set := func(all map[string]string) error { all[attribute] = value; return nil }
				testkit.Check(t, view.EditXattrs(attr.Inode, 1, set))
			}
		}
	}
	return view
}

// kernelResolves returns where a path leads within a root.
func kernelResolves(root, name string) (string, error) {
	top := testkit.Must(os.Open(root))
	defer func() { _ = top.Close() }() // it was only read
	for {
		fd, err := unix.Openat2(int(top.Fd()), name, &unix.OpenHow{Flags: unix.O_PATH, Resolve: unix.RESOLVE_IN_ROOT})
		if errors.Is(err, unix.EAGAIN) { // Some mount or rename on this machine came in between.
			continue
		} else if err != nil {
			return "", err
		}
		at, err := os.Readlink(fmt.Sprint("/proc/self/fd/", fd))
		return path.Join("/", strings.TrimPrefix(at, root)), errors.Join(err, unix.Close(fd))
	}
}

func TestANewStateDirectoryHasWhatTheKernelsOverlayShowed(t *testing.T) {
	rng, carried := testkit.NewRand(t), 0
	for round := range 150 {
		t.Run(fmt.Sprint(round), func(t *testing.T) { carried += compareWithKernel(t, rng) })
	}
	t.Logf("%d directories were carried", carried)
	if carried < 100 {
		t.Errorf("only %d directories were carried", carried)
	}
}

func compareWithKernel(t *testing.T, rng *rand.Rand) (carried int) {
	lower, rebuilt, upper, work, merged := t.TempDir(), t.TempDir(), t.TempDir(), t.TempDir(), t.TempDir()
	changeRandomly(t, rng, lower, 25)
	changeRandomly(t, rng, rebuilt, 25)
	options := fmt.Sprintf("lowerdir=%s,upperdir=%s,workdir=%s,userxattr,volatile", lower, upper, work)
	testkit.Check(t, unix.Mount("overlay", merged, "overlay", 0, options))
	defer func() { testkit.Check(t, unix.Unmount(merged, unix.MNT_DETACH)) }()
	changeRandomly(t, rng, merged, rng.IntN(12))
	old := Change{Old: specWith("").WithLayers(), OldImage: &image.Image{Root: lower, Digest: "old"}}
	for range 12 {
		name, view := randomPath(rng), withLayer(t, upper)
		got, link, err := testkit.Must(rootOf(view, old.Old, old.OldImage, "")).resolve(name)
		want, wantErr := kernelResolves(merged, name)
		if isMissing := errors.Is(wantErr, unix.ENOENT); !isMissing && (!errors.Is(err, wantErr) || got.path != want) {
			t.Fatalf("%s leads to %q, %v; the kernel says %q, %v", name, got.path, err, want, wantErr)
		} else if isMissing && got.kind != 0 && got.path == name {
			t.Fatalf("%s is found, and the kernel has nothing there", name)
		}
		c := old
		c.Next, c.Image = specWith("state: "+name).WithLayers(), old.OldImage
		isChanged := got.hidesImage || got.upper.IsDir() && hasEntries(view, got.upper)
		if isChanged && rng.IntN(2) == 0 {
			c.Image = &image.Image{Root: rebuilt, Digest: "new"}
		}
		mayRefuse := err != nil || link != "" || got.kind != 0 && !got.isDir()
		if err := c.Apply(t.Context(), view); (err != nil) != mayRefuse {
			t.Fatalf("with `state: %s`, at %+v: %v", name, got, err)
		} else if err != nil {
			continue
		}
		if has, saw := stateIn(t, view), treeAt(t, merged+got.path); !maps.Equal(has, saw) {
			t.Fatalf("`state: %s` has %v, and the app saw %v", name, has, saw)
		}
		if isChanged {
			carried++
		}
	}
	expectRefusalOfAnyDifference(t, old, withLayer(t, upper), treeAt(t, merged))
	return carried
}

// expectRefusalOfAnyDifference deploys a copy of the old image, under another digest.
func expectRefusalOfAnyDifference(t *testing.T, c Change, view *volume.View, saw map[string]seenFile) {
	c.Next, c.Image = c.Old, &image.Image{Root: c.OldImage.Root, Digest: "new"}
	sees := treeAt(t, c.Image.Root)
	if _, inImage := sees["/tmp"]; !inImage && saw["/tmp"].mode&syscall.S_IFMT == syscall.S_IFDIR {
		delete(saw, "/tmp") // The runtime provides it.
	}
	isSame := maps.EqualFunc(saw, sees, func(a, b seenFile) bool {
		return a.text == b.text && a.mode&syscall.S_IFMT == b.mode&syscall.S_IFMT
	})
	if hidden := testkit.Must(c.Hidden(view, spareNone)); isSame != (len(hidden) == 0) {
		t.Fatalf("%v is hidden, where the app saw %v and would see %v", hidden, saw, sees)
	}
}
