package stream

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"sync"

	"github.com/driftwell/driftwell/internal/fair"
)

// A link sends records. Each is a kind and a count of four bytes, and only data has more.
const (
	// recordData is followed by that many bytes.
	recordData byte = iota + 1
	// recordCredit says that so many have been read, and as many more may be sent.
	recordCredit
	// recordEnd says that the sender has finished.
	recordEnd
	// recordBlocked says that the sender has spent all its credit.
	recordBlocked

	recordHeadBytes = 5
	// maxDataBytes keeps a record within 32 KiB. gRPC gives a longer one a buffer of 1 MiB while it waits to be sent.
	maxDataBytes = 32<<10 - recordHeadBytes
)

var (
	errLinkLost      = errors.New("the stream was interrupted")
	errLinkMalformed = errors.New("the other node has broken the stream's protocol")
)

// Link is a [Conn] over a transport between two nodes. It adds flow control, since the
// transport's own is made for bulk and would hold many megabytes for a client that has stalled.
type Link struct {
	transport io.WriteCloser
	sending   sync.Mutex
	// mayBeWidened is set if the other end's window can grow.
	mayBeWidened bool

	mu      sync.Mutex
	changed sync.Cond
	unread  bytes.Buffer
	window  window
	// credit is what may still be sent, and owed what has been read and not yet credited.
	credit, owed int
	finished     bool  // the other end has
	hasFinished  bool  // this end has
	err          error // of the transport
}

// NewLink takes over one end of a transport. The other end must have a Link too.
func NewLink(transport io.ReadWriteCloser) *Link { return new(Link).start(transport) }

// NewGrowingLink is [NewLink] for an end whose window grows to fill a long link, as far as holder can
// have the memory. The other end must be from [NewSendingLink].
func NewGrowingLink(transport io.ReadWriteCloser, memory *fair.Pool, holder fair.Holder) *Link {
	return (&Link{window: window{memory: memory, holder: holder}}).start(transport)
}

// NewSendingLink is [NewLink] for the other end of a [NewGrowingLink].
func NewSendingLink(transport io.ReadWriteCloser) *Link {
	return (&Link{mayBeWidened: true}).start(transport)
}

// LetGrow lets the window of a [Trunk]'s link grow as a [NewGrowingLink]'s does. It must come before Close.
func (l *Link) LetGrow(memory *fair.Pool, holder fair.Holder) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.window.memory, l.window.holder = memory, holder
}

func (l *Link) init() *Link {
	l.credit, l.window.bytes = WindowBytes, WindowBytes
	l.changed.L = &l.mu
	return l
}

func (l *Link) start(transport io.ReadWriteCloser) *Link {
	l.init().transport = transport
	go func() { l.fail(l.receive(transport)) }()
	return l
}

func (l *Link) receive(transport io.Reader) error {
	for head := make([]byte, recordHeadBytes); ; {
		kind, count, data, err := readRecord(transport, head)
		if err != nil {
			return err
		}
		if !l.take(kind, count, data) {
			return errLinkMalformed
		}
	}
}

// readRecord uses head as its buffer.
func readRecord(from io.Reader, head []byte) (kind byte, count int, data []byte, err error) {
	if _, err := io.ReadFull(from, head); err != nil {
		return 0, 0, nil, errLinkLost
	}
	kind, count = head[0], int(binary.LittleEndian.Uint32(head[1:]))
	if count > MaxWindowBytes || kind == recordData && count > WindowBytes {
		return 0, 0, nil, errLinkMalformed
	}
	if kind == recordData {
		data = make([]byte, count)
		if _, err := io.ReadFull(from, data); err != nil {
			return 0, 0, nil, errLinkLost
		}
	}
	return kind, count, data, nil
}

func (l *Link) take(kind byte, count int, data []byte) (valid bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	switch {
	case kind == recordData && !l.finished && l.unread.Len()+l.owed+count <= l.window.bytes:
		l.window.usedBytes += count
		if l.unread.Len() == 0 {
			l.unread = *bytes.NewBuffer(data)
		} else {
			l.unread.Write(data)
		}
	case kind == recordBlocked:
		l.window.noteBlocked()
	case kind == recordCredit && l.credit+count <= MaxWindowBytes:
		l.credit += count
	case kind == recordEnd:
		l.finished = true
	default:
		return false
	}
	l.changed.Broadcast()
	return true
}

func (l *Link) fail(err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.err = cmp.Or(l.err, err)
	l.changed.Broadcast()
}

func (l *Link) send(kind byte, count int, data []byte) error {
	record := append(make([]byte, 0, recordHeadBytes+len(data)), kind)
	record = append(binary.LittleEndian.AppendUint32(record, uint32(count)), data...)
	l.sending.Lock()
	defer l.sending.Unlock()
	_, err := l.transport.Write(record)
	return err
}

// Read returns all that has arrived before it reports an interruption.
func (l *Link) Read(p []byte) (int, error) {
	for {
		n, credit, err := l.read(p)
		if credit > 0 {
			_ = l.send(recordCredit, credit, nil) // a broken transport fails a later read
		}
		if hasOnlyGrown := n == 0 && credit > 0; !hasOnlyGrown {
			return n, err
		}
	}
}

func (l *Link) read(p []byte) (n, credit int, err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for l.unread.Len() == 0 {
		if l.finished {
			return 0, 0, io.EOF
		} else if l.err != nil {
			return 0, 0, l.err
		} else if credit := l.window.grow(); credit > 0 {
			return 0, credit, nil
		}
		l.changed.Wait()
	}
	n = copy(p, l.unread.Next(len(p)))
	if l.unread.Len() == 0 && l.unread.Cap() > minBufferBytes {
		l.unread = bytes.Buffer{}
	}
	l.owed += n
	if l.owed >= max(WindowBytes/4, l.window.bytes/64) {
		credit, l.owed = l.owed, 0
	}
	return n, credit, nil
}

// Write waits while the other end holds a whole window unread.
func (l *Link) Write(p []byte) (written int, err error) {
	for written < len(p) {
		n, isLast, err := l.spend(min(len(p)-written, maxDataBytes))
		if err == nil {
			err = l.send(recordData, n, p[written:written+n])
		}
		if err == nil && isLast && l.mayBeWidened {
			err = l.send(recordBlocked, 0, nil)
		}
		if err != nil {
			return written, err
		}
		written += n
	}
	return written, nil
}

// spend returns how many bytes may be sent now, which is at least one, and whether that is the last of the credit.
func (l *Link) spend(wanted int) (n int, isLast bool, err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for l.credit == 0 && l.err == nil {
		l.changed.Wait()
	}
	n = min(wanted, l.credit)
	l.credit -= n
	return n, l.credit == 0, l.err
}

// CloseWrite makes the other end read [io.EOF] after what was written.
func (l *Link) CloseWrite() error {
	l.mu.Lock()
	l.hasFinished = true
	l.mu.Unlock()
	return l.send(recordEnd, 0, nil)
}

// isComplete reports whether both ends have finished.
func (l *Link) isComplete() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.finished && l.hasFinished
}

func (l *Link) hadFinished() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.finished
}

func (l *Link) interrupted() bool {
	l.mu.Lock()
	hasFailed := l.err != nil
	l.mu.Unlock()
	return hasFailed && !l.isComplete()
}

// Close interrupts the stream, unless it has finished.
func (l *Link) Close() error {
	l.fail(net.ErrClosed)
	l.mu.Lock()
	l.window.release()
	l.mu.Unlock()
	return l.transport.Close()
}
