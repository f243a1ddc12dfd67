package rig

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/driftwell/driftwell/internal/devcluster"
	"github.com/driftwell/driftwell/internal/devcluster/relay"
)

// clockTick is the unit of CPU time in /proc.
const clockTick = 10 * time.Millisecond

// Usage is what one node takes, as the kernel counts it. Counters start again
// with their processes, and are zero while those are down.
type Usage struct {
	// CPU is the node's own process, and AppCPU all the processes in its containers.
	CPU, AppCPU time.Duration
	// MemoryBytes is resident and backed by no file, so the kernel cannot take it back.
	MemoryBytes int64
	// FlusherCPU is the node's second process, which flushes its mounts.
	FlusherCPU    time.Duration
	DiskBytes     int64
	FreeDiskBytes int64
	// AppFileBytes is a lower bound on what the containers have written to files:
	// all that they passed to write calls, less all that crossed their network
	// either way. Stores to mapped memory are not in it.
	AppFileBytes int64
}

// Sample is a cluster at one moment.
type Sample struct {
	At    time.Time
	Nodes map[string]Usage
	Links []relay.Traffic
}

// Link returns what has gone from one site to another.
func (s Sample) Link(from, to string) relay.Traffic {
	for _, link := range s.Links {
		if link.From == from && link.To == to {
			return link
		}
	}
	return relay.Traffic{}
}

// Sample measures the cluster from outside.
func (c *Cluster) Sample() Sample {
	c.T.Helper()
	sample, err := c.trySample()
	c.Must(err)
	return sample
}

func (c *Cluster) trySample() (Sample, error) {
	status, err := c.Status(c.T.Context())
	sample := Sample{At: time.Now(), Nodes: map[string]Usage{}, Links: status.Links}
	for _, node := range status.Nodes {
		sample.Nodes[node.Name] = usageOf(node)
	}
	return sample, err
}

// SampleEvery samples in the background. stop returns the samples, oldest first.
func (c *Cluster) SampleEvery(interval time.Duration) (stop func() []Sample) {
	var samples []Sample
	var running sync.WaitGroup
	stopping := make(chan struct{})
	running.Go(func() {
		for tick := time.Tick(interval); ; {
			if sample, err := c.trySample(); err == nil {
				samples = append(samples, sample)
			}
			select {
			case <-tick:
			case <-stopping:
				return
			}
		}
	})
	stop = sync.OnceValue(func() []Sample {
		close(stopping)
		running.Wait()
		return samples
	})
	c.T.Cleanup(func() { stop() })
	return stop
}

// Peak returns the most memory and disk that a node took, and the least disk that it left.
func Peak(samples []Sample, node string) Usage {
	peak := samples[0].Nodes[node]
	for _, sample := range samples {
		u := sample.Nodes[node]
		peak.MemoryBytes, peak.DiskBytes = max(peak.MemoryBytes, u.MemoryBytes), max(peak.DiskBytes, u.DiskBytes)
		peak.FreeDiskBytes = min(peak.FreeDiskBytes, u.FreeDiskBytes)
	}
	return peak
}

func usageOf(node devcluster.Machine) Usage {
	u := Usage{CPU: CPUOf(node.Pid), MemoryBytes: procNumber(node.Pid, "status", "RssAnon:") << 10}
	u.FlusherCPU = CPUOf(flusherOf(node.Pid))
	networkBytes := map[string]int64{}
	for _, pid := range node.ContainerPids {
		u.AppCPU += CPUOf(pid)
		u.AppFileBytes += procNumber(pid, "io", "wchar:")
		namespace, _ := os.Readlink(fmt.Sprintf("/proc/%d/ns/net", pid)) // empty if it has ended
		networkBytes[namespace] = procNumber(pid, "net/dev", "lo:")
	}
	for _, bytes := range networkBytes {
		u.AppFileBytes -= bytes
	}
	var disk unix.Statfs_t
	if unix.Statfs(node.Dir, &disk) == nil {
		u.DiskBytes, u.FreeDiskBytes = int64(disk.Blocks-disk.Bfree)*disk.Bsize, int64(disk.Bavail)*disk.Bsize
	}
	return u
}

// flusherOf returns the pid of a node's flusher, or zero.
func flusherOf(node int) int {
	lists, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/children", node))
	for _, list := range lists {
		children, _ := os.ReadFile(list) // empty if the thread has ended
		for child := range strings.FieldsSeq(string(children)) {
			if command, _ := os.ReadFile("/proc/" + child + "/cmdline"); strings.HasPrefix(string(command), "driftwell-flusher") {
				return int(field(child, 0))
			}
		}
	}
	return 0
}

// CPUOf returns the processor time that a process has used.
func CPUOf(pid int) time.Duration {
	const userTime, systemTime = 11, 12 // counting from the field after the command's name
	text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	_, rest, _ := strings.Cut(string(text), ") ")
	return time.Duration(field(rest, userTime)+field(rest, systemTime)) * clockTick
}

// procNumber returns the number that follows label, or zero if the process has ended.
func procNumber(pid int, file, label string) int64 {
	text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/%s", pid, file))
	_, rest, _ := strings.Cut(string(text), label)
	return field(rest, 0)
}

func field(text string, i int) (n int64) {
	if fields := strings.Fields(text); i < len(fields) {
		n, _ = strconv.ParseInt(fields[i], 10, 64)
	}
	return n
}
