package capture

import (
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/state/volume"
)

// The kernel writes a file's times back without its lock, so it can read them while a truncation
// waits for its answer. The old times then arrive after the new ones, and the file counts as clean.
func TestOldTimesDoNotOverwriteThoseOfATruncation(t *testing.T) {
	t.Parallel()
	// Longer than the kernel's tick, and time enough for a call to reach the mount. A slower call only misses the race.
	const pause = 50 * time.Millisecond
	p := startPrimary(t, newVolume(t, volume.Options{}), Options{})
	closer := startApp(t, "puppet", p.Dir())
	p.must(call{Op: "open", Path: "f", Flags: os.O_RDWR | os.O_CREATE | syscall.O_DIRECT, Mode: 0o666})
	for _, truncation := range []call{
		{Op: "ftruncate", Len: 100},
		{Op: "truncate", Path: "f", Len: 200},
		{Op: "open", Slot: 1, Path: "f", Flags: os.O_RDWR | os.O_TRUNC},
	} {
		func() {
			p.flushMu.Lock() // keeps the probe from flushing first
			defer p.flushMu.Unlock()
			closer.must(call{Op: "open", Path: "f"})
			p.must(call{Op: "write", Len: 4096}) // being direct, leaves the times dirty, and no page
			time.Sleep(pause)
			p.fs.gate.Lock()
			defer p.fs.gate.Unlock()
			p.send(truncation)
			time.Sleep(pause)
			closer.send(call{Op: "close"})
			time.Sleep(pause)
		}()
		if truncated, closed := p.receive(), closer.receive(); truncated.Errno != 0 || closed.Errno != 0 {
			t.Fatalf("%s gave %q, and close %q", truncation.Op, truncated.Errno, closed.Errno)
		}
		p.commit()
		sameTree(t, "after "+truncation.Op+" the volume, against the mount,", committedTree(t, p.volume), p.must(call{Op: "tree"}).Tree)
	}
}
