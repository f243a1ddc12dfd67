package testkit

import (
	"container/heap"
	"time"
)

// Agenda runs the events of a model in virtual time. The zero value has none, and begins at zero.
type Agenda struct {
	Now    time.Duration
	events events
	serial uint64
}

// At adds an event. Those for one time run in the order in which they were added.
func (a *Agenda) At(when time.Duration, do func()) {
	a.serial++
	heap.Push(&a.events, event{max(when, a.Now), a.serial, do})
}

// RunUntil runs all the events up to a time.
func (a *Agenda) RunUntil(end time.Duration) {
	for len(a.events) > 0 && a.events[0].at <= end {
		next := heap.Pop(&a.events).(event)
		a.Now = next.at
		next.do()
	}
	a.Now = end
}

type event struct {
	at     time.Duration
	serial uint64
	do     func()
}

type events []event

func (e events) Len() int      { return len(e) }
func (e events) Swap(i, j int) { e[i], e[j] = e[j], e[i] }
func (e *events) Push(x any)   { *e = append(*e, x.(event)) }

func (e events) Less(i, j int) bool {
	return e[i].at < e[j].at || e[i].at == e[j].at && e[i].serial < e[j].serial
}

func (e *events) Pop() any {
	last := (*e)[len(*e)-1]
	*e = (*e)[:len(*e)-1]
	return last
}
