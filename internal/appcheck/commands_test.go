package appcheck_test

import (
	"strings"
	"testing"

	"github.com/driftwell/driftwell/internal/appcheck"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/testkit"
)

func onlyAPort(hold spec.Hold) func(*spec.Spec) {
	return func(s *spec.Spec) {
		s.Port, s.Reads, s.Readers = 0, nil, spec.ReadersNone
		s.Ports = []spec.Port{{Name: "lines", Port: 7000, Hold: hold}}
	}
}

const lineSamples = `
- write: [/app, ask, "note {n}"]
- read: [/app, ask, ""]`

func TestTheTenantsWordOnSyncsIsTested(t *testing.T) {
	t.Parallel()
	for flaw, want := range map[string]string{
		"none":               "passed",
		"O_DSYNC":            "passed",
		"syncs-afterwards":   "failed: hold: output",
		"syncs-beforehand":   "failed: on what it had synced",
		"shows-others-early": "failed: showed the effect",
	} {
		t.Run(flaw, func(t *testing.T) {
			samples := testkit.Must(appcheck.ParseSamples([]byte(lineSamples)))
			report := testkit.Must(tryWith(t, onlyAPort(spec.HoldSync), notesApp, "lines", "", samples, "FLAW="+flaw))
			findings{appcheck.SyncsFirst: want, pure: "untested", snapshot: "untested", live: "untested"}.check(t, report)
			if !report.Finding(appcheck.SyncsFirst).Required || report.Any(appcheck.Untested) {
				t.Errorf("the wrong questions are required: %+v", report.Findings)
			}
		})
	}
}

func TestAPortWithoutSamplesIsUntested(t *testing.T) {
	report := testkit.Must(tryWith(t, onlyAPort(spec.HoldSync), notesApp, "lines", "", nil))
	for _, f := range report.Findings {
		if f.Outcome != appcheck.Untested {
			t.Errorf("got %+v", f)
		}
	}
	if detail := report.Finding(appcheck.SyncsFirst).Detail; !strings.Contains(detail, "`write` and `read`") {
		t.Errorf("it does not say what to do: %s", detail)
	}
}

func TestACommandIsOneThing(t *testing.T) {
	for _, text := range []string{"- {write: [a], read: [b]}", "- {write: [a], request: GET /}", "- {write: []}"} {
		if _, err := appcheck.ParseSamples([]byte(text)); err == nil {
			t.Errorf("%s was accepted", text)
		}
	}
}
