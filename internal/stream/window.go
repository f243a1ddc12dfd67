package stream

import "github.com/driftwell/driftwell/internal/fair"

const (
	// WindowBytes is the most that one end of a [Link] holds unread, until its window has grown.
	WindowBytes = 256 << 10
	// MaxWindowBytes fills 1 Gbit/s at a round trip of 250 ms.
	MaxWindowBytes = 32 << 20
	windowGrowth   = 4
	// A window grows only if its service could have spareWindows more of that size. So as the memory
	// runs short, later streams get smaller windows, and few are left with the smallest.
	spareWindows = 4
)

// window is how much the receiving end of a [Link] lets the other send.
//
// It grows only while it is what limits the stream: the sender has run out of credit, and the reader has run out of
// bytes. So a stream with a slow client or a slow app keeps a small one.
type window struct {
	bytes int
	// memory is charged for all beyond [WindowBytes]. It is nil if the window may not grow.
	memory *fair.Pool
	holder fair.Holder
	// usedBytes have come since it last grew.
	usedBytes   int
	senderWaits bool
}

// noteBlocked ignores a report that left before the sender had heard of the last growth.
func (w *window) noteBlocked() { w.senderWaits = w.usedBytes > w.bytes/2 }

// grow is called when the reader has nothing to read, and returns the further credit to give.
func (w *window) grow() (credit int) {
	if !w.senderWaits || w.memory == nil {
		return 0
	}
	w.senderWaits = false
	next := min(windowGrowth*w.bytes, MaxWindowBytes)
	if credit = next - w.bytes; !w.memory.TakeLeaving(w.holder, int64(credit), spareWindows*int64(next)) {
		return 0
	}
	w.bytes, w.usedBytes = next, 0
	return credit
}

// release gives the memory back. A second call does nothing.
func (w *window) release() {
	if w.memory != nil {
		w.memory.Give(w.holder, int64(w.bytes-WindowBytes))
		w.memory = nil
	}
}
