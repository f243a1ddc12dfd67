package capture

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/driftwell/driftwell/internal/state/volume"
	"github.com/driftwell/driftwell/internal/testkit"
)

// The view is truncated when the mount answers, and the kernel's cache only when the app's thread runs again.
func TestACopyOfADisposableFileUndoesNoTruncation(t *testing.T) {
	p := startPrimary(t, newVolume(t, volume.Options{}), withLog(t, Options{Disposable: []string{"shm"}}))
	p.must(create(0, "shm"), call{Op: "mmap"})
	for range 600 {
		p.must(call{Op: "write", Len: 9000})
		p.commit()
		p.send(call{Op: "ftruncate", Len: 3})
		ended := make(chan error, 1)
		go func() { ended <- p.dec.Decode(new(outcome)) }()
		for len(ended) == 0 {
			check(t, p.Cut(t.Context(), noFreezer{}, func() error { return nil }))
		}
		check(t, <-ended)
		p.commitAndCompare()
	}
}

// runIndexer stores each lap's number to "data" and then to "index", through mappings, and never stops.
func runIndexer() error {
	var counters []*atomic.Uint64
	for _, fd := range openAll("data", "index") {
		if err := unix.Ftruncate(fd, 8); err != nil {
			return err
		}
		mapping := testkit.Must(unix.Mmap(fd, 0, 8, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED))
		counters = append(counters, (*atomic.Uint64)(unsafe.Pointer(&mapping[0])))
	}
	for fmt.Println("{}"); ; time.Sleep(rand.N(time.Millisecond)) {
		for _, counter := range counters {
			counter.Add(1)
		}
	}
}

func TestACopyOfADisposableFileIsNotAheadOfAMappedFile(t *testing.T) {
	p := startPrimary(t, newVolume(t, volume.Options{}), withLog(t, Options{Disposable: []string{"index"}}))
	for slot := range 100 { // These make a flush long enough for a lap to fall within it.
		p.must(create(slot, fmt.Sprint(slot)))
	}
	indexer := startApp(t, "indexer", p.Dir())
	indexer.receive()
	lap := func(name string) uint64 { return binary.NativeEndian.Uint64(testkit.Must(readFile(p.head, name))) }
	for lap("data") < 500 {
		check(t, p.Cut(t.Context(), indexer, func() error {
			if data, index := lap("data"), lap("index"); data-index > 1 {
				return fmt.Errorf("kill -9 cannot leave the data of lap %d with the index of lap %d", data, index)
			}
			return nil
		}))
	}
}

// A pass lists locks and copies files after its instant. The app may have finished a change through a mapping by then.
func TestAMappingAfterAPassesInstantIsNoPause(t *testing.T) {
	p := startLogged(t, newVolume(t, volume.Options{}), Options{})
	p.flushMu.Lock() // as a pass has it
	defer p.flushMu.Unlock()
	instant, _ := p.fs.log.read(true)
	p.must(call{Op: "mmap"}, call{Op: "store", Text: "stored"})
	if p.fs.log.isAt(instant, true) {
		t.Error("the cut could be sealed, with locks and copies that are newer than its files")
	}
}

const pairBytes = 128 << 10

// runPairWriter stores each lap's number to the start of "index" and then to its end, and never stops.
func runPairWriter() error {
	fd := openAll("index")[0]
	if err := unix.Ftruncate(fd, pairBytes); err != nil {
		return err
	}
	mapping := testkit.Must(unix.Mmap(fd, 0, pairBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED))
	for fmt.Println("{}"); ; {
		(*atomic.Uint64)(unsafe.Pointer(&mapping[0])).Add(1)
		(*atomic.Uint64)(unsafe.Pointer(&mapping[pairBytes-8])).Add(1)
	}
}

func TestACopyOfADisposableFileIsNotTorn(t *testing.T) {
	p := startPrimary(t, newVolume(t, volume.Options{}), withLog(t, Options{Disposable: []string{"index"}}))
	writer := startApp(t, "pairWriter", p.Dir())
	writer.receive()
	for range 30 {
		check(t, p.Cut(t.Context(), writer, func() error {
			index := testkit.Must(readFile(p.head, "index"))
			start, end := binary.NativeEndian.Uint64(index), binary.NativeEndian.Uint64(index[pairBytes-8:])
			if start-end > 1 {
				return fmt.Errorf("kill -9 cannot leave lap %d at the start and lap %d at the end", start, end)
			}
			return nil
		}))
	}
}
