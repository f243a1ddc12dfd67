package capture

import (
	"errors"
	"os/exec"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"
)

func TestALiveReaderCanRunAScriptThatItHasOpen(t *testing.T) {
	p, f := startPair(t, call{Op: "put", Path: "tool", Text: "#!/bin/sh\n"}, call{Op: "chmod", Path: "tool", Mode: 0o755})
	f.must(call{Op: "open", Path: "tool"})
	check(t, f.advance())
	if out, err := exec.Command("env", filepath.Join(f.Dir(), "tool")).CombinedOutput(); err != nil {
		t.Errorf("%v: %s", err, out)
	}

	// A store may have an execute bit too.
	f.must(lock(unix.F_RDLCK, 0, 1))
	p.must(create(0, "tool"), lock(unix.F_WRLCK, 0, 1), lock(unix.F_UNLCK, 0, 1))
	if err := f.advance(); !errors.Is(err, ErrLockHeld) {
		t.Errorf("a move past a writer's lock gave %v", err)
	}
}
