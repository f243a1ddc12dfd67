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

	"golang.org/x/sync/semaphore"
	"golang.org/x/sys/unix"
)

const (
	maxPieceBytes = 64 << 10
	// windowBytes bounds what one flow has in flight. It fills 1 Gbit/s over a one-way delay of 260 ms.
	windowBytes        = 32 << 20
	pieceOverheadBytes = 64
	segmentBytes       = 1448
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
		data := receive(raw, f.path.state.Load().limit.pieceBytes())
		state, err := f.path.await(ctx)
		if err != nil {
			return
		}
		sent, queued := state.limit.reserve(&f.share, len(data), time.Now())
		p := piece{data: data, due: sent.Add(f.path.delay(state))}
		if queued {
			err = f.clock.sleepUntil(ctx, sent)
			state.limit.leave()
		}
		if err != nil || f.window.Acquire(ctx, p.weight()) != nil {
			return
		}
		if f.push(p); len(data) == 0 {
			return
		}
	}
}

// receive waits for up to limit bytes. It returns none when the stream has ended, however it did.
func receive(raw syscall.RawConn, limit int) (data []byte) {
	_ = raw.Read(func(fd uintptr) bool {
		buffer := buffers.Get().(*[maxPieceBytes]byte)
		defer buffers.Put(buffer)
		n, errno := transfer(unix.SYS_READ, fd, buffer[:limit])
		data = bytes.Clone(buffer[:n])
		return errno != unix.EAGAIN
	})
	return data
}

// transmit reports whether all of data could be written.
func transmit(raw syscall.RawConn, data []byte) bool {
	_ = raw.Write(func(fd uintptr) bool {
		n, errno := 0, unix.Errno(0)
		for ; errno == 0 && len(data) > 0; data = data[n:] {
			n, errno = transfer(unix.SYS_WRITE, fd, data)
		}
		return errno != unix.EAGAIN
	})
	return len(data) == 0
}

// transfer reads or writes a descriptor that never blocks. An ordinary call
// would wake Go's monitor thread each time, which costs more than the call itself.
func transfer(call, fd uintptr, buffer []byte) (int, unix.Errno) {
	n, _, errno := unix.RawSyscall(call, fd, uintptr(unsafe.Pointer(&buffer[0])), uintptr(len(buffer)))
	if errno != 0 {
		return 0, errno
	}
	return int(n), 0
}

func (f *flow) push(p piece) {
	f.mu.Lock()
	f.inFlight = append(f.inFlight, p)
	f.mu.Unlock()
	select {
	case f.added <- struct{}{}:
	default:
	}
}

func (f *flow) deliver(ctx context.Context) {
	for {
		select {
		case <-f.added:
		case <-ctx.Done():
			return
		}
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
	if f.clock.sleepUntil(ctx, p.due) != nil {
		return false
	}
	if _, err := f.path.await(ctx); err != nil {
		return false
	}
	if len(p.data) == 0 || f.conn.forgotten.Load() {
		_ = f.target.CloseWrite() // it may be gone already
		return false
	}
	// Counted first, so that whoever has the bytes also finds them in the count.
	link := f.path.link
	link.bytes.Add(int64(len(p.data)))
	link.writes.Add(1)
	link.packets.Add(int64((len(p.data) + segmentBytes - 1) / segmentBytes))
	raw, err := f.target.SyscallConn()
	return err == nil && transmit(raw, p.data)
}
