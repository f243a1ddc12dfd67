package relay

import (
	"bytes"
	"context"
	"math/rand/v2"
	"net"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"github.com/driftwell/driftwell/internal/notify"
	"golang.org/x/sync/semaphore"
	"golang.org/x/sys/unix"
)

const (
	maxPieceBytes = 64 << 10
	// maxPromptBytes is the largest piece that the clock writes itself, while all others wait.
	maxPromptBytes = 8 << 10
	// windowBytes bounds what one flow has in flight. It fills 1 Gbit/s over a one-way delay of 260 ms.
	windowBytes        = 32 << 20
	pieceOverheadBytes = 64
	segmentBytes       = 1448
	// maxAge bounds what a step of the wall clock, by which the kernel stamps arrivals, can take off a delay.
	maxAge = time.Millisecond
)

// buffers are borrowed only while a socket is readable, so an idle flow holds none.
var buffers = sync.Pool{New: func() any { return new([maxPieceBytes]byte) }}

// piece is what one read returned. One with no data is the end of the stream.
type piece struct {
	data []byte
	due  time.Time
}

func (p piece) weight() int64 { return int64(len(p.data)) + pieceOverheadBytes }

// flow is one direction of a connection: collect stamps what the source sends
// with its time of arrival, and deliver hands it on at that time.
type flow struct {
	clock          *clock
	conn           *conn
	path           *path
	source, target *net.TCPConn
	window         *semaphore.Weighted
	share          share

	mu       sync.Mutex
	inFlight []piece
	added    chan struct{}
}

func newFlow(clock *clock, c *conn, p *path, source, target *net.TCPConn) *flow {
	return &flow{
		clock: clock, conn: c, path: p, source: source, target: target,
		window: semaphore.NewWeighted(windowBytes), added: make(chan struct{}, 1),
	}
}

func (p *path) delay(s *pathState) time.Duration {
	delay := p.link.delay + s.impairment.Delay
	if s.impairment.Jitter > 0 {
		delay += rand.N(s.impairment.Jitter)
	}
	return max(delay, 0)
}

func (f *flow) collect(ctx context.Context) {
	raw, err := f.source.SyscallConn()
	if err != nil {
		f.push(piece{})
		return
	}
	for {
		data, age := receive(raw, f.path.state.Load().limit.pieceBytes())
		state, err := f.path.await(ctx)
		if err != nil {
			return
		}
		sent, queued := state.limit.reserve(&f.share, len(data), time.Now())
		if !queued {
			sent = sent.Add(-age) // the time that this goroutine took to wake is part of the delay
		}
		p := piece{data: data, due: sent.Add(f.path.delay(state))}
		if queued {
			err = f.clock.sleepUntil(ctx, sent)
			state.limit.leave()
		}
		if err != nil || f.window.Acquire(ctx, p.weight()) != nil {
			return
		}
		f.push(p)
		if len(data) == 0 {
			return
		}
	}
}

// receive waits for up to limit bytes, and says for how long the last of them has
// been in the socket. It returns none when the stream has ended, however it did.
func receive(raw syscall.RawConn, limit int) (data []byte, age time.Duration) {
	_ = raw.Read(func(fd uintptr) bool {
		buffer := buffers.Get().(*[maxPieceBytes]byte)
		defer buffers.Put(buffer)
		var control struct {
			unix.Cmsghdr
			arrived unix.Timespec
		}
		vector := unix.Iovec{Base: &buffer[0]}
		message := unix.Msghdr{Iov: &vector, Iovlen: 1, Control: (*byte)(unsafe.Pointer(&control))}
		vector.SetLen(limit)
		message.SetControllen(int(unsafe.Sizeof(control)))
		n, _, errno := unix.RawSyscall(unix.SYS_RECVMSG, fd, uintptr(unsafe.Pointer(&message)), 0)
		if errno != 0 {
			return errno != unix.EAGAIN
		}
		data = bytes.Clone(buffer[:n])
		if control.Type == unix.SCM_TIMESTAMPNS {
			age = min(max(time.Since(time.Unix(control.arrived.Unix())), 0), maxAge)
		}
		return true
	})
	return data, age
}

// transmit returns what could not be written. Its system calls are raw, like those of
// receive: an ordinary one would wake Go's monitor thread, which costs more than the call.
func transmit(raw syscall.RawConn, data []byte, wait bool) (rest []byte) {
	_ = raw.Write(func(fd uintptr) bool {
		for len(data) > 0 {
			n, _, errno := unix.RawSyscall(unix.SYS_WRITE, fd, uintptr(unsafe.Pointer(&data[0])), uintptr(len(data)))
			if errno != 0 {
				return errno != unix.EAGAIN || !wait
			}
			data = data[n:]
		}
		return true
	})
	return data
}

func (f *flow) push(p piece) {
	f.mu.Lock()
	f.inFlight = append(f.inFlight, p)
	f.mu.Unlock()
	notify.Wake(f.added)
}

func (f *flow) deliver(ctx context.Context) {
	for notify.Await(ctx, f.added) {
		f.mu.Lock()
		pieces := f.inFlight
		f.inFlight = nil
		f.mu.Unlock()
		for i, p := range pieces {
			if !f.deliverPiece(ctx, p) {
				return
			}
			pieces[i] = piece{}
			f.window.Release(p.weight())
		}
	}
}

// deliverPiece reports whether the stream goes on.
func (f *flow) deliverPiece(ctx context.Context, p piece) bool {
	raw, err := f.target.SyscallConn()
	if err != nil {
		return false
	}
	rest, begun := p.data, false
	begin := func() {
		if len(p.data) > 0 && len(p.data) <= maxPromptBytes && f.path.state.Load().open() && !f.conn.forgotten.Load() {
			f.path.link.count(len(p.data))
			rest, begun = transmit(raw, p.data, false), true
		}
	}
	if f.clock.sleepThen(ctx, p.due, begin) != nil {
		return false
	}
	if !begun {
		if _, err := f.path.await(ctx); err != nil {
			return false
		}
		if len(p.data) == 0 || f.conn.forgotten.Load() {
			_ = f.target.CloseWrite() // it may be gone already
			return false
		}
		f.path.link.count(len(p.data))
	}
	return len(rest) == 0 || len(transmit(raw, rest, true)) == 0
}

// count comes before a piece is written, so that whoever has the bytes also finds them in the count.
func (l *link) count(bytes int) {
	l.bytes.Add(int64(bytes))
	l.writes.Add(1)
	l.packets.Add(int64((bytes + segmentBytes - 1) / segmentBytes))
}
