package container

import (
	"io"
	"time"
)

// An app's output is read in gulps, with a pause after each, so that the node does
// not wake for every line. An app that prints faster than this waits for its pipe,
// and so spends its own time and not the node's.
const (
	outputPause          = 2 * time.Millisecond
	outputBytesPerSecond = 8 << 20
	pipeBytes            = 64 << 10
)

// copyOutput reads to the end whatever becomes of sink, since a failed log must not stop the app.
func copyOutput(sink io.Writer, output io.Reader) {
	for buffer := make([]byte, 4<<10); ; {
		n, err := output.Read(buffer)
		if err != nil {
			return
		}
		if sink != nil {
			_, _ = sink.Write(buffer[:n])
		}
		if n == len(buffer) && n < pipeBytes { // most apps never need more
			buffer = make([]byte, pipeBytes)
		}
		time.Sleep(max(outputPause, time.Duration(n)*time.Second/outputBytesPerSecond))
	}
}
