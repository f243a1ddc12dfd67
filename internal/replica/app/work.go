package app

// A job may go on long after its request, and change no file until its end. What tells it from an idle server's
// timers is that it keeps up a rate of use, or that it is a program of its own. See journal/stopping.md.

import (
	"fmt"
	"os"
	"path"
	"slices"
	"time"

	"github.com/driftwell/driftwell/internal/container"
)

const (
	// workingCPUs is several times what idle servers use for their timers.
	workingCPUs = 0.02
	// workingBytesPerSecond is far above keep-alives and the occasional check for updates.
	workingBytesPerSecond = 1 << 10
	// maxQuietJob bounds the wait for a program that shows no sign of work. It may be a helper that never exits.
	maxQuietJob = time.Hour
	// betweenJobs is how long an app has to start its next program.
	betweenJobs = 3 * time.Second
	// pauseProgram is the one with which a script waits.
	pauseProgram = "sleep"
)

// programs is a *[container.Container].
type programs interface {
	Programs() []container.Program
	HasUnfinishedJob() bool
}

// work decides whether an app is working. It has no I/O or clock.
type work struct {
	// cpus is the rate of use that counts as work.
	cpus float64
	// servers are the processes that were there when the app became healthy.
	servers []int
	// loops are those of them that are shells, or were running pauseProgram.
	loops []int

	sampledAt time.Time
	used      container.Usage
	// workingUntil is when the use so far would have been spent at the rates that count as work.
	workingUntil time.Time

	// whenDue has the programs that were running at dueAt, when sleep fell due. That is zero until then.
	whenDue  []container.Program
	dueAt    time.Time
	sawJobAt time.Time
}

// beginWork takes note of an app that has just become healthy.
func (a *App) beginWork() {
	a.work = work{cpus: workingCPUs, sampledAt: time.Now(), used: a.Usage()}
	a.work.servers, _ = a.Pids() // Without them, sleep comes later.
	a.work.loops = loopsAmong(a.work.servers, a.Programs())
	if limit := a.spec.Resources.CPUs; limit > 0 {
		a.work.cpus = min(workingCPUs, limit/2)
	}
}

func loopsAmong(servers []int, running []container.Program) (loops []int) {
	for _, pid := range servers {
		program, _ := os.Readlink(fmt.Sprintf("/proc/%d/exe", pid)) // It may have ended.
		if slices.Contains([]string{"sh", "ash", "dash", "bash", "busybox"}, path.Base(program)) {
			loops = append(loops, pid)
		}
	}
	for _, p := range running {
		if p.Name == pauseProgram {
			loops = append(loops, p.Parent)
		}
	}
	return loops
}

// Working reports whether sleep would cut a job short. One goroutine must call it about once a second while the app
// is healthy. due says that the service has had no other use for as long as its spec's sleep.
func (a *App) Working(due bool) bool {
	now := time.Now()
	a.work.sample(now, a.Usage(), a.spec.Sleep)
	return a.work.goesOn(now, due, a.Container)
}

// sample gives credit for what has been used, so that a job may pause between bursts, though for no more than sleep.
// Timers earn less credit than the time that passes, so theirs always runs out.
func (w *work) sample(now time.Time, used container.Usage, sleep time.Duration) {
	seconds := max((used.CPU-w.used.CPU).Seconds()/w.cpus,
		float64(used.OutboundBytes-w.used.OutboundBytes)/workingBytesPerSecond)
	left := max(w.workingUntil.Sub(now), w.sampledAt.Sub(now)).Seconds()
	w.workingUntil = now.Add(time.Duration(min(left+seconds, sleep.Seconds()) * float64(time.Second)))
	w.sampledAt, w.used = now, used
}

// goesOn waits for programs, and for those that follow them. But a loop in a script always has a next pause, so of
// those it waits only for the one in which sleep falls due.
func (w *work) goesOn(now time.Time, due bool, app programs) bool {
	if busy := now.Before(w.workingUntil); busy || !due {
		w.dueAt = time.Time{}
		return busy
	}
	running := app.Programs()
	if w.dueAt.IsZero() {
		w.dueAt, w.whenDue = now, running
	}
	isJob := func(p container.Program) bool {
		isNextPause := p.Name == pauseProgram && slices.Contains(w.loops, p.Parent) && !slices.Contains(w.whenDue, p)
		return !isNextPause && !slices.Contains(w.servers, p.Pid)
	}
	if slices.ContainsFunc(running, isJob) || app.HasUnfinishedJob() {
		w.sawJobAt = now
	}
	return now.Sub(w.sawJobAt) < betweenJobs && now.Sub(w.dueAt) < maxQuietJob
}
