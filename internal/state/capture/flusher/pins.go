package flusher

import (
	"errors"
	"slices"

	"golang.org/x/sys/unix"
)

// Pin makes the kernel look files up by their node IDs, and keep them and their pages
// until [Link.Unpin]. They are not opened, and take no part in passes.
func (l *Link) Pin(files []File) error {
	_, err := l.call(request{op: opPin, files: files})
	return err
}

// TryPin is [Link.Pin] for as many of the files as can be had, which it returns.
func (l *Link) TryPin(files []File) (pinned []File, err error) {
	if err := l.send(request{op: opTryPin, files: files}); err != nil {
		return nil, err
	}
	answer, err := l.conn.readReply()
	return answer.files, err
}

// Unpin undoes [Link.Pin]. By the time it returns, the kernel has forgotten each file
// that nobody has looked up by name.
func (l *Link) Unpin(files []File) error {
	_, err := l.call(request{op: opUnpin, files: files})
	return err
}

// SetMtime sets the mtime of a pinned file, and returns the ctime that the kernel
// gives it for that. Both are Unix nanoseconds.
func (l *Link) SetMtime(node uint64, mtime int64) (ctime int64, err error) {
	if err := l.send(request{op: opSetMtime, files: []File{{Node: node}}, time: mtime}); err != nil {
		return 0, err
	}
	answer, err := l.conn.readReply()
	return answer.time, err
}

func (m *mount) pin(files []File) error {
	for _, f := range files {
		if err := m.pinOne(f.Node, forSpeed); err != nil {
			return err
		}
	}
	return nil
}

func (m *mount) tryPin(files []File) (pinned []File) {
	return slices.DeleteFunc(files, func(f File) bool { return m.pinOne(f.Node, forLookups) != nil })
}

func (m *mount) pinOne(node uint64, room share) error {
	fd, err := m.open(node, unix.O_PATH)
	if err != nil {
		return err
	}
	if !room.allows(fd, len(m.pinned)) {
		_ = unix.Close(fd)
		return errNoDescriptor
	}
	m.pinned.get(node).fd = fd
	return nil
}

func (m *mount) unpin(files []File) (err error) {
	for _, f := range files {
		err = errors.Join(err, unix.Close(m.pinned.get(f.Node).fd))
		delete(m.pinned, f.Node)
	}
	return err
}

func (m *mount) setMtime(node uint64, mtime int64) (ctime int64, err error) {
	fd := m.pinned.get(node).fd
	if err := unix.UtimesNanoAt(fd, "", []unix.Timespec{{Nsec: unix.UTIME_OMIT}, unix.NsecToTimespec(mtime)}, unix.AT_EMPTY_PATH); err != nil {
		return 0, err
	}
	var stat unix.Statx_t
	err = unix.Statx(fd, "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, unix.STATX_CTIME, &stat)
	return unixNanos(stat.Ctime), err
}
