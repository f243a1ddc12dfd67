package appcheck_test

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"testing/fstest"

	"github.com/driftwell/driftwell/internal/appcheck"
	"github.com/driftwell/driftwell/internal/consistency"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/testkit"
)

// addSite puts the files that jotter serves as "site" into its image.
func addSite(t *testing.T, root string) {
	files := fstest.MapFS{"static/css/a.css": {Data: []byte(`@font-face { src: url("../../fonts/a.woff") }`)}}
	others := []string{"static/a.js", "fonts/a.woff", "mixed/a.png", "mixed/b.php", "members/a.png", "data/a.png"}
	for _, name := range append(others, "settings.js") {
		files[name] = &fstest.MapFile{Data: []byte(name)}
	}
	testkit.Check(t, os.CopyFS(root, files))
}

func TestSamplesCarryACSRFTokenAndOnlyTheImagesPublicFilesAreOfferedAsStatic(t *testing.T) {
	samples := testkit.Must(appcheck.ParseSamples([]byte(`
- {request: POST /notes, form: /, body: note=first, once: true}
- {request: POST /notes, form: /, body: "note={n}"}
- {request: POST /notes, form: /, headers: {Content-Type: text/plain, X-CSRF-Token: "{csrf-token}"}}
- {request: POST /notes, headers: {X-CSRF-Token: "{csrf}"}}
- {request: GET /notes}`)))
	report := testkit.Must(tryWith(t, func(s *spec.Spec) { s.Reads = nil }, notesApp, "site", "", samples))
	findings{}.check(t, report)
	const want = "[{GET / } {GET /built/assets/a.js static} {GET /fonts/a.woff static} {GET /mixed/a.png static} " +
		"{GET /static/css/a.css static}]"
	var reads []string
	for _, read := range report.Reads {
		reads = append(reads, fmt.Sprintf("{%s %s}", read.Match, read.Consistency))
	}
	if got := fmt.Sprint(reads); got != want || len(report.Notes) > 0 || !report.KeepAlive {
		t.Errorf("got %+v", report)
	}
}

func TestAFileThatAUserCanReplaceIsNotOfferedAsStatic(t *testing.T) {
	t.Parallel()
	const ada = ", headers: {Authorization: ada}}"
	for name, list := range map[string]string{
		"with a token": "{request: POST /save" + ada + ", {request: GET /settings.js" + ada,
		"and put back": "{request: POST /save}, {request: POST /reset}, {request: GET /profile}",
	} {
		t.Run(name, func(t *testing.T) {
			samples := testkit.Must(appcheck.ParseSamples([]byte("[" + list + "]")))
			got := fmt.Sprint(testkit.Must(try(t, notesApp, "site", "", samples)).Reads)
			if strings.Contains(got, "/settings.js") || !strings.Contains(got, "/fonts/a.woff") {
				t.Errorf("the offer is %s", got)
			}
		})
	}
}

func TestWhatTheSamplesRefuteIsNotOffered(t *testing.T) {
	t.Parallel()
	t.Run("keep_alive", func(t *testing.T) {
		if testkit.Must(try(t, notesApp, "leaves-bodies", "", []appcheck.Sample{{Request: "GET /raw"}})).KeepAlive {
			t.Error("it is offered for a server that leaves bodies unread")
		}
	})
	t.Run("reads", func(t *testing.T) {
		noReads, samples := func(s *spec.Spec) { s.Reads = nil }, []appcheck.Sample{{Request: "GET /notes"}}
		if report := testkit.Must(tryWith(t, noReads, notesApp, "counts-reads", "", samples)); report.Reads != nil {
			t.Errorf("%v is offered for an app whose GET writes", report.Reads)
		}
	})
}

func TestOnlyWhatWasShownIsPassedOrOffered(t *testing.T) {
	t.Parallel()
	const notes = "{request: POST /notes, body: '{n}'}, {request: GET /notes}"
	asItIs, noReads := func(*spec.Spec) {}, func(s *spec.Spec) { s.Reads = nil }
	static := func(pattern string) func(*spec.Spec) {
		return func(s *spec.Spec) {
			s.Reads = append(s.Reads, spec.Read{Match: pattern, Consistency: consistency.Static})
		}
	}
	forward := func(keepAlive bool) func(*spec.Spec) {
		return func(s *spec.Spec) { s.KeepAlive, s.Forward = keepAlive, []spec.Forward{{Path: "/api", Port: 9000}} }
	}
	const order = "{request: POST /order, headers: {Cookie: 'theme=dark; session=ada', X-CSRF-Token: '1'}}"
	callers := func(names ...string) func(*spec.Spec) { return func(s *spec.Spec) { s.Idempotency.Caller = names } }
	for name, test := range map[string]struct {
		change        func(*spec.Spec)
		samples, want string
	}{
		"a careless second port": {forward(false), "{request: GET /notes}, {request: GET /api}", "keep_alive false"},
		"keep_alive for it":      {forward(true), "{request: GET /notes}, {request: GET /api}", "keep-alive failed"},
		"a port with no sample":  {forward(true), "{request: GET /notes}", "keep-alive untested"},
		"a right keep_alive":     {func(s *spec.Spec) { s.KeepAlive = true }, "{request: GET /notes}", "keep-alive passed"},

		"a header that is not listed": {callers("Cookie"), "{request: GET /me, headers: {X-User: ada}}", "caller failed"},
		"a cookie that is not listed": {callers("cookie:theme"), order, "with cookie:session"},
		"the right callers":           {callers("cookie:session"), order, "caller passed"},
		"no caller at all":            {callers("X-User"), "{request: GET /me}", "caller untested"},

		"static data":    {static("GET /notes"), notes, "static-routes failed"},
		"a static login": {static("GET /me"), "{request: GET /me, headers: {X-User: ada}}", "static-routes failed"},
		"static unseen":  {static("GET /assets/"), "{request: POST /voucher}", "static-routes untested"},
		"rightly static": {static("GET /me"), "{request: POST /voucher}, {request: GET /me}", "static-routes passed"},

		"a cached redirect": {asItIs, "{request: PUT /link, body: '/{n}'}, {request: GET /link}", "gave the Location"},
		"a sign-up outside": {asItIs, "{request: POST /signup, once: true}, " + notes, "requests changed /accounts"},

		"a GET that spends": {asItIs, "{request: POST /voucher}, {request: GET /redeem}", "reads-change-nothing failed"},
		"and opens its store": {
			asItIs, "{request: POST /voucher}, {request: 'GET /redeem?opens=1&code=7'}", "reads-change-nothing failed",
		},
		"and shows nothing": {
			asItIs, "{request: POST /voucher}, {request: 'GET /redeem?opens=1'}", "reads-change-nothing untested",
		},
		"before any round": {noReads, "{request: POST /voucher, once: true}, {request: GET /redeem}", "reads []"},
		"no GET at all":    {noReads, "{request: POST /voucher}", "reads []"},
	} {
		t.Run(name, func(t *testing.T) {
			samples := testkit.Must(appcheck.ParseSamples([]byte("[" + test.samples + "]")))
			report := testkit.Must(tryWith(t, test.change, notesApp, "links", "", samples))
			got := fmt.Sprintln("reads", report.Reads, "keep_alive", report.KeepAlive)
			for _, f := range report.Findings {
				got += fmt.Sprintln(f.Question, f.Outcome, f.Detail)
			}
			if !strings.Contains(got, test.want) {
				t.Errorf("want %q in:\n%s", test.want, got)
			}
		})
	}
}

func TestAnEarlyStartIsTried(t *testing.T) {
	t.Parallel()
	samples := []appcheck.Sample{{Request: "POST /notes", Body: "{n}"}, {Request: "GET /notes"}}
	early := func(s *spec.Spec) { s.NoEarlyStart = new(false) }
	for flaw, want := range map[string]appcheck.Outcome{"loads-at-start": appcheck.Warned, "impatient": appcheck.Failed} {
		t.Run(flaw, func(t *testing.T) {
			report := testkit.Must(tryWith(t, early, notesApp, flaw, "", samples))
			if f := report.Finding(appcheck.StartsEarly); f.Outcome != want {
				t.Errorf("got %+v, want %s", f, want)
			}
		})
	}
}
