package capture

import (
	"errors"
	"fmt"
	"runtime"
	"testing"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/driftwell/driftwell/internal/container/cgroup"
	"github.com/driftwell/driftwell/internal/state/capture/flusher"
	"github.com/driftwell/driftwell/internal/state/volume"
	"github.com/driftwell/driftwell/internal/testkit"
)

func TestACallToAFlusherThatIsHeldFails(t *testing.T) {
	t.Parallel()
	for name, hold := range map[string]func(t *testing.T, thread int){
		"one thread, by a debugger": func(t *testing.T, thread int) {
			runtime.LockOSThread() // The tracer's thread ends with the test, which lets go.
			check(t, errors.Join(unix.PtraceSeize(thread), unix.PtraceInterrupt(thread)))
			testkit.Must(unix.Wait4(thread, nil, unix.WALL, nil))
		},
		"all, by a control group": func(t *testing.T, thread int) {
			group := testkit.Must(cgroup.Beneath(fmt.Sprint("held-", thread)))
			t.Cleanup(func() { check(t, group.Destroy(patience)) })
			check(t, group.Add(testkit.Must(testkit.Must(procfs.NewProc(thread)).NewStatus()).TGID))
			check(t, group.Freeze(patience))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := mountView(t, testkit.Must(newVolume(t, volume.Options{}).Head()), Options{})
			link := testkit.Must(flusher.AttachAlone(m.Dir(), flusher.IgnoreLocks)) // Other tests need the shared one.
			defer link.Close()
			hold(t, int(link.Thread()))
			answered, caller := make(chan error, 1), make(chan int)
			go func() {
				runtime.LockOSThread()
				defer runtime.UnlockOSThread()
				caller <- unix.Gettid()
				answered <- link.Pin(nil)
			}()
			thread := <-caller
			eventually(t, "the call ends", func() bool {
				_ = unix.Tgkill(unix.Getpid(), thread, unix.SIGCHLD) // as the first thread gets whenever a child ends
				return len(answered) > 0
			})
			if err := <-answered; !errors.Is(err, flusher.ErrHeld) {
				t.Errorf("it ended with %v", err)
			}
		})
	}
}
