package threads

import (
	"os"
	"runtime"
	"strconv"
	"strings"
	"testing"

	"golang.org/x/sys/unix"
)

func TestOnlyTheMonitorIsSlowed(t *testing.T) {
	m := findMonitor()
	if m.usualSlack == "" || os.Geteuid() != 0 {
		t.Skip("needs root")
	}
	// It is the one thread that sleeps for a set time while Go code runs, and the test times out if this one does not.
	for sleeps := false; !sleeps; {
		call, err := os.ReadFile("/proc/" + m.thread + "/syscall")
		if err != nil {
			t.Fatal(err)
		}
		sleeps = strings.HasPrefix(string(call), strconv.Itoa(unix.SYS_NANOSLEEP)+" ")
	}

	m.setSlowed(true)
	slow := slackOf(m.thread)
	if slow == m.usualSlack {
		t.Fatalf("the monitor's slack is still %s", slow)
	}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	heir := strconv.Itoa(unix.Gettid())
	setSlack(heir, slow)
	for range reviewIntervals {
		m.setSlowed(true)
	}
	if got := slackOf(heir); got != m.usualSlack {
		t.Errorf("another thread has kept a slack of %s", got)
	}
	m.setSlowed(false)
	if got := slackOf(m.thread); got != m.usualSlack {
		t.Errorf("the monitor has kept a slack of %s", got)
	}
}
