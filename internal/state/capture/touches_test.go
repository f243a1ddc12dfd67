package capture

import (
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/driftwell/driftwell/internal/state/volume"
)

func TestACutHasTheTimesOfATouchWhateverComesBeforeAndAfterIt(t *testing.T) {
	t.Parallel()
	const size = 20_000
	r := newRand(t)
	p := startLogged(t, newVolume(t, volume.Options{}), Options{})
	p.must(call{Op: "write", Len: size})
	touch, backdate := call{Op: "ftruncate", Len: size}, call{Op: "mtime", Path: "f", Offset: 1e18}
	for range 30 { // Some of these fall within one tick of the files' clock.
		p.must(backdate)
		p.commit()
		p.must(touch)
		p.commitAndCompare()
	}

	choices := [][]call{
		{touch}, {touch}, {touch}, {touch}, {backdate},
		{{Op: "write", Offset: 100, Text: "plain"}},
		{{Op: "ftruncate", Len: 100}, {Op: "write", Len: size}},
		{{Op: "utimes", Path: "f", Offset: 4e18}},
		{{Op: "chmod", Path: "f", Mode: 0o600}},
		{{Op: "setxattr", Path: "f", To: "user.a", Text: "b"}},
		{{Op: "rename", Path: "f", To: "g"}, {Op: "rename", Path: "g", To: "f"}},
		{{Op: "link", Path: "f", To: "g"}, {Op: "unlink", Path: "g"}},
		{{Op: "mmap"}, {Op: "store", Text: "stored"}, {Op: "munmap"}},
		{{Op: "fallocate", Mode: unix.FALLOC_FL_KEEP_SIZE, Len: 2 * size}},
		{{Op: "writeback"}, {Op: "evict"}},
		{{Op: "fsync"}},
		{{Op: "close"}, create(0, "f")},
	}
	for range 200 {
		for range 1 + r.IntN(3) {
			p.must(choices[r.IntN(len(choices))]...)
			if r.IntN(4) == 0 {
				time.Sleep(5 * time.Millisecond) // a tick
			}
		}
		p.commitAndCompare()
	}
	if p.Stats().LogDifferences > 0 {
		t.Error("the log was blamed")
	}
}

func TestALinkDoesNotOvertakeATouch(t *testing.T) {
	t.Parallel()
	p := startLogged(t, newVolume(t, volume.Options{}), Options{})
	p.must(call{Op: "write", Len: 100}, call{Op: "mtime", Path: "f", Offset: 4e18})
	p.commit()
	p.flushMu.Lock() // so that no probe reads the log
	p.must(call{Op: "ftruncate", Len: 100})
	time.Sleep(20 * time.Millisecond) // so that the next ctime is later
	p.must(call{Op: "link", Path: "f", To: "g"})
	p.fs.log.read(false)
	attr, err := p.head.Lookup(volume.RootInode, "f")
	p.flushMu.Unlock()
	if err != nil || attr.Mtime == 4e18 {
		t.Errorf("the view has the mtime from before the truncation: %+v, %v", attr, err)
	}
	p.commitAndCompare()
	if p.Stats().LogDifferences > 0 {
		t.Error("the log was blamed")
	}
}
