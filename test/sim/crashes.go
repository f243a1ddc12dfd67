package sim

// The faults here end processes on machines that run on, so that members have memos to resume by. They also run
// copies of disks on other machines, and play an operator who vouches for disks and tells the truth.

import (
	"time"

	"github.com/driftwell/driftwell/internal/consensus/group"
	"github.com/driftwell/driftwell/internal/consensus/wal"
	"github.com/driftwell/driftwell/internal/disk/crashdisk"
	"github.com/driftwell/driftwell/internal/id"
)

// idleMachine stands by with its disk and its memory, while a copy of that disk runs elsewhere.
type idleMachine struct {
	disk   medium
	memory *crashdisk.Disk
}

func (n *node) memoFile() *wal.MemoFile {
	if n.memory == nil {
		n.memory = crashdisk.New(1)
	}
	return &wal.MemoFile{FS: n.memory, Path: "memos"}
}

// moveAway puts a copy of a stopped node's disk into another machine, on which the node starts from now on.
func (n *node) moveAway() {
	n.w.note("copied disk", "%s", n.name)
	n.original, n.memory = &idleMachine{n.disk.clone(), n.memory}, nil
}

// comeHome has a stopped node start on its original machine again, whose disk is an old one by now.
func (n *node) comeHome() {
	n.w.note("original returns", "%s", n.name)
	n.disk, n.memory, n.original, n.harmed = n.original.disk, n.original.memory, nil, true
}

// die ends a process. Its disk may then be tampered with, as after any crash.
func (w *world) die(n *node) {
	if !n.up {
		return
	}
	w.note("die", "%s", n.name)
	n.kill()
	if w.oneIn(4) {
		n.moveAway()
		w.after(w.outage(), n.boot)
	} else {
		w.whileDown(n)
	}
}

func (w *world) dieTogether(*node) {
	for _, n := range w.nodes {
		w.after(w.upTo(50*time.Millisecond), func() {
			if w.storm && !w.oneIn(4) {
				w.die(n)
			}
		})
	}
}

// dieAgain ends the processes that are coming back.
func (w *world) dieAgain(*node) {
	for _, n := range w.nodes {
		if settled := !n.harmed && n.group != nil && n.group.Summary().Admitted; settled {
			continue
		}
		w.after(w.outage(), func() {
			if w.storm && !w.spareDisks && n.up {
				w.note("die again", "%s", n.name)
				n.kill()
				w.after(w.upTo(300*time.Millisecond), n.boot)
			}
		})
	}
}

// stopProcess is a clean stop on a machine that mostly runs on.
func (w *world) stopProcess(n *node) {
	if n.group == nil || n.paused || n.whenLeft != nil {
		return
	}
	w.checker.leaving(n)
	n.whenLeft = func() {
		switch w.rng.IntN(6) {
		case 0: // The power fails, or no shutdown unit is installed.
			w.crash(n)
		case 1:
			w.note("reboot called off", "%s", n.name)
			n.prepareReboot()
			w.die(n)
		default:
			w.die(n)
		}
	}
	n.step(func(g *group.Group) { g.Leave(n.now()) })
}

func (w *world) stopAllProcesses(*node) {
	within := pick(w, 20*time.Millisecond, 2*time.Second)
	for _, n := range w.nodes {
		w.after(w.upTo(within), func() {
			if w.storm && !w.spareDisks {
				w.stopProcess(n)
			}
		})
	}
}

// blackOut ends all processes, cleanly or not. One node stays away, and an operator vouches for the others.
func (w *world) blackOut(away *node) {
	pick(w, w.crashAll, w.stopAllCleanly, w.dieTogether)(nil)
	away.offUntil = w.now + 5*time.Second
	for range 3 {
		w.after(w.upTo(5*time.Second), func() { w.vouch(nil) })
	}
}

// vouch names the nodes that are down, and keeps them so for as long as its word lasts.
func (w *world) vouch(*node) {
	if !w.storm || w.spareDisks {
		return
	}
	var off []*node
	for _, n := range w.nodes {
		if !n.up {
			off = append(off, n)
		}
	}
	for _, n := range w.nodes {
		if restored := n.harmed || n.disk.former; !restored && !n.paused {
			_ = n.vouch(off...) // it may well be refused
		}
	}
}

// vouch returns the answer of the node's member.
func (n *node) vouch(off ...*node) (answer error) {
	var names []id.Node
	for _, other := range off {
		names = append(names, other.name)
		other.offUntil = max(other.offUntil, n.w.now+group.WordLifetime*11/10) // clocks drift
	}
	n.step(func(g *group.Group) { answer = g.Vouch(n.now(), names) })
	return answer
}
