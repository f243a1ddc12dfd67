package container

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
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

// output is a pipe from a container's processes.
type output struct {
	ours, theirs *os.File
	sink         io.Writer
}

// outputs has stdout first and stderr last, which may be the same.
type outputs []output

func (c *Config) notices() io.Writer { return cmp.Or(c.Notices, c.Output, io.Discard) }

func (c *Config) openOutputs() (opened outputs, err error) {
	sinks := []io.Writer{cmp.Or(c.Output, io.Discard)}
	if c.Stderr != nil {
		sinks = append(sinks, c.Stderr)
	}
	for _, sink := range sinks {
		o := output{sink: sink}
		o.ours, o.theirs, err = os.Pipe()
		if err == nil {
			opened = append(opened, o)
			err = o.theirs.Chmod(0o622) // A server that has given up root opens /dev/stdout by name for its log.
		}
		if err != nil {
			opened.close()
			return nil, err
		}
	}
	return opened, nil
}

func (all outputs) closeTheirs() {
	for _, o := range all {
		_ = o.theirs.Close() // A pipe's end fails to close only if it is closed already.
	}
}

func (all outputs) close() {
	all.closeTheirs()
	for _, o := range all {
		_ = o.ours.Close()
	}
}

// copyOutputs starts a goroutine for each. The first also watches the container's limits.
func (c *Container) copyOutputs(copying *sync.WaitGroup) {
	_ = c.outputs[0].ours.SetReadDeadline(time.Now().Add(limitsCheck)) // a pipe takes deadlines
	for _, o := range c.outputs {
		copying.Go(func() {
			c.copyOutput(o.sink, o.ours)
			_ = o.ours.Close()
		})
	}
}

// copyOutput reads to the end whatever becomes of sink, since a failed log must not stop the app.
func (c *Container) copyOutput(sink io.Writer, output *os.File) {
	var told limitsReached
	for buffer := make([]byte, 4<<10); ; {
		n, err := output.Read(buffer)
		if errors.Is(err, os.ErrDeadlineExceeded) {
			if !cmp.Or(c.app, c).dozes.Load() {
				told = c.tellOfLimits(c.config.notices(), told)
			}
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
	if ok && exit.Overdraft != "" && c.app == nil {
		_, _ = fmt.Fprintf(c.config.notices(), "driftwell: %v\n", exit)
	}
}
