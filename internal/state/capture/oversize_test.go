package capture

import (
	"testing"

	"github.com/driftwell/driftwell/internal/state/volume"
	"github.com/driftwell/driftwell/internal/testkit"
)

// expectToOutlive makes a write that cannot be kept, to a file that is not empty. That should cost only the call.
func expectToOutlive(t *testing.T, limits volume.Options, write call) {
	t.Parallel()
	if testkit.KnownBug(t, "one call has ended the mount") {
		return
	}
	p := startPrimary(t, newVolume(t, limits), Options{OverdraftBytes: 2 << 20})
	p.must(create(0, "f"), call{Op: "write", Text: "x"})
	p.commit()
	p.try(write)
	if err := p.Cut(t.Context(), p, func() error { return nil }); err != nil {
		t.Fatalf("one call has ended the mount: %v", err)
	}
}

func TestAWritePastTheLargestFileFailsOnlyItself(t *testing.T) {
	expectToOutlive(t, volume.Options{}, call{Op: "write", Offset: volume.MaxFileBytes, Text: "x"})
}

func TestAWritePastTheOverdraftFailsOnlyItself(t *testing.T) {
	expectToOutlive(t, volume.Options{QuotaBytes: 1 << 20}, call{Op: "write", Len: 4 << 20, Seed: 1})
}
