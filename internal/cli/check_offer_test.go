package cli

import (
	"strings"
	"testing"

	"github.com/driftwell/driftwell/internal/appcheck"
	"github.com/driftwell/driftwell/internal/consistency"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/testkit"
)

func TestWhatCheckWritesIntoASpec(t *testing.T) {
	const (
		base   = "# Ours.\nname: shop\nimage: shop.tar # built by CI\nport: 80\nstate: /data\n"
		static = "reads:\n  - GET /\n  - {match: GET /static/, consistency: static}\n"
		chosen = "consistency: linearizable\nkeep_alive: false\n"
	)
	report := func(outcome appcheck.Outcome, readers spec.Readers) *appcheck.Report {
		return &appcheck.Report{
			Findings: []appcheck.Finding{
				{Question: appcheck.StateInside, Outcome: outcome, Required: true},
				{Question: appcheck.WritesFirst}, {Question: appcheck.Recovers},
			},
			Readers: readers, KeepAlive: true, Reads: []spec.Read{{Match: "GET /static/", Consistency: consistency.Static}},
		}
	}
	unrefuted := report(appcheck.Passed, spec.ReadersSnapshot)
	unrefuted.LiveMayStay = true
	levelAt := func(pattern string) string {
		return chosen + "reads:\n  - {match: " + pattern + ", consistency: linearizable} # never static\n"
	}
	for name, c := range map[string]struct {
		report      *appcheck.Report
		lines, want string
	}{
		"all": {
			unrefuted, "reads: [GET /]\n",
			static + "consistency: session # a client that returns its token sees its own writes\n" +
				"readers: snapshot\nkeep_alive: true\n",
		},
		"but live readers that were vouched for": {
			unrefuted, chosen + "readers: live\nreads: [GET /]\n", chosen + "readers: live\n" + static,
		},
		"but what was chosen": {
			unrefuted, chosen + "readers: none\nreads: [GET /, GET /static/]\n",
			chosen + "readers: none\n" + static,
		},
		"but unfit readers": {
			report(appcheck.Passed, spec.ReadersSnapshot), chosen + "readers: live\nreads: [GET /]\n",
			chosen + "readers: snapshot\n" + static,
		},
		"at a route with a level": {
			report(appcheck.Passed, spec.ReadersNone), levelAt("GET /static/"), levelAt("GET /static/"),
		},
		"below such a route": {report(appcheck.Passed, spec.ReadersNone), levelAt("GET /"), levelAt("GET /")},
		"without samples": {
			report(appcheck.Untested, spec.ReadersNone), "readers: live\nreads: [GET /]\n",
			"readers: live\n" + static + "keep_alive: true\n",
		},
		"for an app that loses data": {report(appcheck.Failed, spec.ReadersNone), "", ""},
	} {
		sh := newShell(t)
		sh.write("shop.yaml", base+c.lines)
		file := testkit.Must(readSpec(sh.path("shop.yaml")))
		testkit.Check(t, newOffer(file, c.report).writeInto(file))
		if got := testkit.Must(readSpec(file.path)).text; strings.TrimPrefix(got, base) != c.want {
			t.Errorf("%s: the spec is\n%s", name, got)
		}
	}
}
