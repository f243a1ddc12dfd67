package flusher

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// maxResidentBytes bounds each span that [Link.Resident] returns.
const maxResidentBytes = 64 << 10

// Resident waits for any call that has a file locked, and for the end of a lease. It then lists the cached pages
// that a span touches. Before Linux 6.5 it cannot, and lists none. Those kernels read a page again after a write to
// it has failed.
func (l *Link) Resident(node uint64, within Span) ([]Span, error) {
	if err := l.send(request{op: opResident, files: []File{{Node: node}}, spans: []Span{within}}); err != nil {
		return nil, err
	}
	answer, err := l.conn.readReply()
	return answer.spans, err
}

func (m *mount) resident(node uint64, within Span) (spans []Span, err error) {
	pageBytes := int64(os.Getpagesize())
	first, end := within.Offset/pageBytes, (within.Offset+within.Length+pageBytes-1)/pageBytes
	err = m.files.visitEach([]File{{Node: node}}, m.openAfterLease, func(_ uint64, fd int) error {
		if err = syncFile(fd); err == nil { // which takes the lock
			spans, err = appendResident(nil, fd, first, end-first)
		}
		return err
	})
	return spans, err
}

// appendResident halves the pages until each part is wholly cached or not at all, so a sparse file costs little.
func appendResident(spans []Span, fd int, first, pages int64) ([]Span, error) {
	pageBytes := int64(os.Getpagesize())
	part := Span{first * pageBytes, pages * pageBytes}
	var found unix.Cachestat_t
	err := unix.Cachestat(uint(fd), &unix.CachestatRange{Off: uint64(part.Offset), Len: uint64(part.Length)}, &found, 0)
	switch {
	case errors.Is(err, unix.ENOSYS):
		return spans, nil
	case err != nil || found.Cache == 0:
		return spans, err
	case int64(found.Cache) >= pages && part.Length <= maxResidentBytes:
		return append(spans, part), nil
	}
	if spans, err = appendResident(spans, fd, first, pages/2); err != nil {
		return nil, err
	}
	return appendResident(spans, fd, first+pages/2, pages-pages/2)
}
