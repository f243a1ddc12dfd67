package check_test

import (
	"cmp"
	"context"
	"errors"
	"net/http/httptest"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/driftwell/driftwell/test/check"
	"github.com/driftwell/driftwell/test/load"
)

// busyMix makes the rare things common, so that a short run meets every bug many times.
var busyMix = load.Mix{
	Writes: 0.3, ReadAfterWrite: 0.7, Rereads: 0.3, Boards: 0.3, Hops: 0.2, Browsers: 0.3, Unkeyed: 0.2, Twins: 0.1,
	Reckless: 0.2, Invalid: 0.05, Forged: 0.03, Replays: 0.15, Reuses: 0.15,
}

// runsAtOnce keeps the fakes from starving each other of CPU.
var runsAtOnce = make(chan struct{}, 6)

func record(t *testing.T, f *fake) *load.Record {
	t.Helper()
	runsAtOnce <- struct{}{}
	defer func() { <-runsAtOnce }()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	config := load.Config{
		Path: filepath.Join(t.TempDir(), "record"), Level: f.level, Staleness: fakeLag, Rate: 1500, Mix: busyMix,
		MaxInFlight: 200, // the fake sheds no load, so a large backlog would never drain
	}
	if f.bug == stopsReplicating {
		config.Patience = 3 * time.Second
	}
	for _, site := range []string{"west", "east"} {
		server := httptest.NewServer(f.gateway(site))
		defer server.Close()
		config.Gateways = append(config.Gateways, load.Gateway{Site: site, URL: server.URL})
	}
	run, err := load.Start(ctx, config)
	if err != nil {
		t.Fatal(err)
	}
	t.Log("seed", run.Seed())
	if err := errors.Join(run.AwaitWrites(ctx, 500), run.Finish()); err != nil && f.bug == "" {
		t.Fatal(err)
	}
	r, err := load.ReadFile(config.Path)
	if err != nil {
		t.Fatal(err)
	}
	return r
}

func judge(t *testing.T, r *load.Record, options check.Options) *check.Report {
	t.Helper()
	report, err := check.Record(t.Context(), r, options)
	if err != nil {
		t.Fatal(err)
	}
	return report
}

func wantBroken(t *testing.T, report *check.Report, rules ...check.Rule) {
	t.Helper()
	for _, rule := range rules {
		if !report.Broke(rule) {
			t.Errorf("at level %s, %s was not found broken; found: %v", report.Level, rule, report.Err())
		}
	}
}

// Each level passes its own check, and fails those of the guarantees that it lacks.
func TestLevels(t *testing.T) {
	t.Parallel()
	type claims map[string][]check.Rule
	anyStale := claims{
		"read-your-writes": {check.ReadYourWrites},
		"monotonic-reads":  {check.MonotonicReads},
		"session":          {check.ReadYourWrites, check.MonotonicReads},
		"causal":           {check.ReadYourWrites, check.MonotonicReads},
		"sequential":       {check.ReadYourWrites, check.MonotonicReads},
		"linearizable":     {check.Linearizable, check.LinearizablePerKey},
	}
	for level, falseClaims := range map[string]claims{
		"linearizable":        nil,
		"sequential":          {"linearizable": {check.Linearizable}},
		"causal":              {"linearizable": {check.Linearizable}},
		"session":             {"bounded-staleness": {check.BoundedStaleness}},
		"read-your-writes":    {"monotonic-reads": {check.MonotonicReads}},
		"monotonic-reads":     {"read-your-writes": {check.ReadYourWrites}},
		"monotonic-writes":    {"session": {check.ReadYourWrites}},
		"writes-follow-reads": {"session": {check.ReadYourWrites}},
		"bounded-staleness":   {"bounded-staleness": {check.BoundedStaleness}},
		"eventual":            anyStale,
	} {
		t.Run(level, func(t *testing.T) {
			t.Parallel()
			r := record(t, newFake(level, ""))
			if err := judge(t, r, check.Options{}).Err(); err != nil {
				t.Errorf("false alarm: %v", err)
			}
			for claimed, rules := range falseClaims {
				wantBroken(t, judge(t, r, check.Options{Level: claimed, Staleness: fakeLag / 10}), rules...)
			}
		})
	}
}

func TestPlantedBugsAreFound(t *testing.T) {
	t.Parallel()
	for _, planted := range []struct {
		bug   bug
		level string
		rules []check.Rule
	}{
		{rollsBack, "eventual", []check.Rule{check.Saved, check.NeverRolledBack, check.WriteOrder}},
		{rollsBack, "monotonic-writes", []check.Rule{check.MonotonicWrites}},
		{rollsBack, "writes-follow-reads", []check.Rule{check.WritesFollowReads}},
		{showsUncommitted, "", []check.Rule{check.NeverRolledBack}},
		{tearsBoards, "", []check.Rule{check.NeverRolledBack}},
		{dropsFromListing, "eventual", []check.Rule{check.OneHistory}},
		{forgetsKeys, "", []check.Rule{check.AtMostOnce, check.SameReplay, check.KeyIsPrivate}},
		{runsRefused, "", []check.Rule{check.RefusedIsVoid, check.AtMostOnce}},
		{runsRefusedKeyed, "", []check.Rule{check.RefusedIsVoid}},
		{runsDoubtfulLater, "", []check.Rule{check.DoubtIsFinal}},
		{doubtsAnswered, "", []check.Rule{check.DoubtIsFinal}},
		{changesReplay, "", []check.Rule{check.SameReplay}},
		{hidesReplay, "", []check.Rule{check.SameReplay}},
		{dropsAnswers, "", []check.Rule{check.SameReplay}},
		{ignoresBody, "", []check.Rule{check.KeyIsPrivate}},
		{ignoresCaller, "", []check.Rule{check.KeyIsPrivate}},
		{omitsRetryAfter, "", []check.Rule{check.Contract}},
		{omitsKey, "", []check.Rule{check.Contract}},
		{omitsServedBy, "", []check.Rule{check.Contract}},
		{omitsErrorToken, "", []check.Rule{check.Contract}},
		{plainErrors, "", []check.Rule{check.Contract}},
		{trustsTokens, "", []check.Rule{check.Contract}},
		{resetsErrorToken, "session", []check.Rule{check.ReadYourWrites}},
		{omitsCookie, "session", []check.Rule{check.ReadYourWrites}},
		{tearsState, "", []check.Rule{check.AppAnswers}},
		{stopsReplicating, "eventual", []check.Rule{check.Converges}},
	} {
		t.Run(string(planted.bug), func(t *testing.T) {
			t.Parallel()
			r := record(t, newFake(cmp.Or(planted.level, "linearizable"), planted.bug))
			wantBroken(t, judge(t, r, check.Options{AppMayFail: true}), planted.rules...)
		})
	}
}

func TestNoVerdictIsNotAPass(t *testing.T) {
	t.Parallel()
	r := record(t, newFake("linearizable", ""))
	wantBroken(t, judge(t, r, check.Options{MinWrites: 1_000_000}), check.EnoughEvidence)
	wantBroken(t, judge(t, r, check.Options{MinReads: 1_000_000}), check.EnoughEvidence)
	if _, err := check.Record(t.Context(), r, check.Options{Timeout: time.Nanosecond}); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("a check that timed out gave %v", err)
	}
	if _, err := check.Record(t.Context(), r, check.Options{Level: "strong"}); err == nil {
		t.Error("an unknown level passed")
	}
	r.Complete, r.Final = false, nil
	wantBroken(t, judge(t, r, check.Options{}), check.EnoughEvidence)
}

func TestWaitsRunFromWhenRequestsWereDue(t *testing.T) {
	const s = time.Second
	good := load.Timed | load.Fits
	r := &load.Record{
		Header: load.Header{Level: "eventual", Gateways: []load.Gateway{{Site: "west"}, {Site: "east"}}},
		Attempts: []load.Attempt{
			{Request: 1, Kind: load.Write, Traits: good, Status: 201, Done: 1 * s, ServedBy: "west"},
			{Request: 2, Kind: load.Write, Traits: load.Timed, Fate: load.Lost, Due: 2 * s, Sent: 3 * s, Done: 4 * s},
			{Request: 2, Kind: load.Write, Traits: good, Status: 201, Due: 2 * s, Sent: 5 * s, Done: 8 * s, Gateway: 1, ServedBy: "east"},
			{Request: 3, Kind: load.Write, Traits: load.Timed, Status: 409, Code: "in-doubt", Due: 9 * s, Sent: 9 * s, Done: 10 * s},
			{Request: 3, Kind: load.Write, Traits: load.Fits, Status: 201, Due: 9 * s, Sent: 11 * s, Done: 12 * s},
		},
	}
	report := judge(t, r, check.Options{})
	west := report.Waits[slices.IndexFunc(report.Waits, func(w check.SiteWaits) bool { return w.Site == "west" })]
	want := check.Spread{Count: 3, Unanswered: 1, Mean: 7 * s / 2, P50: 6 * s, P90: check.Forever, P99: check.Forever, Max: check.Forever}
	if west.Spread != want || west.ServedBy["east"] != 1 || report.Lateness.Max != s {
		t.Errorf("waits are wrong:\n%v", report.Summary)
	}
	if gap := report.Gaps["west"][0]; gap != (check.Gap{Start: s, Length: 7 * s}) {
		t.Errorf("the longest gap is %+v", gap)
	}
}
