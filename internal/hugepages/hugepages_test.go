//go:build linux

package hugepages

import (
	"bytes"
	"slices"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/driftwell/driftwell/internal/testkit"
)

func TestOnlyDenseRangesAreMovedAndTheyKeepTheirBytes(t *testing.T) {
	memory := testkit.Must(unix.Mmap(-1, 0, 3*hugeBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON))
	defer func() { _ = unix.Munmap(memory) }()
	skipped := -uintptr(unsafe.Pointer(&memory[0])) % hugeBytes
	dense, sparse := memory[skipped:][:hugeBytes], memory[skipped+hugeBytes:][:hugeBytes]
	want := bytes.Repeat([]byte("abcd"), (hugeBytes-maxMissing*pageBytes)/4)
	copy(dense, want)
	copy(sparse, want[:hugeBytes/2])
	starts := []uintptr{uintptr(unsafe.Pointer(&dense[0])), uintptr(unsafe.Pointer(&sparse[0]))}
	if listed := anonymousRanges(); !slices.Contains(listed, starts[0]) || !slices.Contains(listed, starts[1]) {
		t.Fatal("the mapping is not listed")
	}
	if !areOnRequest() {
		t.Skip("this kernel does not leave huge pages to the process")
	}

	missingBefore, tried := missingPages(starts[1]), attempts{}
	moved := tried.moveDense(t.Context(), starts) // The kernel may have no huge page to spare.
	first, wasTried := tried[starts[0]]
	if !wasTried || moved > 0 && missingPages(starts[0]) > 0 || !bytes.HasPrefix(dense, want) {
		t.Errorf("the dense range: tried %v, moved %d, %d pages missing", wasTried, moved, missingPages(starts[0]))
	}
	if len(tried) > 1 || missingPages(starts[1]) != missingBefore {
		t.Errorf("the sparse range lacks %d pages, and lacked %d", missingPages(starts[1]), missingBefore)
	}
	if tried.moveDense(t.Context(), starts) > 0 || !tried[starts[0]].Equal(first) {
		t.Error("a range was tried again at once")
	}
}
