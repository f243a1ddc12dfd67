package container

// A container's first process is process 1 of its namespace, so no signal but SIGKILL ends it against its will: the
// kernel drops one that it has not arranged to receive. To wait for such a process would only lengthen each stop.

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/moby/sys/signal"
	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/driftwell/driftwell/internal/notify"
)

const (
	// stopPoll is how often a process that is being stopped is looked at.
	stopPoll = 2 * time.Millisecond
	// A thread that has used busyTicks of the CPU's hundredths of a second is not merely on its way out of sigwait.
	busyTicks  = 3
	lastSignal = 64
	// resetHandler is SA_RESETHAND.
	resetHandler = 0x80000000
)

var (
	signalSent = findTracepoint("signal/signal_generate")

	signalMasks     = regexp.MustCompile(`(?m)^Sig(?:Blk|Cgt):\t(\w+)$`)
	contextSwitches = regexp.MustCompile(`(?s)\nvoluntary_ctxt_switches:.*`)
)

// Stop sends the app its stop signal, and then each sidecar its own, last first. Each has grace to exit, and is
// then killed. One that cannot receive the signal is killed at once. Stop returns nil once all are dead.
// If ctx ends first, those that are left are killed at once. So are any whose turn to start has not come.
// What they have sent to other services is then given a moment to leave.
func (c *Container) Stop(ctx context.Context, grace time.Duration) error {
	c.fate.inStop.RLock()
	defer c.fate.inStop.RUnlock()
	c.fate.obeys.Store(!c.Killed())
	c.fate.stopping.Store(true)
	for _, each := range c.all() {
		if ctx.Err() != nil {
			c.fate.obeys.Store(false)
			break
		}
		each.executing.Lock() // From here on it is not started, nor started again.
		begun := len(c.sidecars) == 0 || each.hadItsTurn.Load()
		each.executing.Unlock()
		if !begun {
			continue
		}
		each.askToExit(ctx, grace)
		if !notify.Closed(each.exited) {
			c.fate.obeys.Store(false)
		}
		if ctx.Err() == nil {
			_ = each.process.Signal(unix.SIGKILL) // a signal fails only for a process that is dead
			each.exitsWithin(ctx, abortAfter)
		}
	}
	err := c.Kill()
	if err == nil && c.relay != nil {
		c.relay.Finish(ctx)
	}
	return err
}

// stopSignal takes a name that is no signal's for none, as Docker does. An image that has one must still run.
func (c Config) stopSignal() unix.Signal {
	named, err := signal.ParseSignal(cmp.Or(c.StopSignal, c.Image.StopSignal))
	if err != nil || named < 1 || named > lastSignal {
		return unix.SIGTERM
	}
	return named
}

// askToExit returns when the first process has exited, or there is no more reason to wait for that.
func (c *Container) askToExit(ctx context.Context, grace time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, grace)
	defer cancel()
	pid, stop := int(c.pid.Load()), c.config.stopSignal()
	// This is asked first, since a handler may remove itself as it begins to save.
	if notify.Closed(c.exited) || !canReceive(ctx, pid, stop) {
		return
	}
	// Unless the program has a handler, Node.js has one that the kernel removes as it runs, and that only raises the
	// signal again in order to die of it. A raise alone proves nothing: Uvicorn survives its own, and goes on to run
	// the app's exit handlers. Where the kernel cannot count these, the process gets its whole grace.
	var handledOnce, raised counter
	handledOnce.follow(pid, tracepoint{signalDelivered, fmt.Sprintf("sig == %d && sa_flags & %#x", stop, resetHandler)})
	raised.follow(pid, tracepoint{signalSent, fmt.Sprintf("sig == %d && group == 0", stop)})
	defer c.runtime.releasing.Go(func() { handledOnce.close(); raised.close() })

	_ = c.process.Signal(stop) // a signal fails only for a process that is dead
	for ctx.Err() == nil && !c.exitsWithin(ctx, stopPoll) {
		handlings, _ := handledOnce.count()
		raises, _ := raised.count()
		if triedToDie := handlings > 0 && raises > 0; triedToDie && !canReceive(ctx, pid, stop) {
			return
		}
	}
}

// canReceive reports whether the kernel would keep a signal for a container's first process. It does if the process
// has a handler, or its first thread has blocked the signal, as it must for signalfd or sigwait. In doubt it says yes.
func canReceive(ctx context.Context, pid int, sig unix.Signal) bool {
	read := func(name string) string {
		text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/%s", pid, name)) // an empty text counts as a doubt
		return string(text)
	}
	ticksAtFirst := firstThreadsTicks(pid)
	for more := true; more; more = notify.Sleep(ctx, stopPoll) {
		before, call, after := read("status"), read("syscall"), read("status")
		// Inside sigwait, the signals that are awaited do not show as blocked.
		inSigwait := strings.HasPrefix(call, fmt.Sprint(unix.SYS_RT_SIGTIMEDWAIT, " "))
		if call == "" || inSigwait || catchesOrBlocks(before, sig) || catchesOrBlocks(after, sig) {
			return true
		}
		sleptThroughout := call != "running\n" && contextSwitches.FindString(before) == contextSwitches.FindString(after)
		if sleptThroughout || firstThreadsTicks(pid) >= ticksAtFirst+busyTicks {
			return false
		}
	}
	return true
}

// catchesOrBlocks reads the text of /proc/PID/status.
func catchesOrBlocks(status string, sig unix.Signal) bool {
	for _, line := range signalMasks.FindAllStringSubmatch(status, -1) {
		if mask, _ := strconv.ParseUint(line[1], 16, 64); mask&(1<<(sig-1)) != 0 {
			return true
		}
	}
	return false
}

// firstThreadsTicks returns zero for a process that is gone.
func firstThreadsTicks(pid int) uint {
	thread, err := procfs.NewProc(pid)
	if err == nil {
		thread, err = thread.Thread(pid)
	}
	if err != nil {
		return 0
	}
	stat, _ := thread.Stat()
	return stat.UTime + stat.STime
}
