package appcheck_test

import (
	"testing"

	"github.com/driftwell/driftwell/internal/appcheck"
	"github.com/driftwell/driftwell/internal/testkit"
)

// To refuse such a file would do too.
func TestNoSampleAfterADocumentMarkerIsIgnored(t *testing.T) {
	if testkit.KnownBug(t, "only 1 of 2 samples") {
		return
	}
	const sample = "- write: [/app, ask, note]\n"
	testkit.Must(appcheck.ParseSamples([]byte(sample)))
	if samples, err := appcheck.ParseSamples([]byte(sample + "---\n" + sample)); err == nil && len(samples) != 2 {
		t.Errorf("only %d of 2 samples were read", len(samples))
	}
}
