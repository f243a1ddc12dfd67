package diskspace

import (
	"sync"
	"time"
)

// sampleLife is too short for any disk to write more than a small part of the distance between two steps.
const sampleLife = 5 * time.Millisecond

// Sampled returns a function that repeats the last answer of freeBytes while that is recent.
// A primary asks several times for each write, and asking the disk takes a system call.
func Sampled(freeBytes func() int64) func() int64 {
	var (
		mu      sync.Mutex
		bytes   int64
		askedAt time.Time
	)
	return func() int64 {
		mu.Lock()
		recent, last := time.Since(askedAt) < sampleLife, bytes
		mu.Unlock()
		if recent {
			return last
		}
		began, free := time.Now(), freeBytes() // a disk that hangs must not hold the lock
		mu.Lock()
		defer mu.Unlock()
		bytes, askedAt = free, began
		return free
	}
}
