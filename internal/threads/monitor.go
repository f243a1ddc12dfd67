package threads

import (
	"os"
	"runtime/metrics"
	"strconv"
	"strings"
	"time"
)

// While any Go code runs, the runtime's monitor thread wakes every 70 µs, to take the processor from a thread that is
// stuck in a system call. In a virtual machine that is up to a third of a node's CPU, and of no use while other
// processors are free. The runtime has no setting for it, but the kernel lets one thread's timers be late.
const (
	// monitorSlack is how late. A goroutine that finds every processor stuck waits twice that for one.
	monitorSlack = 300 * time.Microsecond
	// Even if their number stays the same, the threads are looked over after so many intervals.
	reviewIntervals = 20
)

// monitor slows the monitor thread down. It needs CAP_SYS_NICE, and otherwise does nothing.
type monitor struct {
	thread     string
	usualSlack string
	slowed     bool
	// others and sinceReview are as of the last look at the other threads.
	others      uint64
	sinceReview int
}

func findMonitor() *monitor {
	// It is the first that the runtime starts.
	all := threadIDs()
	if len(all) < 2 {
		return &monitor{}
	}
	return &monitor{thread: all[1], usualSlack: slackOf(all[0])}
}

// threadIDs lists the process's threads, oldest first.
func threadIDs() []string {
	dir, err := os.Open("/proc/self/task")
	if err != nil {
		return nil
	}
	defer func() { _ = dir.Close() }() // nothing was written
	names, _ := dir.Readdirnames(0)    // those that it could read
	return names
}

func slackOf(thread string) string {
	text, _ := os.ReadFile("/proc/" + thread + "/timerslack_ns") // empty if the thread has ended
	return strings.TrimSpace(string(text))
}

func setSlack(thread, nanos string) {
	_ = os.WriteFile("/proc/"+thread+"/timerslack_ns", []byte(nanos), 0) // it only saves CPU
}

// setSlowed must be called at each interval, since a thread that the monitor has started inherits its slack.
func (m *monitor) setSlowed(slowed bool) {
	if m.usualSlack == "" {
		return
	}
	slow := strconv.FormatInt(monitorSlack.Nanoseconds(), 10)
	if slowed && !m.slowed {
		setSlack(m.thread, slow)
	} else if !slowed && m.slowed {
		setSlack(m.thread, m.usualSlack)
	}
	m.slowed = slowed

	count := readMetric("/sched/threads/total:threads")
	m.sinceReview++
	if count == m.others && m.sinceReview < reviewIntervals {
		return
	}
	m.others, m.sinceReview = count, 0
	for _, thread := range threadIDs() {
		if thread != m.thread && slackOf(thread) == slow {
			setSlack(thread, m.usualSlack)
		}
	}
}

func readMetric(name string) uint64 {
	sample := []metrics.Sample{{Name: name}}
	metrics.Read(sample)
	return sample[0].Value.Uint64()
}
