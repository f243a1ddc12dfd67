package appcheck_test

import (
	"cmp"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/driftwell/driftwell/internal/appcheck"
	"github.com/driftwell/driftwell/internal/container/image"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/state/capture"
	"github.com/driftwell/driftwell/internal/testkit"
	"github.com/driftwell/driftwell/test/apps"
	"github.com/driftwell/driftwell/test/images"
)

func TestMain(m *testing.M) {
	capture.Init()
	os.Exit(m.Run())
}

// Its name is that of its file under build/, so it must differ from those of other packages' apps.
var notesApp = images.App{Name: "flawed-jotter", Package: "./internal/appcheck/testdata/jotter"}

// trialsAtOnce keeps the machine from running out of mounts and patience.
var trialsAtOnce = make(chan struct{}, 6)

var binaries sync.Map

// try derives the samples if there are none.
func try(t *testing.T, a images.App, argument, health string, samples []appcheck.Sample, env ...string) (*appcheck.Report, error) {
	return tryWith(t, func(s *spec.Spec) {
		if a.Name == images.Quaystall.Name {
			s.Disposable = []string{"quaystall.db-shm"}
		}
	}, a, argument, health, samples, env...)
}

func tryWith(t *testing.T, change func(*spec.Spec), a images.App, argument, health string, samples []appcheck.Sample, env ...string) (*appcheck.Report, error) {
	return tryConfigured(t, func(cfg *appcheck.Config) { change(&cfg.Spec) }, a, argument, health, samples, env...)
}

func tryConfigured(
	t *testing.T, change func(*appcheck.Config), a images.App, argument, health string, samples []appcheck.Sample,
	env ...string,
) (*appcheck.Report, error) {
	t.Parallel()
	trialsAtOnce <- struct{}{}
	defer func() { <-trialsAtOnce }()
	build, _ := binaries.LoadOrStore(a.Name, sync.OnceValues(func() (string, error) { return a.Binary(t.Context()) }))
	root := t.TempDir()
	if err := os.WriteFile(filepath.Join(root, "app"), testkit.Must(os.ReadFile(testkit.Must(build.(func() (string, error))()))), 0o755); err != nil {
		t.Fatal(err)
	}
	if argument == "site" {
		addSite(t, root)
	}
	s := spec.Default()
	s.Name, s.Port, s.State, s.Health, s.Readers = "test", 8080, spec.Paths{"/data"}, health, spec.ReadersLive
	s.Reads = []spec.Read{{Match: "GET /", Consistency: s.Consistency}}
	cfg := appcheck.Config{
		Spec: s, Image: &image.Image{Digest: "sha256:0", Root: root, Entrypoint: []string{"/app", argument}, Env: env},
		Samples: samples, Dir: t.TempDir(),
	}
	change(&cfg)
	if samples == nil {
		cfg.Samples = appcheck.Derive(cfg.Spec)
	}
	return appcheck.Run(t.Context(), cfg)
}

const (
	inside, first, recovers, pure = appcheck.StateInside, appcheck.WritesFirst, appcheck.Recovers, appcheck.PureReads
	snapshot, live                = appcheck.SnapshotReaders, appcheck.LiveReaders
)

// findings gives "outcome: some words of the detail" for each question that is not to pass.
type findings map[appcheck.Question]string

func (want findings) checkOutcomes(t *testing.T, report *appcheck.Report) {
	t.Helper()
	for _, f := range report.Findings {
		outcome, words, _ := strings.Cut(cmp.Or(want[f.Question], "passed"), ": ")
		if outcome != "any" && (string(f.Outcome) != outcome || !strings.Contains(f.Detail, words) || f.Detail == "") {
			t.Errorf("%s: got %s: %s\nwant %s: ...%s...", f.Question, f.Outcome, f.Detail, outcome, words)
		}
	}
}

func (want findings) check(t *testing.T, report *appcheck.Report) {
	t.Helper()
	want.checkOutcomes(t, report)
	blocking := maps.Clone(want)
	if strings.HasPrefix(want[inside], "warning: /") { // A file outside `state` is no reason against readers.
		delete(blocking, inside)
	}
	readers := spec.ReadersNone
	if len(blocking) == 0 || len(blocking) == 1 && want[live] != "" {
		readers = spec.ReadersSnapshot
	}
	if report.Readers != readers || report.LiveMayStay != (len(blocking) == 0) {
		t.Errorf("it recommends `readers: %s`, want %s; live may stay: %v", report.Readers, readers, report.LiveMayStay)
	}
}

func TestLiveReadersAreNotRecommendedForACacheThatNoSampleReaches(t *testing.T) {
	report := tryPages(t, "{request: POST /notes, body: '{n}'}, {request: GET /notes}") // GET /page has the cache
	if report.Readers != spec.ReadersSnapshot || !strings.Contains(report.Finding(live).Detail, "can vouch") {
		t.Errorf("got %+v", report)
	}
}

func TestEachFlawIsFoundAndNoOther(t *testing.T) {
	t.Parallel()
	samples := []appcheck.Sample{{Request: "POST /notes", Body: "note {n}"}, {Request: "GET /notes"}}
	for flaw, want := range map[string]findings{
		"none":                 {},
		"writes-settings":      {},
		"noisy":                {},
		"shows-uptime":         {},
		"counts-starts":        {snapshot: "failed: As it started", live: "failed: could not stay up"},
		"logs-reads":           {pure: `failed: directory "logs"`, snapshot: "failed: could not answer it", live: "failed: could not stay up"},
		"outside":              {inside: "warning: /notes. That is replicated", live: "warning: no faster"},
		"memory":               {inside: "failed: only in memory", first: "untested", recovers: "untested", snapshot: "untested", live: "untested"},
		"side-file":            {inside: "warning: /uploads. That is replicated"},
		"late":                 {first: "failed: caught up later", recovers: "untested", snapshot: "untested", live: "untested"},
		"late-until-read":      {first: "failed: caught up later", recovers: "any", snapshot: "untested", live: "any"},
		"lock-file":            {recovers: "failed: file exists", inside: "untested", first: "untested", pure: "untested", snapshot: "untested", live: "untested"},
		"rewrites-and-dies":    {recovers: "failed: the notes are corrupt", snapshot: "untested", live: "any"},
		"rewrites-and-forgets": {recovers: "failed: as it did before any write", snapshot: "untested", live: "any"},
		"counts-reads":         {pure: "failed: in a directory of its own", snapshot: "failed: could not answer it", live: `failed: "hits"`},
		"makes-sessions":       {pure: `failed: made "session-`, snapshot: "failed: could not answer it", live: "failed: could not stay up"},
		"ticks": {
			pure: "untested: no request at all", snapshot: "failed: no request at all", live: "failed: tick",
		},
		// A live reader's move may undo the temporary file, so the reason can also be that the app exited.
		"ticks-by-renaming": {
			pure: "untested: no request at all", snapshot: "failed: no request at all", live: "failed: could not stay up",
		},
		"ticks-from-the-start": {
			pure: "untested: no request at all", snapshot: "failed: no request at all", live: "failed: could not stay up",
		},

		"half-in-memory": {
			inside: "failed: only in memory", first: "untested", recovers: "untested", snapshot: "untested", live: "untested",
		},
	} {
		t.Run(flaw, func(t *testing.T) { want.check(t, testkit.Must(try(t, notesApp, flaw, "", samples))) })
	}
}

func TestRecoveryThatShowsRulesOutReadersAndNothingElse(t *testing.T) {
	t.Parallel()
	for _, length := range []string{"500ms", "1h"} {
		samples := []appcheck.Sample{{Request: "POST /job?for=" + length}, {Request: "GET /job"}, {Request: "POST /notes", Body: "{n}"}, {Request: "GET /notes"}}
		for flaw, want := range map[string]findings{
			"resumes-jobs": {},
			"fails-jobs": {
				inside: "warning: recovery", first: "untested: GET /job",
				snapshot: "failed: `failed` from a second instance", live: "failed",
			},
		} {
			t.Run(flaw+" "+length, func(t *testing.T) { want.check(t, testkit.Must(try(t, notesApp, flaw, "", samples))) })
		}
	}
}

func TestAJobThatEndsBetweenTwoLooksIsNoFlaw(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ job, read string }{
		"before the app is asked":             {"for=1h&looks=1", "GET /job"},
		"before the live reader is":           {"for=1h&looks=2", "GET /job?busy=1"},
		"leaving all as it was to begin with": {"for=2s", "GET /job?busy=1"},
	} {
		samples := []appcheck.Sample{{Request: "POST /notes", Body: "{n}"}, {Request: "POST /job?" + test.job}, {Request: test.read}, {Request: "GET /notes"}}
		t.Run(name, func(t *testing.T) { findings{}.check(t, testkit.Must(try(t, notesApp, "resumes-jobs", "", samples))) })
	}
}

func TestSessionsOutsideTheStateRuleOutReaders(t *testing.T) {
	t.Parallel()
	lost := findings{
		inside: "untested: logs users out", first: "untested", recovers: "untested",
		snapshot: "failed: sessions outside", live: "failed",
	}
	inLayer := findings{live: "warning: no faster"}
	for by, headers := range map[string]map[string]string{"cookie": nil, "token": {"Authorization": "Bearer {token}"}} {
		samples := []appcheck.Sample{
			{Request: "POST /login?by=" + by}, {Request: "POST /notes", Headers: headers, Body: "{n}"}, {Request: "GET /notes", Headers: headers},
		}
		for place, want := range map[string]findings{"memory": lost, "tmp": inLayer, "data": {}} {
			t.Run(by+" in "+place, func(t *testing.T) { want.check(t, testkit.Must(try(t, notesApp, "sessions-in-"+place, "", samples))) })
		}
	}
}

func TestABackgroundWriterThroughMmapRulesOutReaders(t *testing.T) {
	t.Parallel()
	samples := []appcheck.Sample{{Request: "POST /stalls/1/bookings", Body: `{"customer": "Ada"}`}, {Request: "GET /stalls/1"}}
	want := findings{pure: "untested: mmap", snapshot: `failed: stored through mmap into "ticks"`, live: "failed"}
	for _, period := range []string{"5ms", "2s"} {
		t.Run(period, func(t *testing.T) {
			want.check(t, testkit.Must(try(t, images.Hostile, "mmap", "/healthz", samples, apps.EnvTicker+"=mapped "+period)))
		})
	}
}

func TestAJobThatRunsAtStartUpOrAfterSetUpRulesOutReaders(t *testing.T) {
	t.Parallel()
	booking := []appcheck.Sample{{Request: "POST /stalls/1/bookings", Body: `{"customer": "Ada"}`}, {Request: "GET /stalls/1"}, {Request: "GET /tick"}}
	for ticker, needsSetUp := range map[string]bool{"written 1h": false, "written 3s": true, "mapped 20ms": true} {
		t.Run(ticker, func(t *testing.T) {
			samples, env := booking, []string{apps.EnvTicker + "=" + ticker, apps.EnvTickAtStart + "=1"}
			if needsSetUp {
				samples, env = append([]appcheck.Sample{{Request: "POST /setup"}}, samples...), append(env, apps.EnvTickWhenSetUp+"=1")
			}
			report := testkit.Must(try(t, images.Hostile, "mmap", "/healthz", samples, env...))
			if f := report.Finding(snapshot); f.Outcome != appcheck.Failed || report.Readers != spec.ReadersNone {
				t.Errorf("it recommends `readers: %s`, and says of snapshots: %s: %s", report.Readers, f.Outcome, f.Detail)
			}
		})
	}
}

func TestStoresAreToldApart(t *testing.T) {
	t.Parallel()
	samples := testkit.Must(appcheck.ParseSamples(testkit.Must(os.ReadFile("../../examples/quaystall/driftwell.requests.yaml"))))
	t.Run("quaystall", func(t *testing.T) {
		findings{}.check(t, testkit.Must(try(t, images.Quaystall, "serve", "/healthz", samples)))
	})
	for store, want := range map[string]findings{
		"journal": {},
		"mmap":    {},
		"renames": {},
		"cached":  {appcheck.LiveReaders: "failed: remembers what it has read"},
		"bolt":    {appcheck.LiveReaders: "failed: keeps a write lock"},
	} {
		t.Run(store, func(t *testing.T) { want.check(t, testkit.Must(try(t, images.Hostile, store, "/healthz", samples))) })
	}
}

func TestDisposableFilesAreOfferedOnlyIfTheyHoldNoData(t *testing.T) {
	t.Parallel()
	samples := testkit.Must(appcheck.ParseSamples(testkit.Must(os.ReadFile("../../examples/quaystall/driftwell.requests.yaml"))))
	declare := func(names ...string) func(*spec.Spec) { return func(s *spec.Spec) { s.Disposable = names } }
	t.Run("none is declared", func(t *testing.T) {
		report := testkit.Must(tryWith(t, declare(), images.Quaystall, "serve", "/healthz", samples))
		offersShm := slices.Equal(report.Disposable, []string{"quaystall.db-shm"})
		if !report.Any(appcheck.Failed) || !report.LiveMayStay || !offersShm {
			t.Errorf("got %+v", report)
		}
	})
	t.Run("the database is opened for each request", func(t *testing.T) {
		env := []string{apps.EnvReopens + "=yes", apps.EnvJournalMode + "=WAL"}
		report := testkit.Must(tryWith(t, declare(), images.Hostile, "journal", "/healthz", samples, env...))
		if !report.LiveMayStay || !slices.Equal(report.Disposable, []string{"market.db-shm"}) {
			t.Errorf("got %+v", report)
		}
	})
	t.Run("each start writes a file that no sample shows", func(t *testing.T) {
		env := []string{apps.EnvTicker + "=written 1h", apps.EnvTickAtStart + "=1"}
		report := testkit.Must(tryWith(t, declare(), images.Hostile, "mmap", "/healthz", samples, env...))
		doubts := strings.Contains(strings.Join(report.Notes, " "), "which may hold data")
		if len(report.Disposable) > 0 || report.Readers != spec.ReadersNone || !doubts {
			t.Errorf("got %+v", report)
		}
	})
	t.Run("the log is declared", func(t *testing.T) {
		report := testkit.Must(tryWith(t, declare("quaystall.db-shm", "quaystall.db-wal"), images.Quaystall, "serve", "/healthz", samples))
		if !report.Any(appcheck.Failed) || report.Readers != spec.ReadersNone {
			t.Errorf("got %+v", report)
		}
	})
	t.Run("what a job writes at each start is declared", func(t *testing.T) {
		ticks := append(slices.Clone(samples), appcheck.Sample{Request: "GET /tick"})
		report := testkit.Must(tryWith(t, declare("ticks"), images.Hostile, "mmap", "/healthz", ticks, apps.EnvTicker+"=written 1h", apps.EnvTickAtStart+"=1"))
		if report.Readers != spec.ReadersNone || strings.Contains(report.Finding(snapshot).Detail, "As it started") {
			t.Errorf("got %+v", report)
		}
	})
}

func TestWhatOnlyAStartUndoesRulesOutLiveReaders(t *testing.T) {
	samples := []appcheck.Sample{{Request: "POST /move?pause=20ms"}, {Request: "GET /coins"}}
	purse := images.App{Name: "purse", Package: "./test/apps/purse"}
	findings{live: "failed: In the middle of a write"}.check(t, testkit.Must(try(t, purse, "", "/healthz", samples)))
}

func TestASpecAloneProvesLittleButCanRefute(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		app                            images.App
		argument, health, inside, live string
	}{
		{images.Quaystall, "serve", "/healthz", "untested", "untested"},
		{images.Hostile, "cached", "/healthz", "untested", "failed: no answer changed"},
		{images.Hostile, "bolt", "/healthz", "untested", "failed: keeps a write lock"},
		{notesApp, "wrong-directory", "", "untested: /notes.db", "any"},
	} {
		want := findings{appcheck.StateInside: test.inside, appcheck.WritesFirst: "untested", appcheck.Recovers: "untested", snapshot: "untested", appcheck.LiveReaders: test.live}
		if test.app.Name != images.Quaystall.Name { // which alone has a front page
			want[pure] = "untested: turned down GET /"
		}
		t.Run(test.argument, func(t *testing.T) { want.check(t, testkit.Must(try(t, test.app, test.argument, test.health, nil))) })
	}
}

func TestAnAppThatNeverStartsGetsNoReport(t *testing.T) {
	if _, err := try(t, images.Hostile, "crashes-at-start", "", nil); err == nil || !strings.Contains(err.Error(), "as asked") {
		t.Errorf("got %v, want the app's own words", err)
	}
}

func TestSamplesAreDerivedFromPatterns(t *testing.T) {
	got := appcheck.Derive(spec.Spec{
		Reads: []spec.Read{{Match: "GET shop.example/items/{id}/{$}"}, {Match: "/files/{path...}"}}, Writes: []string{"/buy"},
	})
	if len(got) != 3 || got[0].Request != "GET /items/1/" || got[0].Headers["Host"] != "shop.example" ||
		got[1].Request != "GET /files/1" || got[2].Request != "POST /buy" {
		t.Errorf("got %+v", got)
	}
}

func FuzzParseSamples(f *testing.F) {
	for _, text := range []string{"", "- request: GET /", "- {request: GET}", "- {request: \"GET /\\r\\nX: y\"}", "- {requests: GET /}", "- request: GET /%zz"} {
		f.Add([]byte(text))
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		samples, err := appcheck.ParseSamples(text)
		if (err == nil) == (len(samples) == 0) {
			t.Errorf("got %+v, %v", samples, err)
		}
		for _, s := range samples {
			if strings.Count(s.Request, " ") != 1 || strings.ContainsAny(s.Request, "\r\n") {
				t.Errorf("%q would not be one request line", s.Request)
			}
		}
	})
}
