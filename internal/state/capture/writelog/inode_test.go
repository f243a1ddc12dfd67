package writelog

import (
	"runtime"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/driftwell/driftwell/internal/testkit"
)

func TestAFileIsAtRestOnlyOnceItsChangesHaveReachedTheServer(t *testing.T) {
	w := watch(t)
	testkit.Check(t, unix.Ftruncate(w.fd, 1<<20))
	memory := testkit.Must(unix.Mmap(w.fd, 0, 1<<20, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED))
	defer func() { testkit.Check(t, unix.Munmap(memory)) }()
	isAtRest, othersIs := w.programs.RestOf(w.fd), w.programs.RestOf(w.open(t, "other", unix.O_RDWR))
	for name, change := range map[string]func(){
		"a store":            func() { memory[0]++ },
		"a store put back":   func() { memory[500_000]++; memory[500_000]-- },
		"a write":            func() { testkit.Must(unix.Pwrite(w.fd, []byte("x"), 9000)) },
		"a read and a store": func() { memory[1] = memory[0] + 1 },
	} {
		missed := 0
		const tries = 5 // Any sync on the machine may clean the page first.
		for range tries {
			testkit.Check(t, unix.Fsync(w.fd))
			for !isAtRest() { // The server's thread may still be clearing the mark.
				runtime.Gosched()
			}
			change()
			if isAtRest() {
				missed++
			}
		}
		if missed == tries || !othersIs() {
			t.Errorf("%s was missed %d times, and the other file is at rest: %v", name, missed, othersIs())
		}
	}
	if w.programs.RestOf(1 << 20)() {
		t.Error("a descriptor that is not open is at rest")
	}
}
