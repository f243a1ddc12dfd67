package capture

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// A background job of a live reader's app makes calls on files while the mount advances
// past a change to them. Afterwards, with nothing running, they must read as committed.
func TestCallsInFlightAcrossAnAdvance(t *testing.T) {
	for range runtime.NumCPU() { // the window is as wide as a thread's wait for a CPU
		startCommand(t, exec.Command("sh", "-c", "while :; do :; done"))
	}
	for name, job := range map[string]func(path string){
		"first lookup": func(path string) { _ = unix.Lstat(path, new(unix.Stat_t)) },
		"setattr":      func(path string) { _ = unix.Chown(path, 0, 0) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p, f := startPair(t)
			for round, end := 0, time.Now().Add(30*time.Second); time.Now().Before(end) && !t.Failed(); round++ {
				raceWithAnAdvance(t, p, f, round, job)
			}
		})
	}
}

func raceWithAnAdvance(t *testing.T, p *primary, f *follower, round int, job func(path string)) {
	const files, newText = 4, "new and longer"
	name := func(i int) string { return fmt.Sprint(round, "-", i) }
	for i := range files {
		p.must(create(i, name(i)), call{Op: "write", Slot: i, Text: "OLD"})
	}
	check(t, f.advance())
	for i := range files {
		p.must(call{Op: "write", Slot: i, Text: newText}, call{Op: "close", Slot: i})
	}
	report, view := parseReport(t, p.commit()), p.volume.View()
	defer view.Close()

	var jobs sync.WaitGroup
	for i := range files {
		jobs.Go(func() { job(filepath.Join(f.Dir(), name(i))) })
	}
	for until := time.Now().Add(rand.N(300 * time.Microsecond)); time.Now().Before(until); {
	}
	check(t, f.Advance(view, report))
	jobs.Wait()

	for i := range files {
		fd, err := unix.Open(filepath.Join(f.Dir(), name(i)), unix.O_RDONLY|unix.O_CLOEXEC, 0)
		check(t, err)
		buf := make([]byte, 64)
		n, err := unix.Read(fd, buf)
		check(t, errors.Join(err, unix.Close(fd)))
		if got := string(buf[:n]); got != newText {
			t.Errorf("round %d: the reader reads %q, which no version held", round, got)
		}
	}
}

// Opening through /proc parts the lookup from the open, as a thread's wait for a CPU can.
func TestAFileFoundBeforeAnAdvanceIsNotOpenedAfterItIsReplaced(t *testing.T) {
	p, f := startPair(t, call{Op: "put", Path: "log", Text: "old"})
	found, err := unix.Open(filepath.Join(f.Dir(), "log"), unix.O_PATH|unix.O_CLOEXEC, 0)
	check(t, err)
	defer func() { check(t, unix.Close(found)) }()
	p.must(call{Op: "rename", Path: "log", To: "log.1"}, call{Op: "put", Path: "log", Text: "new"})
	check(t, f.advance())
	f.mustFail(unix.ESTALE, call{Op: "cat", Path: fmt.Sprintf("/proc/%d/fd/%d", os.Getpid(), found)})
	if got := f.must(call{Op: "cat", Path: "log"}).Text + f.must(call{Op: "cat", Path: "log.1"}).Text; got != "newold" {
		t.Errorf("by their names the files read %q", got)
	}
}
