package writelog

import (
	"bytes"
	"errors"
	"flag"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/driftwell/driftwell/internal/container"
	"github.com/driftwell/driftwell/internal/testkit"
)

func TestEveryCallThatAContainerMayMakeIsClassified(t *testing.T) {
	allowed := testkit.Must(container.AllowedCalls())
	if !slices.Contains(allowed, "pwrite64") {
		t.Fatalf("the allowed calls lack pwrite64: %v", allowed)
	}
	testkit.Check(t, checkCalls(allowed))
	names := slices.Sorted(slices.Values(classified()))
	if len(slices.Compact(slices.Clone(names))) != len(names) {
		t.Error("a call is in two classes")
	}
}

func TestLoadRefusesCallsThatItCannotFollow(t *testing.T) {
	for name, allowed := range map[string][]string{
		"io_uring_enter": {"read", "io_uring_enter"},
		"a_later_call":   {"a_later_call"},
	} {
		if _, err := Load(allowed); err == nil || !strings.Contains(err.Error(), name) {
			t.Errorf("got %v, want a refusal of %s", err, name)
		}
	}
}

var loaded = sync.OnceValues(func() (*Programs, error) { return Load(nil) })

// watched is a tmpfs with its log, and a file on it.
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
	testkit.Check(t, err, unix.Mount("tmpfs", w.dir, "tmpfs", 0, "size=16m"))
	t.Cleanup(func() { testkit.Check(t, unix.Unmount(w.dir, unix.MNT_DETACH)) })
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
	appending, size := w.open(t, "file", unix.O_WRONLY|unix.O_APPEND), int64(0)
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
		logs("pwrite", 7, testkit.Must(unix.Pwrite(w.fd, data, 7)))
		logs("write", testkit.Must(unix.Seek(w.fd, 11, 0)), testkit.Must(unix.Write(w.fd, data)))
		logs("an append", size, testkit.Must(unix.Write(appending, data)))
		logs("a pwrite that appends", size, testkit.Must(unix.Pwrite(appending, data, 0)))
	}
}

func TestEveryOtherWatchedCallIsOpaque(t *testing.T) {
	w, data := watch(t), [][]byte{[]byte("data")}
	source := w.open(t, "source", unix.O_RDWR)
	testkit.Must(unix.Write(source, data[0]))
	w.events()
	from, into, err := os.Pipe()
	testkit.Check(t, err)
	defer func() { testkit.Check(t, from.Close(), into.Close()) }()
	testkit.Must(into.Write(data[0]))
	calls := map[string]func(){
		"write":           func() { testkit.Must(unix.Write(w.fd, testkit.Noise(MaxCallBytes+1))) },
		"pwrite64":        func() { _, _ = unix.Pwrite(w.fd, data[0], -1) },
		"writev":          func() { testkit.Must(unix.Writev(w.fd, data)) },
		"pwritev":         func() { testkit.Must(unix.Pwritev(w.fd, data, 1)) },
		"pwritev2":        func() { testkit.Must(unix.Pwritev2(w.fd, data, 1, unix.RWF_APPEND)) },
		"sendfile64":      func() { testkit.Must(unix.Sendfile(w.fd, source, new(int64), 4)) },
		"splice":          func() { testkit.Must(unix.Splice(int(from.Fd()), nil, w.fd, nil, 4, 0)) },
		"copy_file_range": func() { testkit.Must(unix.CopyFileRange(source, new(int64), w.fd, nil, 4, 0)) },
		"mmap": func() {
			testkit.Check(t, unix.Munmap(testkit.Must(unix.Mmap(w.fd, 0, 1, unix.PROT_READ, unix.MAP_SHARED_VALIDATE))))
		},
	}
	var st unix.Stat_t
	testkit.Check(t, unix.Fstat(w.fd, &st))
	for _, call := range watchedCalls {
		calls[call.name]()
		if e := w.expect(t, call.name, Begun, Opaque)[1]; e.Inode != st.Ino {
			t.Errorf("%s is logged for the wrong file", call.name)
		}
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

func TestTheKernelIgnoresTheUpperHalfOfADescriptorAndSoDoesTheLog(t *testing.T) {
	w := watch(t)
	testkit.Must(unix.Write(w.fd|1<<40, []byte("data")))
	w.expect(t, "a write", Begun, Wrote)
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
	if w.events(); !errors.Is(w.Err(), ErrLost) {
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
	begin := header{inode: 1, thread: 1, call: unix.SYS_WRITE, count: 1, position: 5}
	end := begin
	end.ends, end.position = 1, 6
	for name, c := range map[string]struct {
		change func(*header, []byte)
		kind   Kind
		err    error
	}{
		"nothing":        {func(*header, []byte) {}, Wrote, nil},
		"the buffer":     {func(_ *header, data []byte) { data[0]++ }, Opaque, nil},
		"the position":   {func(h *header, _ []byte) { h.position++ }, Opaque, nil},
		"the flags":      {func(h *header, _ []byte) { h.openFlags = unix.O_APPEND }, Opaque, nil},
		"the descriptor": {func(h *header, _ []byte) { h.inode++ }, Opaque, ErrUnpaired},
		"no beginning":   {func(h *header, _ []byte) { h.thread++ }, Opaque, ErrUnpaired},
		"no end":         {func(h *header, _ []byte) { h.ends = 0 }, Opaque, ErrUnpaired},
		"a refused call": {func(h *header, _ []byte) { h.thread, h.count = 2, -int64(unix.EINVAL) }, Nothing, nil},
	} {
		var p pairing
		h, data := end, []byte{1}
		p.take(&begin, data)
		c.change(&h, data)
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

func TestCallsThatOverlapOnAFileAreBothOpaque(t *testing.T) {
	var p pairing
	record := func(thread, ends uint32, inode uint64) Kind {
		return p.take(&header{inode: inode, thread: thread, ends: ends, call: unix.SYS_PWRITE64, count: 1}, []byte{1}).Kind
	}
	got := []Kind{record(1, 0, 7), record(2, 0, 7), record(3, 0, 8), record(2, 1, 7), record(3, 1, 8), record(1, 1, 7)}
	if want := []Kind{Begun, Begun, Begun, Opaque, Wrote, Opaque}; !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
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

var wholeMachine = flag.Bool("whole-machine", false, "also test what disturbs every write log on the machine")

// iocb is the kernel's request for asynchronous I/O.
type iocb struct {
	_       [2]uint64
	command uint32
	fd      uint32
	buffer  *byte
	bytes   uint64
	_       [3]uint64
}

func TestAnAsynchronousWriteIsALossForItsOwnMountUntilTheLogRestarts(t *testing.T) {
	w, other := watch(t), watch(t)
	var context uintptr
	if _, _, errno := unix.Syscall(unix.SYS_IO_SETUP, 512, uintptr(unsafe.Pointer(&context)), 0); errno != 0 {
		t.Fatal(errno)
	}
	defer func() { _, _, _ = unix.Syscall(unix.SYS_IO_DESTROY, context, 0, 0) }()
	const readCommand = 0
	submit := func(reads int, last uint32) {
		var all []*iocb
		for _, command := range append(slices.Repeat([]uint32{readCommand}, reads), last) {
			all = append(all, &iocb{command: command, fd: uint32(w.fd), buffer: new(byte), bytes: 1})
		}
		n, _, errno := unix.Syscall(unix.SYS_IO_SUBMIT, context, uintptr(len(all)), uintptr(unsafe.Pointer(&all[0])))
		if int(n) != len(all) {
			t.Fatalf("submitted %d: %v", n, errno)
		}
	}
	if submit(3, readCommand); w.Err() != nil {
		t.Fatalf("reads gave %v", w.Err())
	}
	counts := []int{0, maxSubmissions - 1}
	if *wholeMachine {
		counts = append(counts, maxSubmissions)
	}
	for _, reads := range counts {
		submit(reads, writeCommand)
		if !errors.Is(w.Err(), ErrLost) || (other.Err() != nil) != (reads == maxSubmissions) {
			t.Fatalf("a write after %d reads gave %v, and %v on another mount", reads, w.Err(), other.Err())
		}
		w.Restart()
		testkit.Must(unix.Write(w.fd, []byte("data")))
		w.expect(t, "after a restart", Begun, Wrote)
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
