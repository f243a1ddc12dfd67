package appcheck_test

import (
	"fmt"
	"os"
	"testing"
	"testing/fstest"

	"github.com/driftwell/driftwell/internal/appcheck"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/testkit"
)

// addSite puts the files that jotter serves as "site" into its image.
func addSite(t *testing.T, root string) {
	files := fstest.MapFS{"static/css/a.css": {Data: []byte(`@font-face { src: url("../../fonts/a.woff") }`)}}
	others := []string{"static/a.js", "fonts/a.woff", "mixed/a.png", "mixed/b.php", "members/a.png", "data/a.png"}
	for _, name := range others {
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
	const want = "[{GET / } {GET /built/assets/ static} {GET /fonts/ static} {GET /mixed/a.png static} " +
		"{GET /static/ static}]"
	if got := fmt.Sprint(report.Reads); got != want || len(report.Notes) > 0 || !report.KeepAlive {
		t.Errorf("got %+v", report)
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
