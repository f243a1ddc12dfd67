package vitals

import (
	"context"
	"os"
	"runtime"
	"testing"

	"golang.org/x/sys/unix"
)

// Go's runtime and a node's children send signals all the time.
func TestProbesGoOnAmidSignals(t *testing.T) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	thread, probes := unix.Gettid(), 0
	go func() {
		for ctx.Err() == nil {
			_ = unix.Tgkill(os.Getpid(), thread, unix.SIGURG)
			runtime.GC()
		}
	}()
	err := probeStalls(ctx, func(bool) {
		probes++
		if probes == 5 {
			cancel()
		}
	})
	if err != nil {
		t.Errorf("after %d probes: %v", probes, err)
	}
}
