package capture

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/driftwell/driftwell/internal/state/volume"
	"github.com/driftwell/driftwell/internal/testkit"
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
		t.Run(name+" beside the kernel's word", func(t *testing.T) {
			programs := withLog(t, Options{}).WriteLog()
			_, f := startWithFile(t)
			f.kernel.Store(programs)
			f.must(create(0, "d/f"))
			f.settle()
			f.must(test.calls...)
			f.wantTampering(test.want)
		})
	}
}

// A reader's write dirties no page, so until the server has noted it, only the file's lock shows it.
func TestAFileIsNotAtRestWhileAReadersWriteIsOnItsWay(t *testing.T) {
	programs := withLog(t, Options{}).WriteLog()
	_, f := startWithFile(t)
	f.must(create(0, "d/f"))
	fd := testkit.Must(syscall.Open(f.dir+"/d/f", syscall.O_RDONLY|syscall.O_CLOEXEC, 0))
	defer func() { check(t, syscall.Close(fd)) }()
	isAtRest := programs.RestOf(fd)
	if !isAtRest() {
		t.Skip("this kernel's files are never known to be at rest")
	}
	var writing sync.WaitGroup
	defer writing.Wait()
	f.fs.tampering.mu.Lock()
	defer f.fs.tampering.mu.Unlock()
	writing.Go(func() { f.try(call{Op: "write", Text: "x"}) })
	testkit.Await(t, "the file is not at rest", func() bool { return !isAtRest() })
}

func TestTruncatingAnEmptyFileChangesNotEvenItsTime(t *testing.T) {
	p, f := startPair(t, call{Op: "put", Path: "lock"})
	f.must(call{Op: "open", Path: "lock", Flags: os.O_WRONLY | os.O_TRUNC})
	f.wantTampering("[]")
	sameTree(t, "the follower", f.must(call{Op: "tree"}).Tree, committedTree(t, p.volume))
}

func TestOnlyAFileThatComesAndGoesIsForgottenAtStartUp(t *testing.T) {
	_, f := startWithFile(t)
	f.must(call{Op: "put", Path: "probe"}, call{Op: "unlink", Path: "probe"}, call{Op: "put", Path: "own"}, call{Op: "truncate", Path: "d/f"})
	if got, want := fmt.Sprint(f.settle()), `[made "own" truncated "d/f"]`; got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}

// startWithDisposable declares the names "f" and "new".
func startWithDisposable(t *testing.T, live bool) (*primary, *follower) {
	t.Parallel()
	p := startPrimary(t, newVolume(t, volume.Options{}), Options{Locks: true})
	p.must(call{Op: "mkdir", Path: "d", Mode: 0o777}, call{Op: "put", Path: "d/f", Text: "given"})
	return p, followWith(t, p, Options{Follow: true, Locks: live, Disposable: []string{"f", "new"}})
}

func TestWhatAReaderMayDoToADisposableFile(t *testing.T) {
	for name, test := range map[string]struct {
		calls          []call
		snapshot, live bool
	}{
		"store":                {[]call{{Op: "mmap"}, {Op: "store", Text: "x"}, {Op: "munmap"}, {Op: "close"}}, true, true},
		"write":                {[]call{{Op: "write", Text: "x"}}, true, false},
		"truncate":             {[]call{{Op: "ftruncate"}}, true, false},
		"remove":               {[]call{{Op: "unlink", Path: "d/f"}}, true, false},
		"make":                 {[]call{{Op: "put", Path: "new", Text: "x"}}, true, true},
		"rename":               {[]call{{Op: "rename", Path: "d/f", To: "new"}}, false, false},
		"link":                 {[]call{{Op: "link", Path: "d/f", To: "new"}}, false, false},
		"rename its directory": {[]call{{Op: "rename", Path: "d", To: "new"}}, false, false},
	} {
		for live, allowed := range map[bool]bool{false: test.snapshot, true: test.live} {
			t.Run(fmt.Sprint(name, ", live ", live), func(t *testing.T) {
				_, f := startWithDisposable(t, live)
				f.must(append([]call{create(0, "d/f")}, test.calls...)...)
				if changes := f.settle(); allowed != (len(changes) == 0) {
					t.Errorf("the app's changes are %s", changes)
				}
			})
			t.Run(fmt.Sprint(name, " after start-up, live ", live), func(t *testing.T) {
				p, f := startWithDisposable(t, live)
				f.settle()
				f.must(append([]call{create(0, "d/f")}, test.calls...)...)
				// Within one version a live reader may do what a snapshot reader may.
				if changes := f.tamperings(); test.snapshot != (len(changes) == 0) {
					t.Errorf("the app's changes are %s", changes)
				}
				if mustStay := test.snapshot && !allowed; mustStay {
					p.must(call{Op: "put", Path: "g", Text: "later"})
					if err := f.advance(); !errors.Is(err, ErrFileReplaced) {
						t.Errorf("the reader moved on with its change: %v", err)
					}
				}
			})
		}
	}
}

func TestALiveReadersChangeToADisposableFileDoesNotOutlastItsVersion(t *testing.T) {
	for _, name := range []string{"new", "d/f"} {
		t.Run(name, func(t *testing.T) {
			p, f := startWithDisposable(t, true)
			put := call{Op: "put", Path: name, Text: "the reader's own"}
			for i, calls := range [][]call{{put}, {put, {Op: "unlink", Path: name}}} {
				f.must(calls...)
				f.wantTampering("[]")
				p.must(call{Op: "put", Path: "g", Text: fmt.Sprint(i)})
				check(t, f.advance())
				sameTree(t, "the follower", f.must(call{Op: "tree"}).Tree, committedTree(t, p.volume))
			}
			f.must(put, create(0, name))
			p.must(call{Op: "put", Path: "g", Text: "last"})
			if err := f.advance(); !errors.Is(err, ErrFileReplaced) {
				t.Errorf("a reader that has the file open moved on: %v", err)
			}
		})
	}
}

func TestAReadersCompanionFileIsExcusedOnlyWhileItIsEmptyAndHasNoName(t *testing.T) {
	made := create(0, "db-wal")
	for name, test := range map[string]struct {
		calls []call
		want  string
	}{
		"made":            {[]call{made}, "[]"},
		"twice":           {[]call{made, create(1, "db-wal"), {Op: "close"}}, "[]"},
		"written":         {[]call{made, {Op: "write", Text: "x"}, {Op: "ftruncate"}}, `[wrote to "db-wal"]`},
		"lengthened":      {[]call{made, {Op: "ftruncate", Len: 1}}, `[truncated "db-wal"]`},
		"as a lock":       {[]call{{Op: "open", Path: "db-wal", Flags: os.O_CREATE | os.O_EXCL}}, `[made "db-wal"]`},
		"as a directory":  {[]call{{Op: "mkdir", Path: "db-wal"}}, `[made "db-wal"]`},
		"by another name": {[]call{create(0, "db.done")}, `[made "db.done"]`},
		"the primary's":   {[]call{{Op: "unlink", Path: "db-given"}}, `[removed or renamed "db-given"]`},
		"its empty one":   {[]call{{Op: "unlink", Path: "db-empty"}}, "[]"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := startPrimary(t, newVolume(t, volume.Options{}), Options{Locks: true})
			p.must(call{Op: "put", Path: "db-given", Text: "x"}, call{Op: "put", Path: "db-empty"})
			f := followWith(t, p, Options{Follow: true, Locks: true, Disposable: []string{"db-shm"}, UnnamedCompanions: true})
			f.must(test.calls...)
			f.wantTampering(test.want)
			if test.want != "[]" {
				return
			}
			if _, err := os.Stat(f.Dir() + "/db-wal"); err == nil || len(testkit.Must(os.ReadDir(f.Dir()))) != 2 {
				t.Error("the change shows")
			} else if _, err := os.Stat(f.Dir() + "/db-empty"); err != nil {
				t.Error(err)
			}
		})
	}
}

func TestAnEmptyCompanionFileIsNoWorkAtAPrimary(t *testing.T) {
	t.Parallel()
	p := startPrimary(t, newVolume(t, volume.Options{}), Options{Locks: true, Disposable: []string{"db-shm"}})
	p.must(create(0, "db-wal"), call{Op: "close"}, call{Op: "unlink", Path: "db-wal"})
	idle := testkit.Must(p.ChangesSoFar())
	p.must(call{Op: "put", Path: "db-wal", Text: "x"})
	if busy := testkit.Must(p.ChangesSoFar()); idle != 0 || busy == 0 {
		t.Errorf("an empty file counted as %d changes, and one with data as %d", idle, busy)
	}
}

func TestAnExcuseEndsWithTheName(t *testing.T) {
	for op, name := range map[string]string{"rename": "g", "link": "d/f"} {
		t.Run(op, func(t *testing.T) {
			p, f := startWithDisposable(t, true)
			store := []call{{Op: "mmap"}, {Op: "store", Text: "x"}, {Op: "munmap"}, {Op: "close"}}
			f.must(append([]call{create(0, "d/f")}, store...)...)
			f.wantTampering("[]")
			p.must(call{Op: op, Path: "d/f", To: "g"})
			check(t, f.advance())
			f.must(append([]call{create(0, name)}, store...)...)
			f.wantTampering(fmt.Sprintf("[stored through mmap into %q]", name))
		})
	}
}

func TestAReaderMayWriteOnlySoMuch(t *testing.T) {
	t.Parallel()
	const limitBytes = 1 << 20
	p := startPrimary(t, newVolume(t, volume.Options{}), Options{Locks: true})
	f := followWith(t, p, Options{Follow: true, Disposable: []string{"f"}, MaxPrivateBytes: limitBytes})
	f.must(create(0, "f"), call{Op: "write", Len: limitBytes / 2})
	f.wantTampering("[]")
	f.try(call{Op: "write", Offset: limitBytes, Len: 8 * limitBytes})
	if _, err := f.Tamperings(); err == nil || f.fs.view.UnsealedBytes() > 3*limitBytes {
		t.Errorf("it has written %d bytes, and the mount says %v", f.fs.view.UnsealedBytes(), err)
	}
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
		fs.noteCreation(volume.Attr{Inode: file})
	}
	keptBytes := 0
	for _, change := range fs.tampering.changes {
		keptBytes += len(change.Path)
	}
	for file := dir + 1; file < 19_999; file++ {
		fs.tampering.noteRemoved(file)
	}
	if keptBytes > 20<<20 || len(fs.tampering.changes) == 0 {
		t.Errorf("the log kept %d bytes of paths, and still reports %d changes", keptBytes, len(fs.tampering.changes))
	}
}
