package capture

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/driftwell/driftwell/internal/state/volume"
)

// metadata makes the puppet's calls about extended attributes, whose name is in To, and about births.
func (puppet) metadata(c call, o *outcome) (err error) {
	n, b := 0, make([]byte, c.Len)
	switch c.Op {
	case "setxattr":
		return unix.Setxattr(c.Path, c.To, []byte(c.Text), c.Flags)
	case "removexattr":
		return unix.Removexattr(c.Path, c.To)
	case "born":
		var stat unix.Statx_t
		if err = unix.Statx(unix.AT_FDCWD, c.Path, 0, unix.STATX_BTIME, &stat); stat.Mask&unix.STATX_BTIME != 0 {
			o.Text = fmt.Sprint(stat.Btime)
		}
		return err
	case "makeInOrder":
		for i := range c.Len {
			err = errors.Join(err, os.WriteFile(fmt.Sprint(i), make([]byte, i%2), 0o600))
		}
		return err
	case "getxattr":
		n, err = unix.Getxattr(c.Path, c.To, b)
	case "listxattr":
		n, err = unix.Listxattr(c.Path, b)
	}
	o.Text = fmt.Sprintf("%d %s", n, strings.TrimRight(string(b), "\x00"))
	return err
}

// successor commits, and returns a primary on a new mount of the same volume.
func (p *primary) successor() *primary {
	p.commit()
	p.kill()
	check(p.t, p.Close())
	p.head.Close()
	return startPrimary(p.t, p.volume, Options{})
}

func TestExtendedAttributesOutliveTheirMount(t *testing.T) {
	t.Parallel()
	p := startPrimary(t, newVolume(t, volume.Options{}), Options{})
	p.must(call{Op: "put", Path: "file", Text: "x"}, call{Op: "mkdir", Path: "dir", Mode: 0o755})
	for _, path := range []string{"file", "dir"} {
		set := func(name, value string, flags int) call {
			return call{Op: "setxattr", Path: path, To: name, Text: value, Flags: flags}
		}
		expect := func(op, name string, room int64, want string) {
			t.Helper()
			if got := p.must(call{Op: op, Path: path, To: name, Len: room}).Text; got != want {
				t.Errorf("%s %s %s: got %q, want %q", op, path, name, got, want)
			}
		}
		expect("listxattr", "", 99, "0 ")
		p.mustFail(syscall.ENODATA, set("user.a", "", unix.XATTR_REPLACE))
		p.must(set("user.a", "old", 0), set("user.a", "new", unix.XATTR_REPLACE), set("user.b", "", unix.XATTR_CREATE))
		p.mustFail(syscall.EEXIST, set("user.b", "x", unix.XATTR_CREATE))
		p.mustFail(syscall.ENOSPC, set("user.a", strings.Repeat("x", volume.MaxXattrBytes), 0))
		p.mustFail(syscall.EOPNOTSUPP, set("trusted.a", "x", 0))
		expect("getxattr", "user.b", 9, "0 ")
		p.must(call{Op: "removexattr", Path: path, To: "user.b"})
		p.mustFail(syscall.ENODATA, call{Op: "removexattr", Path: path, To: "user.b"})

		p = p.successor()
		p.mustFail(syscall.ERANGE, call{Op: "getxattr", Path: path, To: "user.a", Len: 1})
		expect("getxattr", "user.a", 0, "3 ")
		expect("getxattr", "user.a", 9, "3 new")
		expect("listxattr", "", 99, "7 user.a")
	}
}

func TestAFileKeepsItsBirth(t *testing.T) {
	t.Parallel()
	p := startPrimary(t, newVolume(t, volume.Options{}), Options{})
	born := p.must(call{Op: "put", Path: "file", Text: "x"}, call{Op: "born", Path: "file"}).Text
	if p.server.Requests()["statx"] == 0 {
		t.Skip("the kernel does not ask a mount for births")
	}
	p.must(call{Op: "utimes", Path: "file", Offset: 5}, call{Op: "rename", Path: "file", To: "moved"})
	if later := p.successor().must(call{Op: "born", Path: "moved"}).Text; later != born || born == "" {
		t.Errorf("it was born at %q, and later at %q", born, later)
	}
}

func TestWritesDoNotEachAskForExtendedAttributes(t *testing.T) {
	t.Parallel()
	p := startPrimary(t, newVolume(t, volume.Options{}), Options{})
	p.must(create(0, "file"), call{Op: "write", Text: "x", Repeat: 1000})
	if asked := p.server.Requests(); asked["getxattr"] > asked["getattr"]+asked["create"] {
		t.Errorf("the kernel has asked %v", asked)
	}
}

func TestFilesAreDatedInTheOrderOfTheirMakingAndWriting(t *testing.T) {
	t.Parallel()
	const files = 200
	p := startPrimary(t, newVolume(t, volume.Options{}), Options{})
	made := p.must(call{Op: "makeInOrder", Len: files}, call{Op: "tree"}).Tree
	for i := 1; i < files; i++ {
		if before, after := made[fmt.Sprint(i-1)].Mtime, made[fmt.Sprint(i)].Mtime; after < before || after == 0 {
			t.Fatalf("file %d is of %d, and the one before it of %d", i, after, before)
		}
	}
}

// The kernel sends a write to such a file straight through, past any pages that it has yet to write back.
func TestAChangeClearsSetIDBitsAsOnADiskAndLosesNoBytes(t *testing.T) {
	t.Parallel()
	p := startPrimary(t, newVolume(t, volume.Options{}), Options{})
	var trees []tree
	for _, a := range []*app{p.app, startApp(t, "puppet", t.TempDir())} {
		a.must(call{Op: "chmod", Path: ".", Mode: 0o777}, call{Op: "become", Flags: 1000})
		for _, change := range []call{
			{Op: "write", Offset: 3000, Len: 9000, Seed: 2}, {Op: "ftruncate", Len: 10},
			{Op: "fallocate", Len: 9000}, {Op: "chown", Offset: 1000, Len: 1000}, {Op: "open", Flags: os.O_RDWR | os.O_TRUNC},
		} {
			change.Path = change.Op
			a.must(create(0, change.Path), call{Op: "write", Len: 5000, Seed: 1})
			a.must(call{Op: "chmod", Path: change.Path, Mode: 0o6755}, change)
		}
		trees = append(trees, a.must(call{Op: "tree"}).Tree)
	}
	p.commit()
	sameTree(t, "the cut", committedTree(t, p.volume), trees[0])
	for name, want := range trees[1] {
		if got := trees[0][name]; got.Mode != want.Mode || got.Content != want.Content {
			t.Errorf("after %s it is %+v, and on a disk %+v", name, got, want)
		}
	}
}

func TestFreeSpaceIsNoMoreThanTheDiskHas(t *testing.T) {
	t.Parallel()
	p := startPrimary(t, newVolume(t, volume.Options{FreeBytes: func() int64 { return 1 << 20 }}), Options{})
	if got := p.must(call{Op: "statfs"}).Text; !strings.HasPrefix(got, "1048576 ") {
		t.Errorf("statfs says %s", got)
	}
}

func TestAReaderFollowsExtendedAttributesAndMaySetThemAsTheyAre(t *testing.T) {
	p, f := startWithFile(t)
	get := call{Op: "getxattr", Path: "d/f", To: "user.a", Len: 9}
	set := func(value string) call { return call{Op: "setxattr", Path: "d/f", To: "user.a", Text: value} }
	for _, value := range []string{"old", "new"} {
		p.must(set(value))
		check(t, f.advance())
		if got := f.must(get).Text; got != "3 "+value {
			t.Errorf("the reader has %q, and the primary %q", got, value)
		}
		f.must(set(value))
		f.wantTampering("[]")
	}
	f.must(set("own"))
	f.wantTampering(`[changed the extended attributes of "d/f"]`)
}
