package container

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/opencontainers/runc/libcontainer/seccomp"
	"golang.org/x/sys/unix"
)

// execProbe runs the probe as a command, and returns a function that waits for its end.
func execProbe(t *testing.T, c *Container, out io.Writer, args ...string) (wait func() error) {
	p, err := c.Exec(Command{Args: probe(args...).args(), Stdout: out, Stderr: io.Discard})
	check(t, err)
	ended := make(chan error, 1)
	go func() {
		_, err := p.Wait(t.Context())
		ended <- err
	}()
	return func() error { return <-ended }
}

func TestACommandHasTheAppsUserAndFilter(t *testing.T) {
	config := probe("wait", "")
	config.Image.User.UID, config.Image.User.GID = 1000, 1001
	var out strings.Builder
	check(t, execProbe(t, start(t, config), &out, "self", "", "call", strconv.Itoa(unix.SYS_IO_URING_SETUP))())
	if text := out.String(); !strings.Contains(text, " 1000 1001 ") || seccomp.Enabled && !strings.HasSuffix(text, fmt.Sprintf("\n%d\n", int(unix.ENOSYS))) {
		t.Errorf("it printed %q", text)
	}
}

func TestAFreezeAndAKillCoverACommand(t *testing.T) {
	config := probe("wait", "")
	config.StateSource, config.State = t.TempDir(), wholeAtData
	c := start(t, config)
	wait := execProbe(t, c, io.Discard, "count", "/data/count")
	count := func() int {
		content, _ := os.ReadFile(filepath.Join(config.StateSource, "count")) // it is missing at first
		return len(content)
	}
	for range 50 {
		before := count()
		eventually(t, "the command counts", func() bool { return count() > before })
		check(t, c.Freeze())
		frozen := count()
		if pids, err := c.cgroup.Pids(); err != nil || len(pids) != 2 || count() != frozen {
			t.Fatalf("frozen at %d, now at %d, with processes %v, %v", frozen, count(), pids, err)
		}
		check(t, c.Thaw())
	}
	check(t, c.Kill())
	if err := wait(); !errors.Is(err, errEnded) {
		t.Errorf("the command ended with %v", err)
	}
}

func TestATerminalLastsAsLongAsItsCommand(t *testing.T) {
	t.Parallel()
	for _, config := range []Config{probe("wait", ""), of("mallory", "wait", "")} {
		var out strings.Builder
		p, err := start(t, config).Exec(Command{Args: probe("prompt", "Password:").args(), Terminal: true, Rows: 24, Columns: 80, Stdout: &out})
		check(t, err)
		if status, err := p.Wait(t.Context()); status != 0 || err != nil || out.String() != "Password:" {
			t.Errorf("the command said %q, and ended with %d, %v", out.String(), status, err)
		}
	}
}
