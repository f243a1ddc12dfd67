package window

import "time"

// maxLeavers bounds the requests that are remembered.
const maxLeavers = 1 << 14

// leavers remembers the requests whose clients have left a backlog, by a hash of what a retry would repeat.
// Those retries would otherwise pass for new requests, and put as many truly new ones in the backlog.
type leavers map[uint64]time.Duration

// NoteLeaver takes a request whose client has left, whether it was waiting or in flight.
func (w *Window) NoteLeaver(now time.Duration, hash uint64) {
	w.trial.noteLeaver(now)
	if !w.isOn || w.IsOverloaded() {
		return
	}
	if w.leavers == nil || len(w.leavers) == maxLeavers {
		w.leavers = leavers{}
	}
	w.leavers[hash] = now
}

// HasLeavers reports whether [Window.Enter] has any use for a request's Hash.
func (w *Window) HasLeavers() bool { return len(w.leavers) > 0 }

// has forgets the request if it does have it.
func (l leavers) has(now time.Duration, hash uint64) bool {
	at, ok := l[hash]
	delete(l, hash)
	return ok && now-at < MaxWait
}
