package logqueue

import (
	"bufio"
	"fmt"
	"io"
	"testing"
)

func TestLinesAreDroppedWholeAndCountedWhileTheDestinationHangs(t *testing.T) {
	const sent = 2 * maxQueuedLines
	hung, out := io.Pipe()
	var dropped int64
	w := New(out, func(lines int64) { dropped += lines })
	for i := range sent {
		_, _ = fmt.Fprintln(w, i) // never fails
	}
	go func() { w.Close(); _ = out.Close() }()

	written, last := int64(0), -1
	for lines := bufio.NewScanner(hung); lines.Scan(); written++ {
		var i int
		if _, err := fmt.Sscan(lines.Text(), &i); err != nil || i <= last {
			t.Fatalf("%q follows %d", lines.Text(), last)
		}
		last = i
	}
	if written < maxQueuedLines || dropped == 0 || written+dropped != sent {
		t.Errorf("of %d lines, %d were written and %d reported as dropped", sent, written, dropped)
	}
}
