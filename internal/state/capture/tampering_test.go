package capture

import (
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/driftwell/driftwell/internal/state/volume"
)

func (f *follower) tamperings() []Tampering {
	f.t.Helper()
	changes, err := f.Tamperings()
	check(f.t, err)
	return changes
}

func (f *follower) wantTampering(want string) {
	f.t.Helper()
	if got := fmt.Sprint(f.tamperings()); got != want {
		f.t.Errorf("the app's changes are %s, want %s", got, want)
	}
}

func (f *follower) settle() []Tampering {
	f.t.Helper()
	changes, err := f.Settle()
	check(f.t, err)
	return changes
}

func startWithFile(t *testing.T) (*primary, *follower) {
	t.Parallel()
	return startPair(t, call{Op: "mkdir", Path: "d", Mode: 0o777}, call{Op: "put", Path: "d/f", Text: "given"})
}

func TestEveryChangeByAReaderIsFound(t *testing.T) {
	const stored = `[stored through mmap into "d/f"]`
	mmap, store := call{Op: "mmap"}, call{Op: "store", Text: "x"}
	for name, test := range map[string]struct {
		calls []call
		want  string
	}{
		"reading":             {[]call{{Op: "read", Len: 1}, mmap, {Op: "load", Len: 1}}, "[]"},
		"changing nothing":    {[]call{{Op: "chown", Path: "d/f"}, {Op: "ftruncate", Len: 5}}, "[]"},
		"write":               {[]call{{Op: "write", Text: "x"}}, `[wrote to "d/f"]`},
		"truncate":            {[]call{{Op: "ftruncate"}}, `[truncated "d/f"]`},
		"unlink":              {[]call{{Op: "unlink", Path: "d/f"}}, `[removed or renamed "d/f"]`},
		"link":                {[]call{{Op: "link", Path: "d/f", To: "g"}}, `[linked "g"]`},
		"chmod":               {[]call{{Op: "chmod", Path: "d/f", Mode: 0o400}}, `[changed the mode, owner or times of "d/f"]`},
		"utimes":              {[]call{{Op: "utimes", Path: "d/f", Offset: 1}}, `[changed the mode, owner or times of "d/f"]`},
		"mkdir":               {[]call{{Op: "mkdir", Path: "e"}}, `[made "e"]`},
		"create and remove":   {[]call{{Op: "put", Path: "g"}, {Op: "unlink", Path: "g"}}, `[made "g"]`},
		"store":               {[]call{mmap, store}, stored},
		"store and revert":    {[]call{mmap, store, {Op: "store", Text: "g"}}, stored},
		"store after close":   {[]call{mmap, {Op: "close"}, store}, stored},
		"store and then stop": {[]call{mmap, store, {Op: "munmap"}, {Op: "close"}}, stored},
	} {
		t.Run(name, func(t *testing.T) {
			_, f := startWithFile(t)
			f.must(create(0, "d/f"))
			f.settle()
			f.must(test.calls...)
			f.wantTampering(test.want)
		})
	}
}

func TestSettlingAcceptsSystemCallsAndNoStores(t *testing.T) {
	_, f := startWithFile(t)
	f.must(call{Op: "put", Path: "probe"}, call{Op: "unlink", Path: "probe"}, call{Op: "put", Path: "own"},
		create(0, "d/f"), call{Op: "mmap"}, call{Op: "store", Text: "x"})
	if got, want := fmt.Sprint(f.settle()), `[made "own" stored through mmap into "d/f"]`; got != want {
		t.Errorf("at start-up: got %s, want %s", got, want)
	}
	f.wantTampering(`[stored through mmap into "d/f"]`)
	f.Excuse("d/f")
	f.must(call{Op: "store", Text: "y"}, call{Op: "munmap"})
	f.wantTampering("[]")
	f.must(call{Op: "write", Text: "z"}, call{Op: "put", Path: "own", Text: "z"})
	f.wantTampering(`[wrote to "d/f" wrote to "own"]`)
}

func TestAnExcuseForCopiesCoversNoNewValueAndNoNewPlace(t *testing.T) {
	const stored = `[stored through mmap into "f"]`
	for name, test := range map[string]struct {
		offset     int64
		text, want string
	}{
		"a copy in the same line":   {12, "wxyz", "[]"},
		"a new value":               {8, "wxyy", stored},
		"a copy in another line":    {lineBytes, "wxyz", stored},
		"no change in another page": {volume.BlockSize, "....", stored},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			_, f := startPair(t, call{Op: "put", Path: "f", Text: "abcdwxyz" + strings.Repeat(".", 2*volume.BlockSize)})
			f.must(create(0, "f"), call{Op: "mmap"}, call{Op: "store", Offset: 8, Text: "abcd"})
			f.ExcuseCopies("f", f.settle()[0].Stores)
			f.wantTampering("[]")
			f.must(call{Op: "store", Offset: test.offset, Text: test.text})
			f.wantTampering(test.want)
		})
	}
}

func TestAnExcuseEndsWithTheName(t *testing.T) {
	p, f := startWithFile(t)
	store := []call{{Op: "mmap"}, {Op: "store", Text: "x"}, {Op: "munmap"}, {Op: "close"}}
	f.must(append([]call{create(0, "d/f")}, store...)...)
	f.settle()
	f.Excuse("d/f")
	p.must(call{Op: "rename", Path: "d/f", To: "g"})
	check(t, f.advance())
	f.must(append([]call{create(0, "g")}, store...)...)
	f.wantTampering(`[stored through mmap into "g"]`)
}

func TestOnlyAFileThatIsUnreadIsDiscarded(t *testing.T) {
	for name, test := range map[string]struct {
		calls []call
		want  bool
	}{
		"truncated at open": {[]call{{Op: "open", Path: "d/f", Flags: os.O_RDWR | os.O_TRUNC}}, true},
		"truncated later":   {[]call{create(0, "d/f"), {Op: "ftruncate", Len: maxRemnantBytes}}, true},
		"only shortened":    {[]call{create(0, "d/f"), {Op: "ftruncate", Len: maxRemnantBytes + 1}}, false},
		"read first":        {[]call{{Op: "cat", Path: "d/f"}, {Op: "truncate", Path: "d/f"}}, false},
		"mapped first":      {[]call{create(0, "d/f"), {Op: "mmap"}, {Op: "load", Len: 1}, {Op: "ftruncate"}}, false},
	} {
		t.Run(name, func(t *testing.T) {
			_, f := startWithFile(t)
			f.must(test.calls...)
			if changes := f.tamperings(); len(changes) != 1 || changes[0].Discarded != test.want {
				t.Errorf("got %#v", changes)
			}
		})
	}
}

func TestAPathThatMayHaveChangedIsReportedAsRenamed(t *testing.T) {
	for name, test := range map[string]struct {
		calls []call
		want  bool
	}{
		"renamed":                   {[]call{{Op: "rename", Path: "d/f", To: "g"}}, true},
		"linked":                    {[]call{{Op: "link", Path: "d/f", To: "g"}}, true},
		"its directory was renamed": {[]call{{Op: "rename", Path: "d", To: "e"}}, true},
		"another file was renamed":  {[]call{{Op: "put", Path: "g"}, {Op: "rename", Path: "g", To: "h"}}, false},
		"a directory was removed":   {[]call{{Op: "mkdir", Path: "e"}, {Op: "rmdir", Path: "e"}}, false},
	} {
		t.Run(name, func(t *testing.T) {
			_, f := startWithFile(t)
			f.must(create(0, "d/f"), call{Op: "mmap"}, call{Op: "store", Text: "x"})
			f.wantTampering(`[stored through mmap into "d/f"]`)
			f.must(test.calls...)
			f.settle()
			if changes := f.tamperings(); len(changes) != 1 || changes[0].Renamed != test.want {
				t.Errorf("got %#v", changes)
			}
		})
	}
}

func TestTruncatingAnEmptyFileChangesNotEvenItsTime(t *testing.T) {
	p, f := startPair(t, call{Op: "put", Path: "lock"})
	f.must(call{Op: "open", Path: "lock", Flags: os.O_WRONLY | os.O_TRUNC})
	f.wantTampering("[]")
	sameTree(t, "the follower", f.must(call{Op: "tree"}).Tree, committedTree(t, p.volume))
}

// A file that is made and removed again counts against no quota.
func TestAReadersChangesTakeBoundedMemoryAndAreStillFound(t *testing.T) {
	fs := newFileSystem(nil, Options{Follow: true})
	dir := volume.RootInode
	for range 15 {
		fs.nodes.remember(volume.Attr{Inode: dir + 1, Mode: syscall.S_IFDIR}, dir, strings.Repeat("d", 250))
		dir++
	}
	for file := dir + 1; file < 20_000; file++ {
		fs.nodes.remember(volume.Attr{Inode: file, Mode: syscall.S_IFREG}, dir, "f")
		fs.noteCreation(file, "")
	}
	keptBytes := 0
	for _, change := range fs.tampering.list() {
		keptBytes += len(change.Path)
	}
	fs.tampering.accept(func(_ volume.Inode, t *Tampering) { t.Verb = "" }) // as at the end of a start
	if left := fs.tampering.list(); keptBytes > 20<<20 || len(left) != 1 || left[0].Verb == "" {
		t.Errorf("the log kept %d bytes of paths, and still reports %d changes", keptBytes, len(left))
	}
}
