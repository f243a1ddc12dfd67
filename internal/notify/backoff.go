package notify

import "time"

// Backoff spaces out attempts at something that keeps failing. The zero value has had no failure.
type Backoff time.Duration

// Next counts a failure, and returns how long to wait: least at first, and then twice as long each time, up to most.
func (b *Backoff) Next(least, most time.Duration) time.Duration {
	*b = Backoff(min(max(2*time.Duration(*b), least), most))
	return time.Duration(*b)
}

// Reset forgets the failures so far.
func (b *Backoff) Reset() { *b = 0 }
