package flusher

import "golang.org/x/sys/unix"

// Cached is what the app sees of a file. Times are Unix nanoseconds.
type Cached struct {
	Mtime, Ctime int64
	Data         [][]byte // of each span, as far as the file reaches
}

// Cached waits for any call that has a file locked, and then reads its times and some spans.
// It reports whether the kernel has the file.
func (l *Link) Cached(node uint64, spans []Span) (c Cached, known bool, err error) {
	if err := l.send(request{op: opCached, files: []File{{Node: node}}, spans: spans}); err != nil {
		return c, false, err
	}
	answer, err := l.conn.readReply()
	return answer.cached, len(answer.files) > 0, err
}

func (m *mount) cached(node uint64, spans []Span) (answer reply, err error) {
	fd := notOpen
	if f := m.files[node]; f != nil {
		fd = f.fd
	}
	if fd == notOpen {
		open := opener(m.openOrShare)
		if len(spans) > 0 {
			open = m.openToRead // the app's descriptor may be unable to read, or bypass the cache
		}
		if fd, err = open.try(node); err != nil || fd == notOpen {
			return answer, err
		}
		defer func() { _ = unix.Close(fd) }() // the server knows of any write that it failed
	}
	if err := unix.Fsync(fd); err != nil { // which takes the lock
		return answer, err
	}
	for _, s := range spans {
		data := make([]byte, s.Length)
		n, err := unix.Pread(fd, data, s.Offset)
		if err != nil {
			return answer, err
		}
		answer.cached.Data = append(answer.cached.Data, data[:n])
	}
	var stat unix.Statx_t
	err = unix.Statx(fd, "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, unix.STATX_MTIME|unix.STATX_CTIME, &stat)
	answer.files, answer.cached.Mtime, answer.cached.Ctime = []File{{Node: node}}, unixNanos(stat.Mtime), unixNanos(stat.Ctime)
	return answer, err
}

// unixNanos stops at the times that a volume can hold.
func unixNanos(t unix.StatxTimestamp) int64 {
	const limit = (1<<63-1)/1_000_000_000 - 1
	return max(-limit, min(t.Sec, limit))*1e9 + int64(t.Nsec)
}
