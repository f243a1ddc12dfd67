// Package flusher makes the system calls that a FUSE server needs made on its
// own mounts, from a second process.
//
// The server cannot make them itself. A thread that waits for a FUSE reply
// ignores SIGKILL and keeps its process's descriptors open, /dev/fuse among
// them, so a node killed in mid-flush would wait for itself for ever. The
// flusher never holds /dev/fuse. It also cleans up after the node: when the
// node starts to die it aborts all of the node's mounts, which frees any thread
// that was stuck on one for another reason, such as a cache notification.
//
// One flusher serves the whole node. It is started by the first [Attach], again
// by the next one if it dies or is held, and ends with the node. One goroutine of the node
// waits for it. A mount that needs more descriptors than that one can spare gets another, by [AttachAlone].
package flusher

import (
	"errors"
	"fmt"
	"os"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/driftwell/driftwell/internal/state/capture/locks"
)

const (
	// processName is argv[0] of the flusher, by which Init knows it.
	processName = "driftwell-flusher"
	// controlFD is the flusher's end of the socket on which links arrive.
	controlFD = 3
	// deathSignal tells the flusher that the node is dying. The control socket
	// cannot: it stays open for as long as one thread of the node is stuck.
	deathSignal = syscall.SIGUSR1
)

// ErrRefused says that the flusher is alive, and that one of its calls on the mount has failed.
var ErrRefused = errors.New("the kernel refused the flusher")

// Mode says what a pass does about the fcntl locks on the files, before it flushes them.
type Mode byte

const (
	// IgnoreLocks does nothing.
	IgnoreLocks Mode = iota
	// ListLocks lists the locks that others hold.
	ListLocks
)

// File is an open file of the mount, by its node ID.
type File struct {
	Node     uint64
	Writable bool
}

// Span is a part of a file, in bytes.
type Span struct{ Offset, Length int64 }

// Link is the flusher's hold on one mount. Its calls must not overlap, and end
// when the mount answers or is aborted, or with [ErrHeld].
type Link struct {
	conn   conn
	socket *watchedSocket
	mode   Mode
	// alone is set if the link has a flusher to itself, which ends when the link is closed.
	alone bool
	// These are from [Link.KeepLocks].
	keepsLocks bool
	relisted   []File
}

// Attach makes the flusher open the mount at dir, which must be being served.
func Attach(dir string, mode Mode) (*Link, error) { return attach(dir, mode, sendLink) }

// AttachAlone is [Attach] with a flusher that serves no other link, and so shares its descriptors with none.
func AttachAlone(dir string, mode Mode) (*Link, error) {
	own, err := start()
	if err != nil {
		return nil, fmt.Errorf("start a flusher: %w", err)
	}
	l, err := attach(dir, mode, func(dir string, link *os.File) (*child, error) { return own, own.send(dir, link) })
	if err != nil {
		return nil, errors.Join(err, own.control.Close())
	}
	l.alone = true
	return l, nil
}

func attach(dir string, mode Mode, send func(dir string, link *os.File) (*child, error)) (*Link, error) {
	ours, theirs, err := socketPair(unix.SOCK_STREAM)
	if err != nil {
		return nil, err
	}
	flusher, err := send(dir, theirs)
	socket := &watchedSocket{file: ours, flusher: flusher}
	l := &Link{conn: newConn(ours, socket), socket: socket, mode: mode}
	var hello reply
	if err = errors.Join(err, theirs.Close(), setTimeouts(ours)); err == nil {
		hello, err = l.conn.readReply()
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("attach the flusher to %s: %w", dir, err), ours.Close())
	}
	socket.thread = hello.thread
	return l, nil
}

// Thread returns the ID of the thread that makes this link's calls on the mount.
func (l *Link) Thread() uint32 { return l.socket.thread }

// Track replaces the set of files that the flusher keeps open, and makes a pass.
func (l *Link) Track(files []File, copied ...File) ([]locks.Lock, []Copy, error) {
	return l.pass(request{op: opTrack, files: files, copied: copied})
}

// Pass returns once the server has answered for every page and time of the
// tracked, writable files that was dirty or being written when Pass was called.
// It lists at least the locks that were held from then until the flush began.
// Before the flush it copies as many of the given files as it can. The copies are valid until the next pass.
func (l *Link) Pass(copied ...File) ([]locks.Lock, []Copy, error) {
	return l.pass(request{op: opPass, copied: copied})
}

func (l *Link) pass(r request) ([]locks.Lock, []Copy, error) {
	r.keepsLocks, r.relisted, l.keepsLocks, l.relisted = l.keepsLocks, l.relisted, false, nil
	if err := l.send(r); err != nil {
		return nil, nil, err
	}
	answer, err := l.conn.readReply()
	return answer.locks, answer.copies, err
}

// BeginPass starts a pass, and lists no locks. No other call may be made until await has returned.
func (l *Link) BeginPass() (await func() error) {
	err := l.send(request{op: opPass})
	return sync.OnceValue(func() error {
		if err == nil {
			_, err = l.conn.readReply()
		}
		return err
	})
}

// Stat makes the kernel fetch the attributes of files.
func (l *Link) Stat(files []File) error {
	_, err := l.call(request{op: opStat, files: files})
	return err
}

// List reads a directory at one offset again and again, until the server answers with
// no entries. Each time the kernel asks for their attributes too, and caches them.
func (l *Link) List(dir uint64, offset int64) error {
	_, err := l.call(request{op: opList, files: []File{{Node: dir}}, spans: []Span{{Offset: offset}}})
	return err
}

// OpenAndClose has the kernel queue the release of a file.
func (l *Link) OpenAndClose(node uint64) error {
	_, err := l.call(request{op: opOpenAndClose, files: []File{{Node: node}}})
	return err
}

// Ping has the kernel send the server a request, and waits for the answer.
func (l *Link) Ping() error {
	_, err := l.call(request{op: opPing})
	return err
}

// Prefetch has the kernel read parts of a tracked file, and does not wait for it.
func (l *Link) Prefetch(f File, spans []Span) error {
	_, err := l.call(request{op: opPrefetch, files: []File{f}, spans: spans})
	return err
}

// WriteBackEarly has the flusher start the writeback of whatever is dirty, every now and
// then, until the next call or for a short while. It does not wait.
func (l *Link) WriteBackEarly() error { return l.conn.writeRequest(request{op: opWriteBackEarly}) }

// WriteBack has the flusher start the writeback of a part of a tracked file. It does not wait.
func (l *Link) WriteBack(node uint64, part Span) error {
	return l.conn.writeRequest(request{op: opWriteBack, files: []File{{Node: node}}, spans: []Span{part}})
}

// Close makes the flusher abort the mount, if it still exists, and let go of it.
func (l *Link) Close() error {
	if l.alone {
		defer func() { _ = l.socket.flusher.control.Close() }() // nothing is waiting to be sent on it
	}
	return l.conn.file.Close()
}

func (l *Link) send(r request) error {
	r.mode = l.mode
	if err := l.conn.writeRequest(r); err != nil {
		return fmt.Errorf("reach the flusher: %w", err)
	}
	return nil
}

func (l *Link) call(r request) ([]locks.Lock, error) {
	if err := l.send(r); err != nil {
		return nil, err
	}
	answer, err := l.conn.readReply()
	return answer.locks, err
}

func socketPair(kind int) (a, b *os.File, err error) {
	fds, err := unix.Socketpair(unix.AF_UNIX, kind|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, nil, os.NewSyscallError("socketpair", err)
	}
	return os.NewFile(uintptr(fds[0]), "flusher"), os.NewFile(uintptr(fds[1]), "flusher"), nil
}
