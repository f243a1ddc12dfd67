package writelog

import (
	"slices"
	"time"
)

// Kind says what has happened to a file.
type Kind int

const (
	// Begun is the beginning of a write. Wrote or Opaque is its end.
	Begun Kind = iota + 1
	// Wrote is the end of a write that has put Data at Offset, and done nothing else. The file is not mapped.
	Wrote
	// Opaque is the end of a write that may have changed the file in any way.
	Opaque
)

// An Event is the beginning or the end of a write to a file. A system call may make several writes.
type Event struct {
	Kind  Kind
	Inode uint64

	// Offset and Length say where a write has gone, or where one that has begun is going.
	Offset, Length int64

	// The rest is for [Wrote]. Size and the times, in nanoseconds since 1970, are the file's as the write ended.
	Data               []byte
	Size, Mtime, Ctime int64
	Unmapped           Unmapped
}

// maxRunningCalls bounds the writes that have begun and not ended.
const maxRunningCalls = 1024

// pairing matches the end of each write with its beginning. It also checks what the package assumes of the kernel.
type pairing struct {
	running []header
	err     error
}

func (p *pairing) take(h *header, data []byte) Event {
	opaque := Event{Kind: Opaque, Inode: h.inode}
	i := slices.IndexFunc(p.running, func(begun header) bool { return begun.inode == h.inode })
	switch begins := h.ends == 0; {
	case begins && i < 0 && len(p.running) < maxRunningCalls:
		p.running = append(p.running, *h)
		return Event{Kind: Begun, Inode: h.inode, Offset: h.offset, Length: h.length}
	case begins, i >= 0 && p.running[i].thread != h.thread:
		p.err = ErrUnpaired
		return opaque
	case i < 0: // After a write that was cut short, the loop may try the rest.
		return opaque
	}
	begun := p.running[i]
	p.running = slices.Delete(p.running, i, i+1)
	if whole := h.offset == begun.offset && int64(len(data)) == begun.length; !whole || len(data) == 0 {
		return opaque
	}
	return Event{
		Kind: Wrote, Inode: h.inode, Offset: h.offset, Length: h.length, Data: data, Size: h.size, Unmapped: h.unmapped,
		Mtime: h.mtimeSeconds*int64(time.Second) + int64(h.mtimeNanos),
		Ctime: h.ctimeSeconds*int64(time.Second) + int64(h.ctimeNanos),
	}
}
