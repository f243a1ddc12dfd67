package balance

import "time"

const (
	// MaxCourtesy is the most that a read's trip is lengthened in order to leave the primary's CPU to its queued writes.
	MaxCourtesy = 50 * time.Millisecond
	// farBehind is the writes' wait from which the primary takes no read that a copy has refused as overloaded.
	farBehind = 150 * time.Millisecond
	// refusedWait is what the writes' wait is taken to be once one has been refused.
	refusedWait = 500 * time.Millisecond
	// writeWindow is long enough that one stall, such as a database's checkpoint, sends no read away.
	writeWindow = 500 * time.Millisecond
	// maxWriteWeight keeps one slow write from counting for much at a quiet service.
	maxWriteWeight = 1.0 / 16
)

// writeQueue is a moving average of how long writes have waited at the primary. Reads that are answered promptly
// on its node can take the CPU that the writes need, so the reads' own wait does not show that it is short of room.
type writeQueue struct{ average, sampledAt time.Duration }

// WriteAnswered notes how long a write waited in the primary's queue.
func (b *Balancer) WriteAnswered(now, wait time.Duration) {
	weight := min(float64(now-b.writes.sampledAt)/float64(writeWindow), maxWriteWeight)
	average := b.writes.current(now)
	b.writes = writeQueue{average + time.Duration(weight*float64(wait-average)), now}
}

// WriteRefused notes that the primary had no room for a write.
func (b *Balancer) WriteRefused(now time.Duration) { b.writes = writeQueue{refusedWait, now} }

// PrimaryChanged forgets the old primary's queue.
func (b *Balancer) PrimaryChanged() { b.writes = writeQueue{} }

func (q writeQueue) current(now time.Duration) time.Duration {
	if now-q.sampledAt > 2*writeWindow {
		return 0
	}
	return q.average
}

// toleratedAtCopy returns how long reads may queue at a copy before that sends any to the primary. It grows with the
// writes' wait, so the primary sheds a growing share of reads. By farBehind it exceeds an overloaded copy's queue.
func toleratedAtCopy(writes time.Duration) time.Duration { return 3 * max(writes-MaxCourtesy, 0) }
