package archiver

import (
	"flag"
	"os"
	"testing"

	"github.com/driftwell/driftwell/internal/archive"
	"github.com/driftwell/driftwell/internal/backup"
	"github.com/driftwell/driftwell/internal/testkit"
)

var writeFormat = flag.String("write-format", "", "add an archive by this program to testdata, under this name")

// An archive outlives the program that wrote it. Each in testdata has a base, an increment and segments.
func TestArchivesOfEveryFormatAreRestored(t *testing.T) {
	r := newRig(t)
	first := r.lead()
	r.shipped(first)
	first.Lead(false)
	a := r.lead()
	r.increment(a)
	last := r.shipped(a)[2]
	if *writeFormat != "" {
		r.must(os.CopyFS("testdata/"+*writeFormat, os.DirFS(r.dir)))
	}
	for _, format := range testkit.Must(os.ReadDir("testdata")) {
		r.archive.Store = backup.Directory("testdata/" + format.Name())
		r.expect(moment{archive.Latest, last.text})
		plan := testkit.Must(r.archive.Plan(t.Context(), "shop", archive.Latest))
		if testkit.Must(plan.Timeline.Release(t.Context(), plan.Release)).ImageDigest != "sha256:1" {
			t.Errorf("%s has lost its release", format.Name())
		}
	}
}
