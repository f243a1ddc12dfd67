package ledger

import (
	"encoding/binary"
	"slices"
)

// Answers form one endless stream, each behind its length, and an answer's
// address is its offset in that stream. A segment holds a stretch of it. The
// overflow series is a second such stream, whose addresses begin far above.
// Only earlier programs wrote it.
const (
	maxSegmentBytes      = 64 << 20
	firstOverflowAddress = 1 << (8*outcomeBytes - 1)
)

func (l *Ledger) appendAnswer(from account, answer []byte) (address int64, err error) {
	segments, end := &l.header.answers, &l.header.answersEnd
	segment := segments.writable()
	if segment == nil || segment.size >= min(maxSegmentBytes, l.options.BudgetBytes/8) {
		if segment, err = l.extend(segments, 0, *end); err != nil {
			return 0, err
		}
	}
	framed := append(binary.AppendUvarint(nil, uint64(len(answer))), answer...)
	if err := l.dir.write(segment.inode, framed, segment.size); err != nil {
		return 0, err
	}
	address = segment.start + segment.size
	segment.size += int64(len(framed))
	segment.charge(from, int64(len(framed)))
	*end = segment.start + segment.size
	return address, nil
}

// segmentsAt returns the series in which an address lies.
func (h *header) segmentsAt(address int64) series {
	if address >= firstOverflowAddress {
		return h.overflow
	}
	return h.answers
}

// readAnswer returns the answer at address, unless its segment has expired or it is too large.
func readAnswer(dir directory, segments series, address, maxBytes int64) (answer []byte, found bool, err error) {
	i := slices.IndexFunc(segments, func(f *file) bool { return f.start <= address && address < f.start+f.size })
	if i < 0 {
		return nil, false, nil
	}
	segment := segments[i]
	offset := address - segment.start
	prefix := make([]byte, min(binary.MaxVarintLen64, segment.size-offset))
	if err := dir.read(segment.inode, prefix, offset); err != nil {
		return nil, false, err
	}
	length, n := binary.Uvarint(prefix)
	if offset += int64(n); n <= 0 || length > uint64(segment.size-offset) {
		return nil, false, ErrCorrupt
	}
	if length > uint64(maxBytes) {
		return nil, false, nil
	}
	answer = make([]byte, length)
	return answer, true, dir.read(segment.inode, answer, offset)
}
