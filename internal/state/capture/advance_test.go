package capture

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/driftwell/driftwell/internal/state/volume"
)

// follower is a following mount of a primary's volume, with a puppet in it.
type follower struct {
	*Mount
	*app
	advance func() error // commits a cut on the primary and moves to it
}

func follow(t *testing.T, p *primary) *follower {
	return followWith(t, p, Options{Follow: true, Locks: true})
}

func followWith(t *testing.T, p *primary, opts Options) *follower {
	report := parseReport(t, p.commit())
	var puppet *app
	opts.Processes = func() ([]int, error) { return []int{puppet.cmd.Process.Pid}, nil }
	m := mountView(t, p.volume.View(), opts)
	check(t, m.HoldLocks(report.Held))
	puppet = startApp(t, "puppet", m.Dir())
	return &follower{Mount: m, app: puppet, advance: func() error {
		report := parseReport(t, p.commit())
		view := p.volume.View()
		defer view.Close()
		return m.Advance(view, report)
	}}
}

func startPair(t *testing.T, setUp ...call) (*primary, *follower) {
	p := startPrimary(t, newVolume(t, volume.Options{}), Options{Locks: true})
	p.must(setUp...)
	return p, follow(t, p)
}

// The follower's tree is read after each step, so the kernel has all of it cached.
func TestFollowerSeesEachVersion(t *testing.T) {
	t.Parallel()
	r := newRand(t)
	p, f := startPair(t)
	for range 400 {
		for range r.IntN(20) {
			p.try(randomCall(r))
		}
		for range r.IntN(10) * r.IntN(2) {
			f.try(randomCall(r))
		}
		for slot := range 4 {
			f.try(call{Op: "close", Slot: slot})
			f.try(call{Op: "munmap", Slot: slot})
		}
		check(t, f.advance())
		sameTree(t, "the follower", f.must(call{Op: "tree"}).Tree, committedTree(t, p.volume))
	}
}

func TestAdvanceRefreshesMappings(t *testing.T) {
	p, f := startPair(t, create(0, "f"), call{Op: "write", Text: "one"})
	expect := func(offset int64, want string) {
		t.Helper()
		check(t, f.advance())
		if got := f.must(call{Op: "load", Offset: offset, Len: int64(len(want))}).Text; got != want {
			t.Fatalf("the mapping shows %q, want %q", got, want)
		}
	}
	f.must(create(0, "f"), call{Op: "mmap"}, call{Op: "store", Text: "own"})
	expect(0, "one") // the reader's store is undone, though the primary changed nothing
	p.must(call{Op: "write", Text: "two"})
	expect(0, "two")
	p.must(call{Op: "ftruncate", Len: 1 << 16})
	expect(1<<15, "\x00") // a fault asks for no new size
	p.must(call{Op: "write", Len: 2 * maxStoreBytes}, call{Op: "write", Text: "big"})
	expect(0, "big")
	f.wantTampering(`[stored through mmap into "f"]`) // though the advance undid it
}

func TestAdvanceRefusesAnUnsafeReader(t *testing.T) {
	for name, test := range map[string]struct {
		reader, primary []call
		want            error
	}{
		"same lock":       {reader: []call{lock(unix.F_RDLCK, 1, 2)}},
		"lock of its own": {reader: []call{lock(unix.F_RDLCK, 5, 1)}, want: ErrLockHeld},
		"write lock came and went": {
			reader:  []call{lock(unix.F_RDLCK, 0, 1)},
			primary: []call{lock(unix.F_WRLCK, 0, 1), lock(unix.F_RDLCK, 0, 1)},
			want:    ErrLockTaken,
		},
		"open file unlinked":   {primary: []call{{Op: "unlink", Path: "f"}}, want: ErrFileReplaced},
		"open file replaced":   {primary: []call{{Op: "put", Path: "g"}, {Op: "rename", Path: "g", To: "f"}}, want: ErrFileReplaced},
		"closed file replaced": {reader: []call{{Op: "close"}}, primary: []call{{Op: "put", Path: "g"}, {Op: "rename", Path: "g", To: "f"}}},
		"own file open":        {reader: []call{create(1, "own")}, want: ErrFileReplaced},
	} {
		t.Run(name, func(t *testing.T) {
			p, f := startPair(t, create(0, "f"), lock(unix.F_RDLCK, 0, 3))
			f.must(create(0, "f"))
			f.must(test.reader...)
			p.must(test.primary...)
			if err := f.advance(); !errors.Is(err, test.want) {
				t.Fatalf("got %v, want %v", err, test.want)
			}
		})
	}
}

// An app that publishes by switching a directory or a link opens its file anew at the primary, and nowhere else.
func TestAnOpenFileIsReplacedWithWhateverLeadsToIt(t *testing.T) {
	for name, test := range map[string]struct {
		opened  string
		primary []call
		want    error
	}{
		"directory exchanged":     {"old/in/f", []call{{Op: "rename", Path: "new", To: "old", Flags: unix.RENAME_EXCHANGE}}, ErrFileReplaced},
		"link switched":           {"current/in/f", []call{{Op: "rename", Path: "next", To: "current"}}, ErrFileReplaced},
		"other directory renamed": {"current/in/f", []call{{Op: "rename", Path: "new", To: "newer"}}, nil},
		"unused link switched":    {"old/in/f", []call{{Op: "rename", Path: "next", To: "current"}}, nil},
	} {
		t.Run(name, func(t *testing.T) {
			mkdir := func(path string) call { return call{Op: "mkdir", Path: path, Mode: 0o755} }
			p, f := startPair(t, mkdir("old"), mkdir("old/in"), mkdir("new"), call{Op: "put", Path: "old/in/f"},
				call{Op: "symlink", Path: "current", To: "old"}, call{Op: "symlink", Path: "next", To: "new"})
			f.must(create(0, test.opened))
			f.mustFail(unix.ENOENT, call{Op: "cat", Path: "new/f"})
			p.must(test.primary...)
			if err := f.advance(); !errors.Is(err, test.want) {
				t.Fatalf("got %v, want %v", err, test.want)
			}
		})
	}
}

func TestWhatIsOpenIsReplacedByWhateverRouteItWasReached(t *testing.T) {
	exchange := call{Op: "rename", Path: "new", To: "old", Flags: unix.RENAME_EXCHANGE}
	for name, test := range map[string]struct {
		reader  []call
		primary call
	}{
		"a directory behind a link": {[]call{{Op: "open", Path: "current", Flags: unix.O_DIRECTORY}}, call{Op: "rename", Path: "next", To: "current"}},
		"a link in a directory":     {[]call{create(0, "old/link")}, exchange},
		"a file with a second name": {[]call{create(0, "old/twin"), {Op: "cat", Path: "twin"}}, exchange},
		"a mapping":                 {[]call{create(0, "old/mapped"), {Op: "mmap", Len: 1}, {Op: "close"}}, exchange},
	} {
		t.Run(name, func(t *testing.T) {
			p, f := startPair(t, call{Op: "mkdir", Path: "old", Mode: 0o755}, call{Op: "mkdir", Path: "new", Mode: 0o755},
				call{Op: "put", Path: "f"}, call{Op: "symlink", Path: "old/link", To: "../f"}, call{Op: "put", Path: "old/mapped", Len: 1},
				call{Op: "put", Path: "twin"}, call{Op: "link", Path: "twin", To: "old/twin"},
				call{Op: "symlink", Path: "current", To: "old"}, call{Op: "symlink", Path: "next", To: "new"})
			f.must(test.reader...)
			p.must(test.primary)
			if err := f.advance(); !errors.Is(err, ErrFileReplaced) {
				t.Fatalf("got %v", err)
			}
		})
	}
}

// The mount is told of neither.
func TestAWorkingDirectoryOrAPathHandleIsReplacedLikeAnOpenFile(t *testing.T) {
	exchange, relink := call{Op: "rename", Path: "new", To: "old", Flags: unix.RENAME_EXCHANGE}, call{Op: "rename", Path: "next", To: "current"}
	for name, test := range map[string]struct {
		reader, primary call
		want            error
	}{
		"working directory":           {call{Op: "chdir", Path: "old"}, exchange, ErrFileReplaced},
		"working below it":            {call{Op: "chdir", Path: "old/in"}, exchange, ErrFileReplaced},
		"working behind a link":       {call{Op: "chdir", Path: "current"}, relink, ErrFileReplaced},
		"handle of a directory":       {call{Op: "open", Path: "old", Flags: unix.O_PATH}, exchange, ErrFileReplaced},
		"handle behind a link":        {call{Op: "open", Path: "current", Flags: unix.O_PATH}, relink, ErrFileReplaced},
		"handle of a file":            {call{Op: "open", Path: "f", Flags: unix.O_PATH}, call{Op: "rename", Path: "old/f", To: "f"}, ErrFileReplaced},
		"a thread's own directory":    {call{Op: "apart", Path: "old"}, exchange, ErrFileReplaced},
		"a thread's own handle":       {call{Op: "apart", Path: "old", Flags: unix.O_PATH}, exchange, ErrFileReplaced},
		"working above what changes":  {call{Op: "chdir", Path: "old"}, call{Op: "rmdir", Path: "old/in"}, nil},
		"working at the state's root": {call{Op: "cat", Path: "current/f"}, relink, nil},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			mkdir := func(path string) call { return call{Op: "mkdir", Path: path, Mode: 0o755} }
			p, f := startPair(t, mkdir("old"), mkdir("old/in"), mkdir("new"), call{Op: "put", Path: "f"}, call{Op: "put", Path: "old/f"},
				call{Op: "symlink", Path: "current", To: "old"}, call{Op: "symlink", Path: "next", To: "new"})
			f.must(test.reader)
			p.must(test.primary)
			if err := f.advance(); !errors.Is(err, test.want) {
				t.Fatalf("got %v, want %v", err, test.want)
			}
		})
	}
}

// runAuditor is a background job. It reads a file under a lock until it finds
// "." or bytes that differ, and prints the first and the last.
func runAuditor() error {
	f, err := os.Open("f")
	fmt.Println("{}")
	setLock := func(kind int16) error { return unix.FcntlFlock(f.Fd(), unix.F_SETLKW, &unix.Flock_t{Type: kind}) }
	var first, last [1]byte
	for err == nil && first == last && first[0] != '.' {
		<-time.After(rand.N(time.Millisecond))
		for err = unix.EINTR; errors.Is(err, unix.EINTR); {
			err = setLock(unix.F_RDLCK)
		}
		_, firstErr := f.ReadAt(first[:], 0)
		_, lastErr := f.ReadAt(last[:], auditedBytes-1)
		err = errors.Join(err, firstErr, lastErr, setLock(unix.F_UNLCK))
	}
	fmt.Printf(`{"Text": "%s%s"}`, first, last)
	return err
}

const auditedBytes = 128 << 10

func TestBackgroundJobNeverSeesHalfAnAdvance(t *testing.T) {
	t.Parallel()
	fill := func(b byte) call { return call{Op: "write", Text: strings.Repeat(string(b), auditedBytes)} }
	p, f := startPair(t, create(0, "f"), fill('a'))
	auditor := startApp(t, "auditor", f.Dir())
	auditor.receive()
	for _, b := range []byte(strings.Repeat("bcdefghijk", 30) + ".") {
		p.must(fill(b))
		eventually(t, "the auditor holds no lock", func() bool { return !errors.Is(f.advance(), ErrLockHeld) })
		check(t, f.Err())
	}
	if saw := auditor.receive().Text; saw != ".." {
		t.Fatalf("the file began and ended with %q", saw)
	}
}

// An open is answered by the goroutine that reads all requests, unless it could meet an Advance.
func TestOpensNeverHoldUpAnAdvance(t *testing.T) {
	t.Parallel()
	p, f := startPair(t, create(0, "f"))
	const rounds = 15
	for round := range int64(rounds) {
		f.send(call{Op: "open", Path: "f", Repeat: 200})
		for i := range int64(20) { // for a new size, the move needs an answer from the mount
			p.must(call{Op: "ftruncate", Len: 1 + round + i%2*rounds})
			check(t, f.advance())
		}
		if errno := f.receive().Errno; errno != 0 {
			t.Fatal(errno)
		}
	}
}
