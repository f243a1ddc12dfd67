package writelog

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/driftwell/driftwell/internal/testkit"
)

// TestMain also serves the tests' mounts, as `server dir backing`, until its input ends.
func TestMain(m *testing.M) {
	if os.Args[0] != "server" {
		os.Exit(m.Run())
	}
	testkit.Must(fs.Mount(os.Args[1], testkit.Must(fs.NewLoopbackRoot(os.Args[2])), &fs.Options{
		MountOptions: fuse.MountOptions{
			DirectMountStrict: true, DisableXAttrs: true, ExplicitDataCacheControl: true,
			ExtraCapabilities: fuse.CAP_WRITEBACK_CACHE, DisabledCapabilities: fuse.CAP_PASSTHROUGH,
		},
		AttrTimeout: new(time.Hour),
	}))
	fmt.Println()
	_, _ = io.Copy(io.Discard, os.Stdin)
}

var loaded = sync.OnceValues(Load)

// watched is a FUSE mount with its log, and a file on it.
type watched struct {
	*Log
	dir string
	fd  int
}

func watch(t testing.TB) watched {
	t.Helper()
	programs, err := loaded()
	if errors.Is(err, errors.ErrUnsupported) {
		t.Skip(err)
	}
	w := watched{dir: t.TempDir()}
	testkit.Check(t, err)
	server := &exec.Cmd{Path: "/proc/self/exe", Args: []string{"server", w.dir, t.TempDir()}, Stderr: os.Stderr}
	in, out := testkit.Must(server.StdinPipe()), testkit.Must(server.StdoutPipe())
	testkit.Check(t, server.Start())
	t.Cleanup(func() { testkit.Check(t, unix.Unmount(w.dir, unix.MNT_DETACH), in.Close(), server.Wait()) })
	testkit.Must(out.Read(make([]byte, 1)))
	var root unix.Stat_t
	testkit.Check(t, unix.Stat(w.dir, &root))
	w.Log = testkit.Must(programs.Watch(unix.Major(root.Dev), unix.Minor(root.Dev)))
	t.Cleanup(func() { testkit.Check(t, w.Close()) })
	w.fd = w.open(t, "file", unix.O_RDWR)
	return w
}

func (w watched) open(t testing.TB, name string, flags int) int {
	fd := testkit.Must(unix.Open(filepath.Join(w.dir, name), flags|unix.O_CREAT|unix.O_CLOEXEC, 0o644))
	t.Cleanup(func() { testkit.Check(t, unix.Close(fd)) })
	return fd
}

func (w watched) events() (events []Event) {
	for e, ok := w.Next(); ok; e, ok = w.Next() {
		e.Data = bytes.Clone(e.Data)
		events = append(events, e)
	}
	return events
}

func (w watched) expect(t *testing.T, what string, want ...Kind) []Event {
	t.Helper()
	events := w.events()
	if !slices.EqualFunc(events, want, func(e Event, k Kind) bool { return e.Kind == k }) || w.Err() != nil {
		t.Fatalf("%s: got %+v and %v, want the kinds %v", what, events, w.Err(), want)
	}
	return events
}

func TestPlainWritesAreLoggedWithTheirBytesPlaceAndTimes(t *testing.T) {
	w := watch(t)
	appending, size := w.open(t, "file", unix.O_RDWR|unix.O_APPEND), int64(0)
	for _, length := range []int{1, 128, 129, 4096, 4097, MaxCallBytes} {
		data := testkit.Noise(length)
		logs := func(what string, offset int64, _ int) {
			var st unix.Stat_t
			e := w.expect(t, what, Begun, Wrote)[1]
			testkit.Check(t, unix.Fstat(w.fd, &st))
			got := [...]int64{int64(e.Inode), e.Offset, e.Size, e.Mtime, e.Ctime}
			want := [...]int64{int64(st.Ino), offset, st.Size, st.Mtim.Nano(), st.Ctim.Nano()}
			if size = st.Size; got != want || !bytes.Equal(e.Data, data) {
				t.Fatalf("%s of %d bytes: got %v, want %v, or the bytes differ", what, length, got, want)
			}
		}
		for _, offset := range []int64{0, 7, pageBytes - 1, slotsInBranch*pageBytes - 1, 1 << 36} {
			logs("pwrite", offset, testkit.Must(unix.Pwrite(w.fd, data, offset)))
		}
		logs("write", testkit.Must(unix.Seek(w.fd, 11, 0)), testkit.Must(unix.Write(w.fd, data)))
		logs("an append", size, testkit.Must(unix.Write(appending, data)))
		logs("a pwrite that appends", size, testkit.Must(unix.Pwrite(appending, data, 0)))
	}
}

// iocb is the kernel's request for asynchronous I/O.
type iocb struct {
	_           [2]uint64
	command, fd uint32
	buffer      *byte
	bytes       uint64
	_           [3]uint64
}

func submitWrite(t *testing.T, fd int, data []byte) {
	var context uintptr
	if _, _, errno := unix.Syscall(unix.SYS_IO_SETUP, 1, uintptr(unsafe.Pointer(&context)), 0); errno != 0 {
		t.Fatal(errno)
	}
	defer func() { _, _, _ = unix.Syscall(unix.SYS_IO_DESTROY, context, 0, 0) }()
	request := &iocb{command: 1, fd: uint32(fd), buffer: &data[0], bytes: uint64(len(data))}
	if n, _, errno := unix.Syscall(unix.SYS_IO_SUBMIT, context, 1, uintptr(unsafe.Pointer(&request))); n != 1 {
		t.Fatal(errno)
	}
}

func TestAWriteIsLoggedWhicheverCallMakesIt(t *testing.T) {
	w, data := watch(t), []byte("data")
	source, halves := w.open(t, "source", unix.O_RDWR), [][]byte{data[:2], data[2:]}
	testkit.Must(unix.Write(source, data))
	w.events()
	from, into, err := os.Pipe()
	testkit.Check(t, err)
	defer func() { testkit.Check(t, from.Close(), into.Close()) }()
	testkit.Must(into.Write(data))
	var st unix.Stat_t
	testkit.Check(t, unix.Fstat(w.fd, &st))
	for name, call := range map[string]func(){
		"writev":    func() { testkit.Must(unix.Writev(w.fd, halves)) },
		"pwritev":   func() { testkit.Must(unix.Pwritev(w.fd, halves, 1)) },
		"pwritev2":  func() { testkit.Must(unix.Pwritev2(w.fd, halves, 1, unix.RWF_APPEND|unix.RWF_DSYNC)) },
		"sendfile":  func() { testkit.Must(unix.Sendfile(w.fd, source, new(int64), 4)) },
		"splice":    func() { testkit.Must(unix.Splice(int(from.Fd()), nil, w.fd, nil, 4, 0)) },
		"io_submit": func() { submitWrite(t, w.fd, data) },
	} {
		call()
		if e := w.expect(t, name, Begun, Wrote)[1]; e.Inode != st.Ino || !bytes.Equal(e.Data, data) {
			t.Errorf("%s is logged as %+v", name, e)
		}
	}
}

func TestAWriteThatIsLongOrCutShortIsOpaque(t *testing.T) {
	w := watch(t)
	testkit.Must(unix.Write(w.fd, testkit.Noise(MaxCallBytes+1)))
	w.expect(t, "a long write", Begun, Opaque)
	buffer := testkit.Must(unix.Mmap(-1, 0, 2*pageBytes, unix.PROT_READ, unix.MAP_PRIVATE|unix.MAP_ANON))
	defer func() { testkit.Check(t, unix.Munmap(buffer)) }()
	testkit.Check(t, unix.Mprotect(buffer[pageBytes:], unix.PROT_NONE))
	_, _ = unix.Pwrite(w.fd, buffer[pageBytes:], 0)
	w.expect(t, "a write that fails", Begun, Opaque)
	testkit.Must(unix.Pwrite(w.fd, buffer, 0))
	ends := w.events()[1:]
	if len(ends) == 0 || slices.ContainsFunc(ends, func(e Event) bool { return e.Kind != Opaque }) {
		t.Errorf("half of a write ends with %+v", ends)
	}
}

func TestWhatCannotChangeAWatchedFileIsNotLogged(t *testing.T) {
	w, other := watch(t), watch(t)
	testkit.Must(unix.Write(other.fd, []byte("elsewhere")))
	_, _ = unix.Write(1<<30, []byte("no such descriptor"))
	for fd, flags := range map[int]int{w.fd: unix.MAP_PRIVATE, w.open(t, "file", unix.O_RDONLY): unix.MAP_SHARED} {
		testkit.Check(t, unix.Munmap(testkit.Must(unix.Mmap(fd, 0, 1, unix.PROT_READ, flags))))
	}
	w.expect(t, "this mount")
	other.expect(t, "the other", Begun, Wrote)
}

func TestARingThatFillsFirstDropsBytesAndThenFails(t *testing.T) {
	w, page := watch(t), testkit.Noise(4096)
	for w.End() <= maxDataBytes {
		testkit.Must(unix.Pwrite(w.fd, page, 0))
	}
	testkit.Must(unix.Pwrite(w.fd, page, 0))
	if events := w.events(); events[len(events)-1].Kind != Opaque || w.Err() != nil {
		t.Fatalf("a ring that was half full ended with %+v and %v", events[len(events)-1].Kind, w.Err())
	}
	for range ringBytes / headerBytes {
		testkit.Must(unix.Pwrite(w.fd, page[:1], 0))
	}
	w.events()
	if !errors.Is(w.Err(), ErrLost) {
		t.Fatalf("got %v, want %v", w.Err(), ErrLost)
	}
}

func TestNoCallIsMissedAmongThreadsThatPreemptEachOther(t *testing.T) {
	const rounds, each = 100, 40
	w, threads, page := watch(t), 16, testkit.Noise(4096)
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(threads))
	var fds []int
	for i := range threads {
		fds = append(fds, w.open(t, string(rune('a'+i)), unix.O_RDWR))
	}
	for range rounds {
		var writers sync.WaitGroup
		for _, fd := range fds {
			writers.Go(func() {
				for range each {
					testkit.Must(unix.Pwrite(fd, page, 0))
				}
			})
		}
		writers.Wait()
		if events := w.events(); len(events) != 2*each*threads || w.Err() != nil {
			t.Fatalf("%d calls gave %d events and %v", each*threads, len(events), w.Err())
		}
	}
}

func TestABurstWakesTheReader(t *testing.T) {
	w, woken := watch(t), make(chan struct{}, 100)
	go w.OnBursts(func() { woken <- struct{}{} })
	<-woken // It looks once as it begins.
	for page := testkit.Noise(4096); w.End() <= 1<<burstShift; {
		testkit.Must(unix.Pwrite(w.fd, page, 0))
	}
	testkit.Await(t, "the reader is woken", func() bool { return len(woken) > 0 })
}

func TestRecordsThatDoNotAgreeAreOpaqueOrEndTheLog(t *testing.T) {
	begin := header{inode: 1, thread: 1, offset: 5, length: 1}
	for name, c := range map[string]struct {
		change func(*header)
		kind   Kind
		err    error
	}{
		"nothing":         {func(*header) {}, Wrote, nil},
		"the place":       {func(h *header) { h.offset++ }, Opaque, nil},
		"no beginning":    {func(h *header) { h.inode++ }, Opaque, nil},
		"another's end":   {func(h *header) { h.thread++ }, Opaque, ErrUnpaired},
		"no end":          {func(h *header) { h.ends = 0 }, Opaque, ErrUnpaired},
		"two on one file": {func(h *header) { h.thread, h.ends = 2, 0 }, Opaque, ErrUnpaired},
	} {
		var p pairing
		h, data := begin, []byte{1}
		h.ends = 1
		p.take(&begin, nil)
		c.change(&h)
		if e := p.take(&h, data); e.Kind != c.kind || !errors.Is(p.err, c.err) {
			t.Errorf("%s: got %v and %v, want %v and %v", name, e.Kind, p.err, c.kind, c.err)
		}
	}
}

func BenchmarkWriteOfAPage(b *testing.B) {
	w, page := watch(b), testkit.Noise(4096)
	for b.Loop() {
		testkit.Must(unix.Pwrite(w.fd, page, 0))
		for _, more := w.Next(); more; {
			_, more = w.Next()
		}
	}
	testkit.Check(b, w.Err())
}

func TestWritesAreOpaqueWhileTheFileIsMapped(t *testing.T) {
	w := watch(t)
	mapping := testkit.Must(unix.Mmap(w.fd, 0, 1, unix.PROT_READ, unix.MAP_SHARED))
	w.Restart() // as if the mapping were older than the log
	testkit.Must(unix.Write(w.fd, []byte("data")))
	w.expect(t, "mapped", Begun, Opaque)
	testkit.Check(t, unix.Munmap(mapping))
	testkit.Must(unix.Write(w.fd, []byte("data")))
	w.expect(t, "no longer mapped", Begun, Wrote)
}

func TestAMappingIsNoticedEvenAfterItHasGone(t *testing.T) {
	w := watch(t)
	write := func() Unmapped {
		testkit.Must(unix.Pwrite(w.fd, make([]byte, 2*pageBytes), 0))
		return w.expect(t, "a write", Begun, Wrote)[1].Unmapped
	}
	for name, use := range map[string]func([]byte){
		"a store":            func(m []byte) { m[0] = 1 },
		"a load and a store": func(m []byte) { m[0] = m[1] + 1 },
	} {
		before := write()
		if write() != before || w.WasMapped(before) {
			t.Fatal("a file with no mapping seems to have had one")
		}
		mapping := testkit.Must(unix.Mmap(w.fd, 0, 2*pageBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED))
		if !w.WasMapped(before) {
			t.Error("a mapping that has not been used was missed")
		}
		use(mapping)
		testkit.Check(t, unix.Munmap(mapping))
		if !w.WasMapped(before) || write() == before {
			t.Errorf("%s was missed", name)
		}
	}
}

func TestTheProgramsRunOnlyWhileALogIsOpen(t *testing.T) {
	t.Run("open", func(t *testing.T) {
		if watch(t).programs.links == nil {
			t.Error("they are not attached")
		}
	})
	if programs, _ := loaded(); programs != nil && programs.links != nil {
		t.Error("they are still attached")
	}
}
