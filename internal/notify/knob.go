package notify

import (
	"os"
	"strconv"
	"sync/atomic"
	"time"
)

// Knob chooses which trial is on. It follows the number in the file that DRIFTWELL_KNOB names.
var Knob atomic.Int64

func init() {
	go func() {
		for path := os.Getenv("DRIFTWELL_KNOB"); path != ""; time.Sleep(100 * time.Millisecond) {
			text, _ := os.ReadFile(path)
			if n, err := strconv.ParseInt(string(text), 10, 64); err == nil {
				Knob.Store(n)
			}
		}
	}()
}
