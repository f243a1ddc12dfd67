package peer

import (
	"io"
	"sync"
	"time"

	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/wire"
)

// burstGap tells a burst of messages, which had better share their writes, from a stream of single ones.
const burstGap = 50 * time.Microsecond

// messageWriter puts batches of messages on one connection, a frame for each.
type messageWriter struct {
	conn io.Writer
	// hasRoom reports whether a small write would return at once.
	hasRoom func() bool
	// fail ends the connection, which closes ended.
	fail  func(error)
	ended <-chan struct{}

	// mu is held throughout a write, and guards what follows.
	mu        sync.Mutex
	topics    topicEncoder
	frame     wire.Writer
	framed    []byte
	roomBytes int
	wroteAt   time.Time
}

// tryWrite writes a message, unless that could wait or the message is part of a burst.
func (w *messageWriter) tryWrite(m message) bool {
	if notify.Closed(w.ended) || time.Since(w.wroteAt) < burstGap || !takeRoom(m.cost(), &w.roomBytes, w.hasRoom) {
		return false
	}
	w.write([]message{m})
	return true
}

// writeBacklog writes a batch, however long that takes. An empty one says that the backlog is gone.
func (w *messageWriter) writeBacklog(batch []message) {
	if len(batch) > 0 {
		w.roomBytes = 0
		w.write(batch)
	} else if max(cap(w.frame), cap(w.framed)) > frameBufferBytes { // an idle connection keeps only small buffers
		w.frame, w.framed = nil, nil
	}
}

func (w *messageWriter) write(batch []message) {
	w.frame = w.topics.encode(w.frame[:0], batch)
	w.framed = appendFrame(w.framed[:0], nil, w.frame)
	if _, err := w.conn.Write(w.framed); err != nil {
		w.fail(err)
	}
	w.wroteAt = time.Now()
}
