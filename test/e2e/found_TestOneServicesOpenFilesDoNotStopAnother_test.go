package e2e_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/driftwell/driftwell/internal/testkit"
	"github.com/driftwell/driftwell/test/rig"
)

// One flusher serves all of a node's mounts, and holds a descriptor for each file that an app has open for writing.
func TestOneServicesOpenFilesDoNotStopAnother(t *testing.T) {
	c := rig.Up(t, rig.Sites(4*time.Millisecond, stateSites()...))
	neighbour := c.Deploy(stateFiler().With(rig.Spec{"name": "neighbour"}), "--primary", "london")
	s := c.Deploy(stateFiler(), "--primary", "london")
	// This stands for a node at which several services have 16,384 open each.
	const limit = 2000
	machines, err := c.Status(t.Context())
	c.Must(err)
	children, _ := filepath.Glob(fmt.Sprint("/proc/", machines.Node("london-1").Pid, "/task/*/children"))
	flusher := 0
	for _, path := range children {
		pids, _ := os.ReadFile(path)
		for pid := range strings.FieldsSeq(string(pids)) {
			if name, _ := os.ReadFile("/proc/" + pid + "/cmdline"); strings.HasPrefix(string(name), "driftwell-flusher") {
				flusher = testkit.Must(strconv.Atoi(pid))
			}
		}
	}
	c.Must(unix.Prlimit(flusher, unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: limit, Max: limit}, nil))
	neighbour.Expect("200", "paris-1", "POST /hold?files=1", "")
	s.Expect("200", "paris-1", "POST /hold?files=1", "")
	open := len(testkit.Must(os.ReadDir(fmt.Sprint("/proc/", flusher, "/fd"))))
	t.Log("taking the rest of the flusher's descriptors got ", s.Send("paris-1", fmt.Sprint("POST /hold?files=", limit-open), "").Outcome())
	began := time.Now()
	if answer := neighbour.Send("paris-1", "POST /hold?files=1", ""); answer.Status != 200 {
		t.Errorf("the neighbour's write got %s after %v", answer.Outcome(), time.Since(began))
	}
	for _, e := range c.Events("neighbour") {
		if e.Time.After(began) && strings.Contains(e.Message, "too many open files") {
			t.Errorf("the neighbour has the event %s: %s", e.Kind, e.Message)
			break
		}
	}
}
