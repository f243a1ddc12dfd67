package capture

import (
	"errors"
	"os/exec"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/driftwell/driftwell/internal/testkit"
)

var makeScript = []call{{Op: "put", Path: "tool", Text: "#!/bin/sh\n"}, {Op: "chmod", Path: "tool", Mode: 0o755}}

func TestALiveReaderCanRunAScriptThatItHasOpen(t *testing.T) {
	p, f := startPair(t, makeScript...)
	f.must(call{Op: "open", Path: "tool"})
	check(t, f.advance())
	runScript(t, f.Dir())

	// A store may have an execute bit too.
	f.must(lock(unix.F_RDLCK, 0, 1))
	p.must(create(0, "tool"), lock(unix.F_WRLCK, 0, 1), lock(unix.F_UNLCK, 0, 1))
	if err := f.advance(); !errors.Is(err, ErrLockHeld) {
		t.Errorf("a move past a writer's lock gave %v", err)
	}
}

func TestALiveReaderCanRunAScriptThatThePrimaryHasLocked(t *testing.T) {
	if testkit.KnownBug(t, "(?i)text file busy") {
		return
	}
	p, f := startPair(t, makeScript...)
	p.must(call{Op: "open", Path: "tool"}, lock(unix.F_RDLCK, 0, 1))
	check(t, f.advance())
	runScript(t, f.Dir())
}

func runScript(t *testing.T, dir string) {
	t.Helper()
	if out, err := exec.Command("env", filepath.Join(dir, "tool")).CombinedOutput(); err != nil {
		t.Errorf("%v: %s", err, out)
	}
}
