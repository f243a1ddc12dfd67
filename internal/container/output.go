package container

import (
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/opencontainers/cgroups"

	"github.com/opencontainers/cgroups/fscommon"
)

// An app's output is read in batches, with a pause after each, so that the node does
// not wake for every line. An app that prints faster than this waits for its pipe,
// and so spends its own time and not the node's.
const (
	outputPause          = 2 * time.Millisecond
	outputBytesPerSecond = 8 << 20
	limitsCheck          = 2 * time.Second
	pipeBytes            = 64 << 10
)

// copyOutput reads to the end whatever becomes of sink, since a failed log must not stop the app.
func (c *Container) copyOutput(sink io.Writer, output *os.File) {
	var told limitsReached
	_ = output.SetReadDeadline(time.Now().Add(limitsCheck)) // a pipe takes deadlines
	for buffer := make([]byte, 4<<10); ; {
		n, err := output.Read(buffer)
		if errors.Is(err, os.ErrDeadlineExceeded) {
			told = c.tellOfLimits(sink, told)
			_ = output.SetReadDeadline(time.Now().Add(limitsCheck))
			continue
		} else if err != nil {
			return
		}
		_, _ = sink.Write(buffer[:n])
		if n == len(buffer) && n < pipeBytes { // most apps never need more
			buffer = make([]byte, pipeBytes)
		}
		time.Sleep(max(outputPause, time.Duration(n)*time.Second/outputBytesPerSecond))
	}
}

// limitsReached counts what the kernel has done to a container that wanted more.
type limitsReached struct{ killed, refused uint64 }

// limitsReached counts nothing for a limit that is not enforced.
func (c *Container) limitsReached() (r limitsReached) {
	own, events := c.runtime.cgroup.Child(c.ownGroup), "memory.oom_control"
	if cgroups.IsCgroup2UnifiedMode() {
		events = "memory.events"
	}
	r.killed, _ = fscommon.GetValueByKey(own.Dir("memory"), events, "oom_kill")
	r.refused, _ = fscommon.GetValueByKey(own.Dir("pids"), "pids.events", "max")
	return r
}

// OutOfMemoryKills returns how many of the app's processes the kernel has killed for want of memory. It counts each before it dies.
func (c *Container) OutOfMemoryKills() uint64 { return c.limitsReached().killed }

// tellOfLimits is for an app that lives on, and may have no idea what struck it.
func (c *Container) tellOfLimits(sink io.Writer, told limitsReached) limitsReached {
	now := c.limitsReached()
	if now.killed > told.killed {
		_, _ = fmt.Fprintf(sink, "driftwell: the app ran out of memory, and %d of its processes were killed\n", now.killed-told.killed)
	}
	if now.refused > told.refused {
		_, _ = fmt.Fprintf(sink, "driftwell: the app reached its limit on processes, and was refused %d more\n", now.refused-told.refused)
	}
	return now
}

// tellOfOverdraft is for the log, since only a primary's end is an event.
func (c *Container) tellOfOverdraft() {
	c.fate.mu.Lock()
	exit, ok := errors.AsType[*ExitError](c.fate.cause)
	c.fate.mu.Unlock()
	if ok && exit.Overdraft != "" && c.app == nil && c.config.Output != nil {
		_, _ = fmt.Fprintf(c.config.Output, "driftwell: %v\n", exit)
	}
}
