package appcheck

import (
	"fmt"
	"net/http"
	"slices"

	"github.com/driftwell/driftwell/internal/consistency"
	"github.com/driftwell/driftwell/internal/spec"
)

func isStatic(read spec.Read) bool { return read.Consistency == consistency.Static }

// askAboutKeys adds a question for each further key by which the spec vouches for its HTTP servers.
func (r *Report) askAboutKeys(declared spec.Spec) {
	if slices.ContainsFunc(declared.Reads, isStatic) {
		r.ask(StaticRoutes, "Do its `static` routes depend on the release alone?")
	}
	if declared.KeepAlive {
		r.ask(KeepsAlive, "Is it fit for `keep_alive`?")
	}
	if declared.Idempotency.NamesCaller() && declared.ServesHTTP() {
		r.ask(Callers, "Does `idempotency.caller` list all that names a caller?")
	}
}

// ask adds a required question, unless the report has it.
func (r *Report) ask(q Question, title string) {
	if !slices.ContainsFunc(r.Findings, func(f Finding) bool { return f.Question == q }) {
		r.Findings = append(r.Findings, Finding{Question: q, Title: title, Required: true})
	}
}

// addUntried reports as untested what the spec vouches for, and no trial has reached.
func (r *Report) addUntried(declared spec.Spec) {
	r.askAboutKeys(declared)
	for _, f := range r.Findings {
		if f.Outcome == "" {
			r.find(f.Question, Untested, "The samples have no HTTP requests.")
		}
	}
}

// staticProbe is a request that one of the spec's static routes serves, with what a user got for it.
type staticProbe struct {
	Sample
	req   *http.Request
	got   *answer
	noise noise
}

// tryStated tests the spec's own static routes, by the samples and the files that their pages load.
// It sends the sample writes, so it comes after all else that the survey asks.
func (s *survey) tryStated() {
	if !slices.ContainsFunc(s.cfg.Spec.Reads, isStatic) {
		if len(s.offered) > 0 {
			s.sendWrites(func() {})
		}
		return
	}
	fail := func(seen string) {
		s.find(StaticRoutes, Failed, seen+". Gateways would give everybody one copy until the next release. "+
			"Give that route another level.")
	}
	var probes []staticProbe
	for i, sample := range slices.Concat(s.reads, s.crawled) {
		req, err := s.client.parse(sample)
		if err != nil || s.router.Route(req).Level != consistency.Static {
			continue
		}
		if i < len(s.reads) && s.covered[i].shown() {
			fail("The answer to " + sample.Request + " changed with the sample writes")
		}
		p := staticProbe{Sample: sample, req: req, got: s.client.send(s.app, sample, 1)}
		p.noise.learn(p.got, s.client.send(s.app, sample, 1))
		if d := p.noise.differ(p.got, newClient().send(s.app, s.client.withoutCredentials(sample), 1)); d != nil {
			fail(d.describe(sample, "a user's request", "a stranger's"))
		}
		probes = append(probes, p)
	}
	s.sendWrites(func() {
		for _, p := range probes {
			if d := p.noise.differ(p.got, s.client.send(s.app, p.Sample, 1)); d != nil {
				fail(d.describe(p.Sample, "before the sample writes", "after one of them"))
			}
		}
	})
	for _, read := range s.cfg.Spec.Reads {
		reaches := func(p staticProbe) bool {
			isComparable := !p.got.turnedDown() && p.noise.grain == byWord && !p.noise.drowns(p.got)
			return isComparable && spec.Covers(read.Match, p.req.Method, p.req.URL.EscapedPath())
		}
		if isStatic(read) && (len(s.writes) == 0 || !slices.ContainsFunc(probes, reaches)) {
			s.find(StaticRoutes, Untested,
				fmt.Sprintf("%s needs a sample read that gets a file from it, and some sample write.", read.Match))
		}
	}
	s.find(StaticRoutes, Passed, fmt.Sprintf(
		"Each of %d requests got the same for a user and a stranger, and after the sample writes.", len(probes)))
}
