package placement

import "time"

// Rests returns how long a crowded node must still wait before it has the service move, and before it has it copied.
// A handover needs no copy, so it may follow a repair at once. It is then the quickest relief for a lost site's heir.
func (m *Memory) Rests(now time.Time, rest time.Duration) (move, copying time.Duration) {
	m.forgetFuture(now)
	left := func(since time.Time) time.Duration { return rest - min(now.Sub(since), rest) }
	move = max(left(m.LastShed), left(m.LastMove))
	if now.Before(m.Orders.HeldUntil) {
		move = max(move, m.Orders.HeldUntil.Sub(now))
	}
	return move, max(move, left(m.LastCopy), left(m.CopyBegan))
}

// MayShed reports whether the app may be restarted for its node's sake. What closes streams, or takes long,
// is worth it only if that node is overloaded. A service with no gap for the move refuses, so that another is shed.
func (r Restart) MayShed(overloaded bool) bool {
	isCheap := r.Streams == 0 && r.Start+r.Stop < slowRestart
	hasGap := !r.StreamsWrite && !r.ReadsLong && !r.WritesLong
	return !r.RunsJob && hasGap && (overloaded || isCheap)
}
