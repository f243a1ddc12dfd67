package appcheck_test

import (
	"testing"

	"github.com/driftwell/driftwell/internal/appcheck"
	"github.com/driftwell/driftwell/internal/testkit"
)

func tryPages(t *testing.T, samples string) *appcheck.Report {
	return testkit.Must(try(t, notesApp, "pages", "", testkit.Must(appcheck.ParseSamples([]byte("["+samples+"]")))))
}

func TestAStoreThatAKillEmptiesIsNeverPassed(t *testing.T) {
	t.Parallel()
	const signUp, add = "{request: POST /store, body: ada, once: true}, ", "{request: POST /store, body: ' note-{n}'}, "
	for name, test := range map[string]struct {
		samples string
		want    appcheck.Outcome
	}{
		"behind a login":  {signUp + add + "{request: GET /store, headers: {X-User: ada}}", appcheck.Failed},
		"beside noise":    {add + "{request: 'GET /store?noise=id'}", appcheck.Failed},
		"with older data": {signUp + add + "{request: GET /store}", appcheck.Failed},
		"at the same size": {
			signUp + "{request: 'POST /store?only=1', body: '{n}'}, {request: GET /store}", appcheck.Failed,
		},
		"or so that it looks half done": {
			add + "{request: PUT /page, body: '{n}'}, {request: 'GET /store?noise=sum'}", appcheck.Warned,
		},
	} {
		t.Run(name, func(t *testing.T) {
			if f := tryPages(t, test.samples).Finding(recovers); f.Outcome != test.want {
				t.Errorf("got %+v, want %s", f, test.want)
			}
		})
	}
}

func TestWhatWasNotComparedIsNeverPassed(t *testing.T) {
	t.Parallel()
	const put = "{request: PUT /page, body: 'text-{n}'}, "
	const notes = "{request: POST /notes, body: '{n}'}, {request: GET /notes}, "
	untested := func(why string) findings {
		why = "untested: " + why
		return findings{inside: why, first: why, recovers: "untested", snapshot: why, live: why}
	}
	for name, test := range map[string]struct {
		samples string
		want    findings
	}{
		"noise beside the data": {put + "{request: 'GET /page?noise=beside'}", findings{}},
		"and a cache": {
			put + "{request: 'GET /page?noise=beside&cached=1'}", findings{live: "failed: remembers what it has read"},
		},
		"data within the noise":  {notes + put + "{request: 'GET /page?noise=within&cached=1'}", untested("not compared")},
		"data joined to it":      {put + "{request: 'GET /page?noise=joined&cached=1'}", untested("not compared")},
		"a write that none sees": {notes + put, untested("PUT /page")},
		"a read that is refused": {
			notes + "{request: GET /store, headers: {X-User: bob}}", findings{pure: "untested: GET /store"},
		},
	} {
		t.Run(name, func(t *testing.T) { test.want.check(t, tryPages(t, test.samples)) })
	}
}

func TestAWriteThatIsDoneOnlyAfterItsAnswerIsNeverPassed(t *testing.T) {
	report := tryPages(t, "{request: 'PUT /page?late=1', body: '{n}'}, {request: GET /page}")
	if f := report.Finding(first); f.Outcome != appcheck.Untested {
		t.Errorf("got %+v", f)
	}
}

func TestAReadThatWritesIsFoundBesideATimer(t *testing.T) {
	report := testkit.Must(try(t, notesApp, "ticks-and-counts", "", []appcheck.Sample{{Request: "GET /notes"}}))
	if f := report.Finding(pure); f.Outcome != appcheck.Failed {
		t.Errorf("it got only a %s: %s", f.Outcome, f.Detail)
	}
}

func TestAMomentOfLossThatNoRandomKillMeetsIsFound(t *testing.T) {
	t.Parallel()
	const notes = "{request: POST /notes, body: '{n}'}, {request: GET /notes}, {request: GET /store}, "
	const signUp = "{request: POST /store, body: ada, once: true}, "
	for name, samples := range map[string]string{
		"in a write that runs once": signUp + "{request: POST /store, body: bob, once: true}",
		"between two write calls":   "{request: 'POST /store?briefly=1', body: ' note-{n}'}",
	} {
		t.Run(name, func(t *testing.T) {
			if f := tryPages(t, notes+samples).Finding(recovers); f.Outcome != appcheck.Failed {
				t.Errorf("the moment was missed: %+v", f)
			}
		})
	}
}

func TestMomentsThatThereWasNoTimeForAreUntested(t *testing.T) {
	samples := []appcheck.Sample{{Request: "POST /notes", Body: "{n}"}, {Request: "GET /notes"}}
	hurry := func(cfg *appcheck.Config) { cfg.KillTime = 1 }
	report := testkit.Must(tryConfigured(t, hurry, notesApp, "none", "", samples))
	findings{recovers: "untested: --kill-time"}.checkOutcomes(t, report)
}
