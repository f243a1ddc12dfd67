package bootclock

import "time"

// Instant is one process's reading of its boot clock. Only that process can say how long ago it was.
type Instant struct {
	Node string `json:"node"`
	// Process is drawn when it starts.
	Process uint64        `json:"process"`
	At      time.Duration `json:"at_ns"`
}

// Since returns the time from an earlier reading to this one, if both are of one process.
func (i Instant) Since(earlier Instant) (_ time.Duration, known bool) {
	return i.At - earlier.At, i.Node == earlier.Node && i.Process == earlier.Process && i.At >= earlier.At
}
