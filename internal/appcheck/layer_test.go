package appcheck_test

import (
	"strings"
	"testing"

	"github.com/driftwell/driftwell/internal/appcheck"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/testkit"
)

func TestFilesOutsideTheStateAreJudgedAsANodeKeepsThem(t *testing.T) {
	t.Parallel()
	samples := []appcheck.Sample{{Request: "POST /notes", Body: "note {n}"}, {Request: "GET /notes"}}
	const suggestion = `"/var/log" holds only logs or caches, list it under`
	for name, test := range map[string]struct {
		flaw, state, scratch string
		want                 findings
		note                 string
	}{
		"data with no state": {flaw: "outside", want: findings{live: "warning"}, note: "/notes. That is replicated"},
		"data with no layer": {flaw: "outside", state: "/data", scratch: "/", want: findings{
			inside: "failed: /notes", first: "untested", recovers: "untested", snapshot: "untested", live: "failed",
		}},
		"an upload with no layer": {flaw: "side-file", state: "/data", scratch: "/", want: findings{
			inside: "failed: /uploads", live: "failed",
		}},
		"a log": {
			flaw: "logs-reads-outside", state: "/data", note: suggestion,
			want: findings{pure: "failed: " + suggestion, snapshot: "failed: could not answer it", live: "failed"},
		},
		"a log in scratch": {flaw: "logs-reads-outside", state: "/data", scratch: "/var/log"},
	} {
		t.Run(name, func(t *testing.T) {
			report := testkit.Must(tryWith(t, func(s *spec.Spec) {
				s.State, s.RootScratch = strings.Fields(test.state), strings.Fields(test.scratch)
			}, notesApp, test.flaw, "", samples))
			test.want.check(t, report)
			notes := strings.Join(report.Notes, " ")
			if !strings.Contains(notes, test.note) || test.note == "" && notes != "" {
				t.Errorf("the notes are %q, want %q", notes, test.note)
			}
		})
	}
}
