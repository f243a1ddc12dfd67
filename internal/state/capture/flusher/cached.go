package flusher

import (
	"errors"

	"golang.org/x/sys/unix"
)

// Cached is what the app sees of a file. Times are Unix nanoseconds.
type Cached struct {
	Mtime, Ctime int64
	Data         [][]byte // of each span, as far as the file reaches, or of none if a lease is in the way
}

// Cached waits for any call that has a file locked, and then reads its times and some spans.
// It reports whether the kernel has the file.
func (l *Link) Cached(node uint64, spans []Span) (c Cached, known bool, err error) {
	return l.cached(opCached, node, spans)
}

// CachedAfterLease is [Link.Cached], but waits for the end of a lease.
func (l *Link) CachedAfterLease(node uint64, spans []Span) (c Cached, known bool, err error) {
	return l.cached(opCachedAfterLease, node, spans)
}

func (l *Link) cached(op op, node uint64, spans []Span) (c Cached, known bool, err error) {
	if err := l.send(request{op: op, files: []File{{Node: node}}, spans: spans}); err != nil {
		return c, false, err
	}
	answer, err := l.conn.readReply()
	return answer.cached, len(answer.files) > 0, err
}

func (m *mount) cached(node uint64, spans []Span, open opener) (answer reply, err error) {
	fd := notOpen
	if f := m.files[node]; f != nil {
		fd = f.fd
	}
	if fd == notOpen {
		if fd, err = open.try(node); err != nil || fd == notOpen {
			return answer, err
		}
		defer func() { _ = unix.Close(fd) }() // the server knows of any write that it failed
	}
	if err := syncFile(fd); err != nil { // which takes the lock
		return answer, err
	}
	for _, s := range spans {
		data := make([]byte, s.Length)
		n, err := unix.Pread(fd, data, s.Offset)
		if errors.Is(err, errOnlyPath) {
			break
		} else if err != nil {
			return answer, err
		}
		answer.cached.Data = append(answer.cached.Data, data[:n])
	}
	times, err := timesOf(node, fd)
	answer.files, answer.cached.Mtime, answer.cached.Ctime = []File{{Node: node}}, times.Mtime, times.Ctime
	return answer, err
}

// Times is a file's times as the kernel has them, in Unix nanoseconds.
type Times struct {
	Node         uint64
	Mtime, Ctime int64
}

// Times returns those of the files that the kernel has. It waits for no call.
func (l *Link) Times(files []File) ([]Times, error) {
	if len(files) == 0 {
		return nil, nil
	}
	if err := l.send(request{op: opTimes, files: files}); err != nil {
		return nil, err
	}
	answer, err := l.conn.readReply()
	return answer.times, err
}

func (m *mount) times(files []File) (all []Times, err error) {
	openPath := func(node uint64) (int, error) { return m.open(node, unix.O_PATH) }
	err = m.files.visitEach(files, openPath, func(node uint64, fd int) error {
		times, err := timesOf(node, fd)
		all = append(all, times)
		return err
	})
	return all, err
}

func timesOf(node uint64, fd int) (Times, error) {
	var stat unix.Statx_t
	err := unix.Statx(fd, "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, unix.STATX_MTIME|unix.STATX_CTIME, &stat)
	return Times{node, unixNanos(stat.Mtime), unixNanos(stat.Ctime)}, err
}

// unixNanos stops at the times that a volume can hold.
func unixNanos(t unix.StatxTimestamp) int64 {
	const limit = (1<<63-1)/1_000_000_000 - 1
	return max(-limit, min(t.Sec, limit))*1e9 + int64(t.Nsec)
}
