package writelog

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"runtime"
	"sync/atomic"
	"unsafe"

	"github.com/cilium/ebpf"
	"golang.org/x/sys/unix"
)

// These are the reasons why a log may lack a call.
var (
	ErrLost     = errors.New("the write log was full")
	ErrSkipped  = errors.New("the kernel skipped a program of the write log")
	ErrUnpaired = errors.New("too many writes ran at once, or two on one file")
)

// A Position is a place in a log. Later places are higher.
type Position uint64

// Log is the log of one mount. One goroutine at a time may use it, and another may be in [Log.OnBursts].
type Log struct {
	programs *Programs
	device   uint32
	owned    resources
	wakeUps  *os.File

	consumer, producer *atomic.Uint64
	records            []byte // mapped twice in a row, so that no record wraps
	// The programs use the lines of memory that hold those two, and wait for each that this process has touched.
	// So end is what the producer's said last, and freed what the consumer's was last told.
	next, end, freed Position

	lossesBefore, skipsBefore uint64
	pairing                   pairing
	// replaced is set once another log has been given the device.
	replaced atomic.Bool
}

// Watch begins the log of the mount that has a device number. Writes that are running end as [Opaque].
func (p *Programs) Watch(major, minor uint32) (_ *Log, err error) {
	if major != 0 || minor >= maxDevices {
		return nil, fmt.Errorf("the write log cannot watch device %d:%d", major, minor)
	}
	l := &Log{programs: p, device: minor}
	ring, err := ebpf.NewMap(ringSpec())
	if err != nil {
		return nil, fmt.Errorf("make a ring: %w", err)
	}
	l.owned = append(l.owned, ring)
	defer l.owned.closeIfFailed(&err)
	if err := l.open(ring); err != nil {
		return nil, err
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if err := p.attach(); err != nil {
		return nil, err
	}
	if earlier := p.logs[l.device]; earlier != nil {
		earlier.replaced.Store(true)
	}
	if err := p.rings.Put(l.device, ring); err != nil {
		return nil, errors.Join(fmt.Errorf("add a ring: %w", err), p.detachIfUnused())
	}
	p.logs[l.device] = l
	l.Restart()
	return l, nil
}

// open maps the ring by hand, because the library's reader tells no positions and copies every record.
func (l *Log) open(ring *ebpf.Map) error {
	page := os.Getpagesize()
	consumer, err := l.owned.mmap(ring, 0, page, unix.PROT_READ|unix.PROT_WRITE)
	if err != nil {
		return err
	}
	producer, err := l.owned.mmap(ring, page, page+2*ringBytes, unix.PROT_READ)
	if err != nil {
		return err
	}
	l.consumer, l.producer, l.records = counterAt(consumer), counterAt(producer), producer[page:]
	if err := unix.SetNonblock(ring.FD(), true); err != nil { // so that Go's poller takes it
		return os.NewSyscallError("fcntl", err)
	}
	fd, err := unix.FcntlInt(uintptr(ring.FD()), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return os.NewSyscallError("fcntl", err)
	}
	l.wakeUps = os.NewFile(uintptr(fd), "write log")
	l.owned = append(resources{l.wakeUps}, l.owned...) // first, since that waits for OnBursts
	return nil
}

// End returns the position that the log has reached.
func (l *Log) End() Position { return Position(l.producer.Load()) }

// Position returns how far the log has been read.
func (l *Log) Position() Position { return l.next }

// Next reads one record, if there is one. The event's bytes are valid until the next call.
func (l *Log) Next() (e Event, ok bool) {
	if l.next == l.end || l.next-l.freed >= maxUnfreedBytes {
		l.free()
	}
	if l.next == l.end {
		return Event{}, false
	}
	record := l.records[l.next%ringBytes:]
	prefix := (*atomic.Uint32)(unsafe.Pointer(&record[0]))
	for prefix.Load()&unix.BPF_RINGBUF_BUSY_BIT != 0 { // A program is filling it, and never sleeps.
		runtime.Gosched()
	}
	l.next += Position(unix.BPF_RINGBUF_HDR_SZ + prefix.Load())
	record = record[unix.BPF_RINGBUF_HDR_SZ:]
	h := (*header)(unsafe.Pointer(&record[0]))
	return l.pairing.take(h, record[headerBytes:][:h.dataBytes]), true
}

// maxUnfreedBytes is how much may have been read before the programs hear of it.
const maxUnfreedBytes = 128 << 10

// free gives the programs the room of all that has been read, and looks for more.
func (l *Log) free() {
	if l.freed != l.next {
		l.freed = l.next
		l.consumer.Store(uint64(l.next))
	}
	l.end = l.End()
}

// Err returns nil only if the log lacks no call that had begun by the position which has been read.
// An error lasts until [Log.Restart]. It makes two system calls.
func (l *Log) Err() error {
	skips, err := l.programs.skips()
	switch {
	case l.losses() != l.lossesBefore, l.replaced.Load():
		l.pairing.err = ErrLost
	case err != nil || skips != l.skipsBefore:
		l.pairing.err = cmp.Or(err, ErrSkipped)
	}
	return l.pairing.err
}

func (l *Log) losses() uint64 { return l.programs.counters[l.device].Load() }

// Restart drops all records, and forgets any error. A write that is running will end as [Opaque].
func (l *Log) Restart() {
	l.lossesBefore, l.pairing = l.losses(), pairing{}
	l.skipsBefore, l.pairing.err = l.programs.skips()
	l.next = l.End()
	l.free()
}

// OnBursts calls read whenever much of the log waits to be read, and returns once the log is being closed.
func (l *Log) OnBursts(read func()) {
	if conn, err := l.wakeUps.SyscallConn(); err == nil {
		_ = conn.Read(func(uintptr) bool { read(); return false }) // It fails only when the file is closed.
	}
}

// Close waits for [Log.OnBursts] to return. It takes the kernel some milliseconds.
func (l *Log) Close() (err error) {
	p := l.programs
	p.mu.Lock()
	if p.logs[l.device] == l {
		delete(p.logs, l.device)
		err = errors.Join(p.rings.Delete(l.device), p.detachIfUnused())
	}
	p.mu.Unlock()
	return errors.Join(err, l.owned.close())
}
