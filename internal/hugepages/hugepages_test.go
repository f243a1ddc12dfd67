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

	missingBefore, moved := missingPages(starts[1]), ranges{}.moveDense(t.Context(), starts)
	isHuge, wasTried := moved[starts[0]] // The kernel may have none to spare.
	if !wasTried || isHuge && missingPages(starts[0]) > 0 || !bytes.HasPrefix(dense, want) {
		t.Errorf("the dense range: tried %v, moved %v, %d pages missing", wasTried, isHuge, missingPages(starts[0]))
	}
	if _, wasTried := moved[starts[1]]; wasTried || missingPages(starts[1]) != missingBefore {
		t.Errorf("the sparse range lacks %d pages, and lacked %d", missingPages(starts[1]), missingBefore)
	}
}
