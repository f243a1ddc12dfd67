package drain

import (
	"maps"
	"slices"
)

// Write is what drains know of one.
type Write struct {
	Path string
	// Outer marks one that is sure to end soon, unless it waits for another service's write to this one. It is
	// neither such a write itself, nor a long poll.
	Outer bool

	streams bool
}

// Lateness is the kind of a write that has streamed its response for longer than the request timeout.
type Lateness int

const (
	// Overdue is within the time that any write may take, and Endless past it.
	Overdue Lateness = iota
	Endless
	// Subscription is answered with events, and is taken not to be meant to end.
	Subscription
)

// Late counts the writes of each [Lateness].
type Late [Subscription + 1]int

// MayEnd reports whether all of them are meant to.
func (l Late) MayEnd() bool { return l[Endless]+l[Subscription] == 0 }

// Writes follows those that a drain may have to wait for. The zero value has none.
type Writes struct {
	// running has those that the app has been given, until it has answered them or begun to.
	running set
	// long has those that are streaming their responses or look like long polls, until no hold need wait for them.
	long set
	// late has those that have outlasted that, by their [Lateness].
	late [len(Late{})]set
	// awaitedPaths has the paths of the long writes that are being waited for, or is nil.
	awaitedPaths map[string]bool
}

type set map[*Write]bool

func (s *set) add(w *Write) {
	if *s == nil {
		*s = set{}
	}
	(*s)[w] = true
}

// Sent notes that the app is given a write.
func (ws *Writes) Sent(w *Write) { ws.running.add(w) }

// Answered notes that it has answered a write, has begun to, or never will.
func (ws *Writes) Answered(w *Write) { delete(ws.running, w) }

// Parked makes a write long, from when it is taken for a long poll, which it may not be.
func (ws *Writes) Parked(w *Write) { ws.long.add(w) }

// Released notes that a write's response, or the head of it, is leaving. It reports whether a wait may have ended.
func (ws *Writes) Released(w *Write) bool {
	ends := ws.long[w] && !w.streams
	if ends {
		delete(ws.long, w)
	}
	return ends
}

// BeginStream makes a write long until [Writes.EndStream].
func (ws *Writes) BeginStream(w *Write) {
	w.streams = true
	ws.long.add(w)
}

// EndStream notes that a write's stream has ended, or is overdue.
func (ws *Writes) EndStream(w *Write) { delete(ws.long, w) }

// SetLate notes how late a write is, until [Writes.EndLate].
func (ws *Writes) SetLate(w *Write, kind Lateness) {
	ws.EndLate(w)
	ws.late[kind].add(w)
}

// EndLate notes that the end of a late write has left.
func (ws *Writes) EndLate(w *Write) {
	for _, late := range ws.late {
		delete(late, w)
	}
}

// Late returns how many are late.
func (ws *Writes) Late() (counts Late) {
	for kind, late := range ws.late {
		counts[kind] = len(late)
	}
	return counts
}

// LatePaths returns the path of each late write, in order.
func (ws *Writes) LatePaths() (paths []string) {
	for _, late := range ws.late {
		for w := range late {
			paths = append(paths, w.Path)
		}
	}
	slices.Sort(paths)
	return paths
}

// Long returns how many are long.
func (ws *Writes) Long() int { return len(ws.long) }

// Running returns how many the app has yet to begin to answer.
func (ws *Writes) Running() int { return len(ws.running) }

// RunsOuter reports whether one of those is [Write.Outer].
func (ws *Writes) RunsOuter() bool {
	for w := range ws.running {
		if w.Outer {
			return true
		}
	}
	return false
}

// Wait is for the writes that were of some kind when it began. Later ones do not prolong it.
type Wait struct {
	left  []*Write
	among set
}

// IsOver reports whether none of them is of that kind any longer.
func (w *Wait) IsOver() bool {
	for len(w.left) > 0 && !w.among[w.left[0]] {
		w.left = w.left[1:]
	}
	return len(w.left) == 0
}

func (s set) wait() *Wait { return &Wait{left: slices.Collect(maps.Keys(s)), among: s} }

// AwaitRunning begins a wait for the running writes.
func (ws *Writes) AwaitRunning() *Wait { return ws.running.wait() }

// AwaitLong begins a wait for the long writes, which lasts until [Writes.StopAwaiting]. Such waits must not overlap.
func (ws *Writes) AwaitLong() *Wait {
	ws.awaitedPaths = map[string]bool{}
	for w := range ws.long {
		ws.awaitedPaths[w.Path] = true
	}
	return ws.long.wait()
}

// StopAwaiting ends that wait.
func (ws *Writes) StopAwaiting() { ws.awaitedPaths = nil }

// WouldProlong reports whether long writes are being awaited, and a new write is likely to be another: it asks for
// events, or is a GET at the path of one. The hold that follows would have to wait for that with the gate shut.
func (ws *Writes) WouldProlong(path string, subscribes, isGet bool) bool {
	return ws.awaitedPaths != nil && (subscribes || isGet && ws.awaitedPaths[path])
}
