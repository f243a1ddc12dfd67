package e2e_test

import (
	"os"
	"testing"

	"github.com/driftwell/driftwell/internal/testkit"
)

// slowBugsVariable turns on the expected failures that must wait out a deadline on a cluster. See `make slow-bugs`.
const slowBugsVariable = "DRIFTWELL_SLOW_BUGS"

// slowKnownBug is [testkit.KnownBug] for such a test, which it otherwise skips.
func slowKnownBug(t *testing.T, symptom string) (ranElsewhere bool) {
	t.Helper()
	if os.Getenv(slowBugsVariable) == "" {
		t.Skip("`make slow-bugs` runs it")
	}
	return testkit.KnownBug(t, symptom)
}
