package testkit

import (
	"errors"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
)

// showBugsVariable, if it is set, makes the tests of known bugs fail as any other would.
const showBugsVariable = "DRIFTWELL_SHOW_BUGS"

// KnownBug marks a test as one that is expected to fail, with output that matches symptom:
//
//	if testkit.KnownBug(t, "the write was lost") {
//		return
//	}
//
// It runs the test in a process of its own, in which it returns false. The test passes only if
// that run fails in the expected way. So the mark must be removed once the bug is fixed.
func KnownBug(t *testing.T, symptom string) (ranElsewhere bool) {
	t.Helper()
	if os.Getenv(showBugsVariable) != "" {
		return false
	}
	names := strings.Split(t.Name(), "/")
	for i, name := range names {
		names[i] = "^" + regexp.QuoteMeta(name) + "$"
	}
	run := exec.CommandContext(t.Context(), os.Args[0], "-test.v", "-test.timeout=15m",
		"-test.run", strings.Join(names, "/"))
	run.Env = append(os.Environ(), showBugsVariable+"=1")
	output, err := run.CombinedOutput()
	switch _, failed := errors.AsType[*exec.ExitError](err); {
	case err == nil && strings.Contains(string(output), "--- SKIP: "+t.Name()+" "):
		t.Skipf("its own process could not show the bug:\n%s", output)
	case err == nil:
		t.Errorf("this test is expected to fail, and passed: remove its mark, and its entry in the README's known issues")
	case !failed || !regexp.MustCompile(symptom).Match(output):
		t.Errorf("this test is expected to fail with %q, and failed otherwise: %v\n%s", symptom, err, output)
	default:
		t.Logf("failed as expected, with %q", symptom)
	}
	return true
}
