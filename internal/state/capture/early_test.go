package capture

import (
	"bytes"
	"sync"
	"testing"

	"github.com/driftwell/driftwell/internal/state/volume"
)

func TestALargeFileIsWrittenBackEarlyAndTheCutStillTakesTheRest(t *testing.T) {
	p := startPrimary(t, newVolume(t, volume.Options{}), Options{})
	p.must(create(0, "large"), call{Op: "ftruncate", Len: 2 << 20})
	p.commit()

	// Holding the lock keeps the probe for background writes from doing the job.
	p.flushMu.Lock()
	unlock := sync.OnceFunc(p.flushMu.Unlock)
	defer unlock()
	p.must(call{Op: "write", Text: "early"})
	check(t, p.link.WriteBackEarly())
	eventually(t, "the page has come with no pass", func() bool {
		content, _ := readFile(p.head, "large")
		return bytes.HasPrefix(content, []byte("early"))
	})
	unlock()

	p.WriteBackEarly()
	p.must(call{Op: "write", Text: "later"})
	p.commit()
	if content, _ := readFile(p.head, "large"); !bytes.HasPrefix(content, []byte("later")) {
		t.Errorf("the cut has %.5q", content)
	}
}
