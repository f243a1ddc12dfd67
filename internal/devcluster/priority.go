package devcluster

// The supervisor is the cluster's network, which a real cluster's load does not slow down. Where nodes outnumber the
// processors and fill them, it would get too little to carry their heartbeats. See journal/storms.md.

import (
	"errors"
	"os"
	"runtime"
	"strconv"
	"sync"

	"golang.org/x/sys/unix"
)

const networkNice = -20

// usualNice is what the process began with, and what its nodes get.
var usualNice = sync.OnceValue(func() int {
	const bias = 20 // The kernel's call returns this, less the value.
	raw, err := unix.Getpriority(unix.PRIO_PROCESS, 0)
	if err != nil {
		return 0
	}
	return bias - raw
})

// putNetworkFirst does nothing for a cluster that has a processor for each node. On cgroup v2 it has no effect, since
// the supervisor's threads compete only within their own group.
func putNetworkFirst(nodes int) error {
	if nodes <= runtime.NumCPU() {
		return nil
	}
	usualNice()
	// In the root control group, a kernel with this file shares the processors between sessions, and not threads.
	_ = os.WriteFile("/proc/self/autogroup", []byte(strconv.Itoa(networkNice)), 0)
	threads, err := os.ReadDir("/proc/self/task")
	for _, thread := range threads { // Later ones inherit it.
		number, _ := strconv.Atoi(thread.Name())
		if failure := unix.Setpriority(unix.PRIO_PROCESS, number, networkNice); !errors.Is(failure, unix.ESRCH) {
			err = errors.Join(err, failure)
		}
	}
	return err
}
