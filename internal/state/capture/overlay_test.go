package capture

import (
	"errors"
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/driftwell/driftwell/internal/state/volume"
	"github.com/driftwell/driftwell/internal/testkit"
)

var withLayers = Options{LayersDir: "layers"}

// enterOverlay moves the puppet into an overlay that is attached nowhere, and so ends with it.
func enterOverlay(image, layer string) error {
	if err := errors.Join(os.MkdirAll(layer+"/upper", 0o755), os.MkdirAll(layer+"/work", 0o755)); err != nil {
		return err
	}
	config, err := unix.Fsopen("overlay", unix.FSOPEN_CLOEXEC)
	if err != nil {
		return err
	}
	settings := map[string]string{
		"lowerdir": image, "upperdir": layer + "/upper", "workdir": layer + "/work", "index": "off", "xino": "off",
	}
	for key, value := range settings {
		err = errors.Join(err, unix.FsconfigSetString(config, key, value))
	}
	if err := errors.Join(err, unix.FsconfigSetFlag(config, "userxattr"), unix.FsconfigCreate(config)); err != nil {
		return err
	}
	root, err := unix.Fsmount(config, unix.FSMOUNT_CLOEXEC, unix.MOUNT_ATTR_NOATIME)
	if err != nil {
		return err
	}
	return unix.Fchdir(root)
}

func makeImage(t *testing.T) string {
	dir := t.TempDir()
	check(t, os.Chmod(dir, 0o755))
	large := call{Len: 2 << 20, Seed: 1}.data()
	for name, data := range map[string][]byte{
		"edited": large, "deep/down/owned": large, "moved": large, "linked": large,
		"gone": nil, "gone too": nil, "replaced": {1}, "dir/a": nil,
	} {
		check(t, os.MkdirAll(filepath.Dir(filepath.Join(dir, name)), 0o755))
		check(t, os.WriteFile(filepath.Join(dir, name), data, 0o644))
	}
	return dir
}

// changesToAnImage are each atomic on an ordinary file system.
var changesToAnImage = []call{
	create(0, "edited"),
	{Op: "write", Offset: 5000, Text: "new"},
	{Op: "chown", Path: "deep/down/owned", Offset: 33, Len: 44},
	{Op: "unlink", Path: "gone"},
	{Op: "unlink", Path: "gone too"},
	{Op: "rename", Path: "moved", To: "deep/arrived"},
	{Op: "link", Path: "linked", To: "second name"},
	{Op: "rename", Path: "edited", To: "replaced"},
	{Op: "unlink", Path: "dir/a"},
	{Op: "rmdir", Path: "dir"},
	{Op: "mkdir", Path: "dir", Mode: 0o700},
	{Op: "symlink", Path: "gone", To: "elsewhere"},
}

// contents leaves out the times, and the link counts of directories, which an overlay does not keep.
func (a *app) contents() tree {
	a.t.Helper()
	found := a.must(call{Op: "tree"}).Tree
	for name, f := range found {
		f.Mtime = 0
		if f.Mode&syscall.S_IFMT == syscall.S_IFDIR {
			f.Nlink = 0
		}
		found[name] = f
	}
	return found
}

// cutsDuring returns another copy's views of every cut that could be taken while the app made some calls.
func (p *primary) cutsDuring(calls []call) (views []*volume.View) {
	replica, ended := newVolume(p.t, volume.Options{}), make(chan struct{})
	go func() {
		defer close(ended)
		for _, c := range calls {
			var o outcome
			if err := errors.Join(p.in.Encode(c), p.dec.Decode(&o)); err != nil || o.Errno != 0 {
				p.t.Errorf("%+v: %v, %v", c, err, o.Errno)
			}
		}
	}()
	for isLast := false; !isLast; {
		select {
		case <-ended:
			isLast = true
		default:
		}
		var cut *volume.Cut
		check(p.t, p.Cut(p.t.Context(), p, func() (err error) { cut, err = p.head.Seal(); return err }))
		if cut == nil {
			continue
		}
		builder, block := testkit.Must(replica.Begin(cut.Parent())), make([]byte, volume.BlockSize)
		for i := range cut.Len() {
			inode, n := cut.At(i)
			check(p.t, cut.Block(i, block))
			check(p.t, builder.PutBlock(inode, n, block))
		}
		check(p.t, builder.Finish(cut.Meta(), cut.Sum()))
		check(p.t, errors.Join(replica.Commit(cut.Version(), nil), p.volume.Commit(cut.Version(), nil)))
		cut.Release()
		views = append(views, replica.View())
	}
	return views
}

// filesIn returns the files below a directory, by path.
func filesIn(view *volume.View, dir volume.Inode, at string) map[string]volume.Attr {
	found := map[string]volume.Attr{}
	for _, e := range testkit.Must(view.ReadDir(dir, "", 0)) {
		attr := testkit.Must(view.GetAttr(e.Inode))
		found[path.Join(at, e.Name)] = attr
		if attr.IsDir() {
			maps.Copy(found, filesIn(view, e.Inode, path.Join(at, e.Name)))
		}
	}
	return found
}

// isWithinCopyUp reports whether a view has bytes of a file that is not yet in the upper directory.
func isWithinCopyUp(view *volume.View) bool {
	inUpper := map[volume.Inode]bool{}
	upper := filesIn(view, volume.RootInode, "")["layers/upper"]
	for _, attr := range filesIn(view, upper.Inode, "") {
		inUpper[attr.Inode] = true
	}
	const lastInode = 200
	for inode := volume.RootInode; inode < lastInode; inode += 2 {
		if attr, _ := view.GetAttr(inode); attr.Blocks > 0 && !inUpper[inode] {
			return true
		}
	}
	return false
}

func TestEveryCutOfAnOverlaysUpperDirectoryMountsAsAStateThatTheAppHad(t *testing.T) {
	t.Parallel()
	plain := startApp(t, "puppet", makeImage(t))
	states := []tree{plain.contents()}
	for _, c := range changesToAnImage {
		plain.must(c)
		states = append(states, plain.contents())
	}
	enter := call{Op: "overlay", Path: makeImage(t)}
	eventually(t, "a cut falls within a copy-up", func() (within bool) {
		p := startPrimary(t, newVolume(t, volume.Options{}), withLayers)
		p.must(enter)
		rest := states
		for i, view := range p.cutsDuring(changesToAnImage) {
			within = within || isWithinCopyUp(view)
			m := mountView(t, view, withLayers)
			successor := startApp(t, "puppet", m.Dir())
			successor.must(enter)
			got := successor.contents()
			at := slices.IndexFunc(rest, func(state tree) bool { return maps.Equal(state, got) })
			if at < 0 {
				t.Fatalf("cut %d shows a state that the app never had, or an older one than the cut before: %v", i, got)
			}
			rest = rest[at:]
			successor.must(call{Op: "put", Path: "writable", Text: "x"})
			successor.kill()
			check(t, m.Close())
		}
		sameTree(t, "the last cut", rest[0], states[len(states)-1])
		for name, attr := range filesIn(p.head, volume.RootInode, "") {
			if origin := testkit.Must(p.head.Xattrs(attr.Inode))[originXattr]; origin != "" {
				t.Errorf("%s names a file on this node's disk: %q", name, origin)
			}
		}
		return within
	})
}

func TestWhiteoutsAreMadeOnlyInLayers(t *testing.T) {
	t.Parallel()
	for dir, opts := range map[string]Options{"layers": {}, "state": withLayers} {
		p := startPrimary(t, newVolume(t, volume.Options{}), opts)
		p.must(call{Op: "mkdir", Path: "layers", Mode: 0o755}, call{Op: "mkdir", Path: "state", Mode: 0o755})
		p.must(call{Op: "chdir", Path: dir}, call{Op: "put", Path: "file", Text: "x"})
		p.mustFail(syscall.EPERM, call{Op: "mknod", Path: "hidden", Mode: syscall.S_IFCHR})
		p.mustFail(syscall.EINVAL, call{Op: "rename", Path: "file", To: "other", Flags: unix.RENAME_WHITEOUT})
		p.must(call{Op: "setxattr", Path: "file", To: originXattr, Text: "mine"})
		if got := p.must(call{Op: "getxattr", Path: "file", To: originXattr, Len: 9}).Text; got != "4 mine" {
			t.Errorf("in %s, the app's own attribute reads as %q", dir, got)
		}
	}

	p := startPrimary(t, newVolume(t, volume.Options{}), withLayers)
	p.must(call{Op: "mkdir", Path: "layers", Mode: 0o755}, call{Op: "chdir", Path: "layers"})
	if files := filesIn(p.head, volume.RootInode, ""); !files["layers/.needs-driftwell-0.5.0"].IsWhiteout() {
		t.Errorf("nothing would make an earlier release refuse %+v", files)
	}
	p.mustFail(syscall.EPERM, call{Op: "mknod", Path: "null", Mode: syscall.S_IFCHR, Flags: 0x103})
	p.mustFail(syscall.EPERM, call{Op: "mknod", Path: "disk", Mode: syscall.S_IFBLK})
	p.must(call{Op: "mknod", Path: "hidden", Mode: syscall.S_IFCHR}, call{Op: "put", Path: "file", Text: "x"})
	p.must(call{Op: "rename", Path: "file", To: "other", Flags: unix.RENAME_WHITEOUT})
	files := filesIn(p.head, volume.RootInode, "")
	if !files["layers/hidden"].IsWhiteout() || !files["layers/file"].IsWhiteout() || !files["layers/other"].IsRegular() {
		t.Errorf("the layer has %+v", files)
	}
}

func TestATemporaryFileIsWholeOnceItHasAName(t *testing.T) {
	t.Parallel()
	p := startPrimary(t, newVolume(t, volume.Options{}), Options{})
	open := call{Op: "open", Path: ".", Flags: unix.O_TMPFILE | unix.O_RDWR, Mode: 0o640}
	p.must(open, call{Op: "write", Text: "before a cut"})
	p.commit()
	if got := committedTree(t, p.volume); len(got) != 1 {
		t.Errorf("the file shows before it has a name: %v", got)
	}
	p.must(call{Op: "write", Offset: 9000, Text: "after it"}, call{Op: "linkSlot", To: "named"})
	p.commit()
	sameTree(t, "the cut", committedTree(t, p.volume), p.must(call{Op: "tree"}).Tree)
	p.must(call{Op: "write", Text: "later"})
	p.commit()
	sameTree(t, "the next cut", committedTree(t, p.volume), p.must(call{Op: "tree"}).Tree)
}

func TestATemporaryFileThatGetsNoNameLeavesNothing(t *testing.T) {
	t.Parallel()
	p := startPrimary(t, newVolume(t, volume.Options{}), Options{})
	empty, _, _ := p.head.Usage()
	isEmpty := func() bool {
		p.commit()
		used, _, _ := p.head.Usage()
		return used == empty
	}
	for _, flags := range []int{0, unix.O_EXCL} {
		open := call{Op: "open", Path: ".", Flags: unix.O_TMPFILE | unix.O_RDWR | flags, Mode: 0o600}
		p.must(open, call{Op: "write", Len: 50_000})
		p.commit()
		if flags == unix.O_EXCL {
			p.mustFail(syscall.ENOENT, call{Op: "linkSlot", To: "named"})
			if open := p.Stats().OpenFiles; open != 0 {
				t.Errorf("cuts flush %d files that can never have a name", open)
			}
		}
		p.must(call{Op: "close"})
		eventually(t, "its room is free once it is closed", isEmpty)

		p.must(open, call{Op: "write", Len: 50_000})
		p = p.successor()
		if !isEmpty() {
			t.Error("it outlives its primary")
		}
	}
}
