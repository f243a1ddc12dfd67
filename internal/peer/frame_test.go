package peer

import "testing"

func TestSmallWritesShareOneLookForRoomAndNoMoreThanItFound(t *testing.T) {
	looks, written := 0, 0
	w := frameWriter{hasRoom: func() bool { looks++; return looks == 1 }}
	for w.takeRoom(500) {
		written += 500
	}
	if looks != 2 || written < 5000 || written > frameBufferBytes {
		t.Errorf("%d bytes were written after %d looks", written, looks)
	}
}
