package flusher

import (
	"time"

	"golang.org/x/sys/unix"
)

const (
	// Each round sends the pages that every write touches again, so rounds are
	// far apart unless the last one found much to do, as its length shows.
	earlyGap, busyEarlyGap = 1200 * time.Microsecond, 200 * time.Microsecond
	busyRound              = 100 * time.Microsecond
	maxEarlyRounds         = 64
	// A small file cannot hold a pass up. It is often one that is mapped and always
	// changing, and a store to a mapped page waits while the page is on its way.
	minEarlyBytes = 1 << 20
)

// doUnanswered carries out a request that gets no reply, and reports whether it is one.
func (m *mount) doUnanswered(c conn, r request) bool {
	switch r.op {
	case opWriteBackEarly:
		m.writeBackEarly(c)
	case opWriteBack:
		if f, part := m.files[r.files[0].Node], r.spans[0]; f != nil && f.fd != notOpen {
			_ = unix.SyncFileRange(f.fd, part.Offset, part.Length, unix.SYNC_FILE_RANGE_WRITE) // The pages stay dirty.
		}
	default:
		return false
	}
	return true
}

// writeBackEarly starts the writeback of large files again and again, until c has a request.
func (m *mount) writeBackEarly(c conn) {
	if c.readable(earlyGap) {
		return
	}
	var large []*file
	for _, f := range m.files.opened {
		if f.writable && sizeOf(f.fd) >= minEarlyBytes {
			large = append(large, f)
		}
	}
	for round := 0; round < maxEarlyRounds && len(large) > 0; round++ {
		began, gap := time.Now(), earlyGap
		for _, f := range large {
			f.startWriteback()
		}
		if time.Since(began) > busyRound {
			gap = busyEarlyGap
		}
		if c.readable(gap) {
			return
		}
	}
}

// sizeOf asks the server nothing, and returns zero on failure.
func sizeOf(fd int) uint64 {
	var stat unix.Statx_t
	_ = unix.Statx(fd, "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, unix.STATX_SIZE, &stat)
	return stat.Size
}
