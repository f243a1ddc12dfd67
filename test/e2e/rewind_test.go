package e2e_test

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"syscall"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/devcluster"
	"github.com/driftwell/driftwell/internal/testkit"
	"github.com/driftwell/driftwell/test/rig"
)

// withKernelLog is the program, whose nodes find a pipe in place of the kernel's log.
const withKernelLog = `#!/bin/sh
[ "$1" = node ] || exec %[1]q "$@"
exec unshare --mount --propagation private sh -c 'mount --bind %[2]q /dev/kmsg && exec "$0" "$@"' %[1]q "$@"
`

func TestANodeEndsWhenTheKernelAnnouncesARestore(t *testing.T) {
	t.Parallel()
	check := (&rig.Cluster{T: t}).Must
	binary, err := rig.Binary()
	check(err)
	dir := t.TempDir()
	pipe, program := filepath.Join(dir, "kmsg"), filepath.Join(dir, "driftwell")
	check(syscall.Mkfifo(pipe, 0o600))
	log, err := os.OpenFile(pipe, os.O_RDWR, 0)
	check(err)
	defer func() { _ = log.Close() }()
	// Written from here, the file could be open in another test's child, and could not be run.
	check(exec.Command("sh", "-c", `printf %s "$1" >"$0" && chmod +x "$0"`, program, fmt.Sprintf(withKernelLog, binary, pipe)).Run())

	c := rig.UpWith(t, devcluster.Options{Topology: rig.Sites(time.Millisecond, "a"), Binary: program})
	// They have gone back with the disk, and must not outlive the node.
	memos := func() []string {
		environment := testkit.Must(os.ReadFile(fmt.Sprintf("/proc/%d/environ", c.Nodes()[0].Pid)))
		dirs := regexp.MustCompile("RUNTIME_DIRECTORY=([^\x00]*)").FindAllSubmatch(environment, -1)
		return testkit.Must(filepath.Glob(string(dirs[len(dirs)-1][1]) + "/*.memos"))
	}
	testkit.Await(t, "the memos", func() bool { return len(memos()) == 1 })
	memoFile := memos()[0]
	_, err = log.WriteString("5,812,5200311,-;random: crng reseeded due to virtual machine fork\n")
	check(err)
	c.Eventually("the node to end", func() error {
		if c.Nodes()[0].Up {
			return errors.New("it runs on")
		}
		return nil
	})
	if _, err := os.Stat(memoFile); !errors.Is(err, os.ErrNotExist) {
		t.Errorf("its memos are still there: %v", err)
	}
	check(c.Start(t.Context(), "a-1"))
	for _, e := range c.Events("") {
		if e.Kind == "node-stopping" {
			t.Errorf("it stopped cleanly: %+v", e)
		}
	}
}
