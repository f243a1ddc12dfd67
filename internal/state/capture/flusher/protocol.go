package flusher

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/driftwell/driftwell/internal/state/capture/locks"
	"github.com/driftwell/driftwell/internal/wire"
)

type op byte

const (
	opPass op = iota
	opTrack
	opLend
	opLendPath
	opStat
	opPrefetch
	opWriteBackEarly
	opList
	opPin
	opTryPin
	opUnpin
	opSetMtime
	opCached
	opCachedAfterLease
	opTimes
	opOpenAndClose
	opWriteBack
	opResident
	opPing
)

type request struct {
	op    op
	mode  Mode
	files []File
	spans []Span
	time  int64
	// copied are the files that a pass is to copy.
	copied []File
	// These are from [Link.KeepLocks].
	keepsLocks bool
	relisted   []File
}

type reply struct {
	thread uint32
	locks  []locks.Lock
	time   int64
	files  []File
	cached Cached
	times  []Times
	copies []Copy
	spans  []Span
}

// conn carries messages, each after its length, between two copies of one
// binary. It blocks, because waking through the poller takes one more thread.
type conn struct {
	file *os.File
	in   *bufio.Reader
	out  io.Writer
	// bulk is a buffer for the bytes of copies, which follow their reply.
	bulk *[]byte
}

// newConn reads and writes a socket through stream.
func newConn(socket *os.File, stream io.ReadWriter) conn {
	return conn{socket, bufio.NewReader(stream), stream, new([]byte)}
}

func (c conn) write(message wire.Writer, bulk ...[]byte) error {
	var frame wire.Writer
	frame.Bytes(message)
	if len(bulk) > 0 {
		frame = append((*c.bulk)[:0], frame...)
		for _, data := range bulk {
			frame.Raw(data)
		}
		*c.bulk = frame
	}
	_, err := c.out.Write(frame)
	return err
}

func (c conn) read() (*wire.Reader, error) {
	length, err := binary.ReadUvarint(c.in)
	if err != nil {
		return nil, err
	}
	message := make([]byte, length)
	_, err = io.ReadFull(c.in, message)
	return wire.NewReader(message), err
}

// readable waits for at most so long for a message, or for the end of the connection.
func (c conn) readable(wait time.Duration) bool {
	if c.in.Buffered() > 0 {
		return true
	}
	timeout := unix.NsecToTimespec(int64(wait))
	ready, _ := unix.Ppoll([]unix.PollFd{{Fd: int32(c.file.Fd()), Events: unix.POLLIN}}, &timeout, nil) // a signal only cuts the wait short
	return ready > 0
}

func (c conn) writeRequest(r request) error {
	w := wire.Writer{byte(r.op), byte(r.mode)}
	w.Int(r.time)
	writeFiles(&w, r.files)
	writeFiles(&w, r.copied)
	writeSpans(&w, r.spans)
	w.Bool(r.keepsLocks)
	writeFiles(&w, r.relisted)
	return c.write(w)
}

func (c conn) readRequest() (request, error) {
	in, err := c.read()
	if err != nil {
		return request{}, err
	}
	r := request{op: op(in.Byte()), mode: Mode(in.Byte()), time: in.Int(), files: readFiles(in), copied: readFiles(in)}
	r.spans, r.keepsLocks, r.relisted = readSpans(in), in.Bool(), readFiles(in)
	return r, in.Finish()
}

func (c conn) writeReply(r reply, failure error) error {
	var errno syscall.Errno
	if failure != nil && !errors.As(failure, &errno) {
		errno = syscall.EIO
	}
	var w wire.Writer
	w.Uint(uint64(errno))
	w.Uint(uint64(r.thread))
	locks.WriteList(&w, r.locks)
	w.Int(r.time)
	writeFiles(&w, r.files)
	writeSpans(&w, r.spans)
	w.Int(r.cached.Mtime)
	w.Int(r.cached.Ctime)
	w.Uint(uint64(len(r.cached.Data)))
	for _, data := range r.cached.Data {
		w.Bytes(data)
	}
	w.Uint(uint64(len(r.times)))
	for _, t := range r.times {
		writeTimes(&w, t)
	}
	w.Uint(uint64(len(r.copies)))
	var bulk [][]byte
	for _, each := range r.copies {
		writeTimes(&w, each.Times)
		w.Uint(uint64(len(each.Data)))
		bulk = append(bulk, each.Data)
	}
	return c.write(w, bulk...)
}

func (c conn) readReply() (reply, error) {
	in, err := c.read()
	if err != nil {
		return reply{}, fmt.Errorf("hear from the flusher: %w", err)
	}
	if errno := syscall.Errno(in.Uint()); errno != 0 {
		return reply{}, fmt.Errorf("%w: %w", ErrRefused, errno)
	}
	r := reply{thread: uint32(in.Uint()), locks: locks.ReadList(in), time: in.Int(), files: readFiles(in)}
	r.spans = readSpans(in)
	r.cached = Cached{Mtime: in.Int(), Ctime: in.Int()}
	for range in.Count() {
		r.cached.Data = append(r.cached.Data, in.Bytes())
	}
	for range in.Count() {
		r.times = append(r.times, readTimes(in))
	}
	bulk := (*c.bulk)[:0]
	for range in.Count() {
		times, start := readTimes(in), len(bulk)
		bulk = append(bulk, make([]byte, in.Uint())...)
		r.copies, *c.bulk = append(r.copies, Copy{times, bulk[start:]}), bulk
		if _, err := io.ReadFull(c.in, bulk[start:]); err != nil {
			return reply{}, fmt.Errorf("hear from the flusher: %w", err)
		}
	}
	return r, in.Finish()
}

func writeTimes(w *wire.Writer, t Times) {
	w.Uint(t.Node)
	w.Int(t.Mtime)
	w.Int(t.Ctime)
}

func readTimes(in *wire.Reader) Times { return Times{in.Uint(), in.Int(), in.Int()} }

func writeFiles(w *wire.Writer, files []File) {
	w.Uint(uint64(len(files)))
	for _, f := range files {
		w.Uint(f.Node)
		w.Bool(f.Writable)
	}
}

func readFiles(in *wire.Reader) (files []File) {
	for range in.Count() {
		files = append(files, File{in.Uint(), in.Bool()})
	}
	return files
}

func writeSpans(w *wire.Writer, spans []Span) {
	w.Uint(uint64(len(spans)))
	for _, s := range spans {
		w.Uint(uint64(s.Offset))
		w.Uint(uint64(s.Length))
	}
}

func readSpans(in *wire.Reader) (spans []Span) {
	for range in.Count() {
		spans = append(spans, Span{int64(in.Uint()), int64(in.Uint())})
	}
	return spans
}
