// Package logqueue keeps a log's destination from holding up those who log.
//
// A node's log often ends on its own disk, directly or through a pipe. If that hangs, the
// goroutines that must tell the cluster so cannot wait for it. Lines are queued instead, and
// dropped whole when the queue is full. A [Writer] owns one goroutine, until [Writer.Close].
package logqueue

import (
	"bytes"
	"io"
	"sync/atomic"
	"time"
)

const (
	maxQueuedLines = 8192
	// closeTimeout is how long a program that is ending waits for its last lines to be written.
	closeTimeout = 5 * time.Second
)

// Writer takes one line in each call. It is safe for concurrent use.
type Writer struct {
	lines      chan []byte
	dropped    atomic.Int64
	stop, done chan struct{}
}

// New returns a Writer to out. Once out takes lines again, onDrop is told how many were lost, and may log that.
func New(out io.Writer, onDrop func(lines int64)) *Writer {
	w := &Writer{lines: make(chan []byte, maxQueuedLines), stop: make(chan struct{}), done: make(chan struct{})}
	go w.run(out, onDrop)
	return w
}

// Write never blocks and never fails.
func (w *Writer) Write(line []byte) (int, error) {
	select {
	case w.lines <- bytes.Clone(line):
	default:
		w.dropped.Add(1)
	}
	return len(line), nil
}

func (w *Writer) run(out io.Writer, onDrop func(lines int64)) {
	defer close(w.done)
	for {
		select {
		case line := <-w.lines:
			_, _ = out.Write(line) // there is nowhere to report an error
			if len(w.lines) == 0 && w.dropped.Load() > 0 {
				onDrop(w.dropped.Swap(0))
			}
		case <-w.stop:
			if len(w.lines) == 0 {
				return
			}
		}
	}
}

// Close writes what is queued, unless that takes too long. Later lines are lost.
func (w *Writer) Close() {
	close(w.stop)
	select {
	case <-w.done:
	case <-time.After(closeTimeout):
	}
}
