package container

// Libcontainer starts a command in three stages, each a child of the node, and learns the IDs of the later two only if
// the first succeeds. So it never waits for them if the container dies meanwhile. The last is in the container's pid
// namespace, whose first process cannot finish dying until somebody has.

import (
	"errors"
	"fmt"
	"os"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// middleStage is the name of the second, which stays outside that namespace.
const middleStage = "runc:[1:CHILD]"

// reapStrays ends what a command's failed start has left. The caller must keep other starts out.
func (c *Container) reapStrays() {
	own, err := os.Readlink(c.namespace("pid"))
	if isFirstProcess := c.process.Signal(unix.Signal(0)) == nil; err != nil || !isFirstProcess {
		own = ""
	}
	all, _ := procfs.AllProcs() // Without them, Kill reports a container that does not die.
	for _, process := range all {
		stat, err := process.Stat()
		if err != nil || stat.PPID != os.Getpid() {
			continue
		}
		_, isAwaited := c.reapers.Load(process.PID)
		namespace, err := os.Readlink(fmt.Sprintf("/proc/%d/ns/pid", process.PID))
		switch {
		case isAwaited || process.PID == int(c.pid.Load()):
		case err == nil && namespace == own:
			_ = unix.Kill(process.PID, unix.SIGKILL) // it is most likely dead already
			c.reapers.Store(process.PID, true)
			go func() { // If it is frozen, it dies only with the container.
				defer c.reapers.Delete(process.PID)
				for err := error(unix.EINTR); errors.Is(err, unix.EINTR); {
					_, err = unix.Wait4(process.PID, nil, unix.WALL, nil)
				}
			}()
		case stat.Comm == middleStage && isOwnNamespace(namespace):
			_, _ = unix.Wait4(process.PID, nil, unix.WNOHANG, nil) // If it is another start's, that does not mind.
		}
	}
}

func isOwnNamespace(pidNamespace string) bool {
	own, err := os.Readlink("/proc/self/ns/pid")
	return err == nil && own == pidNamespace
}
