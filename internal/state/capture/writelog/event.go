package writelog

import (
	"bytes"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

// Kind says what has happened to a file.
type Kind int

const (
	// Nothing is a record with no news, such as the end of a call that the app's filter refused.
	Nothing Kind = iota
	// Begun is the beginning of a call. Wrote or Opaque is its end.
	Begun
	// Wrote is the end of a call that has written Data at Offset, and done nothing else. The file is not mapped.
	Wrote
	// Opaque is the end of a call that may have changed the file in any way, or have mapped it.
	Opaque
)

// An Event is the beginning or the end of a call on a file.
type Event struct {
	Kind  Kind
	Inode uint64

	// Offset and Length say where a call has written, or where one that has begun will have, if it ends as [Wrote].
	// One that begins with no Length will be [Opaque].
	Offset, Length int64

	// The rest is for [Wrote]. Size and the times, in nanoseconds since 1970, are the file's as the call ended.
	Data               []byte
	Size, Mtime, Ctime int64
}

// maxRunningCalls bounds the calls that have begun and not ended. One whose descriptor was closed meanwhile never ends.
const maxRunningCalls = 1024

// pairing matches the end of each call with its beginning.
type pairing struct {
	running []runningCall // The spare capacity keeps buffers for reuse.
	err     error
}

type runningCall struct {
	header
	data []byte
	// overlapped says that another call on the file ran beside it, so the order of their effects is unknown.
	overlapped bool
}

func (p *pairing) take(h *header, data []byte) Event {
	i := slices.IndexFunc(p.running, func(c runningCall) bool { return c.thread == h.thread })
	begins, paired := h.ends == 0, i >= 0 && p.running[i].inode == h.inode
	switch {
	case begins && i < 0 && len(p.running) < maxRunningCalls:
		return p.begin(h, data)
	case !begins && paired:
		return p.end(i, h, data)
	case !begins && i < 0 && h.count <= 0: // A filter refuses a call before the first program would run.
		return Event{}
	}
	p.err = ErrUnpaired
	return Event{Kind: Opaque, Inode: h.inode}
}

func (p *pairing) begin(h *header, data []byte) Event {
	overlapped := false
	for i := range p.running {
		if other := &p.running[i]; other.inode == h.inode {
			other.overlapped, overlapped = true, true
		}
	}
	p.running = slices.Grow(p.running, 1)[:len(p.running)+1]
	c := &p.running[len(p.running)-1]
	*c = runningCall{header: *h, data: append(c.data[:0], data...), overlapped: overlapped}
	return Event{Kind: Begun, Inode: h.inode, Offset: h.position, Length: int64(len(data))}
}

func (p *pairing) end(i int, h *header, data []byte) Event {
	last := len(p.running) - 1
	p.running[i], p.running[last] = p.running[last], p.running[i]
	c := &p.running[last]
	p.running = p.running[:last]

	moved := h.count
	if h.call == unix.SYS_PWRITE64 && h.openFlags&unix.O_APPEND == 0 {
		moved = 0
	}
	sameBytes := len(data) > 0 && bytes.Equal(c.data, data) // so a write that was cut short is opaque too
	samePlace := h.openFlags == c.openFlags && h.position == c.position+moved
	cached := h.openFlags&(unix.O_DIRECT|unix.O_DSYNC) == 0 // Other calls have sent their bytes to the mount by now.
	if plain := sameBytes && samePlace && cached; c.overlapped || !plain {
		return Event{Kind: Opaque, Inode: h.inode}
	}
	return Event{
		Kind: Wrote, Inode: h.inode, Offset: c.position, Length: h.count, Data: data, Size: h.size,
		Mtime: h.mtimeSeconds*int64(time.Second) + int64(h.mtimeNanos),
		Ctime: h.ctimeSeconds*int64(time.Second) + int64(h.ctimeNanos),
	}
}
