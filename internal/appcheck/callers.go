package appcheck

// A list in `idempotency.caller` vouches that no other header or cookie holds a login. If one does, whoever repeats
// a user's key and request gets that user's saved answer.

import (
	"fmt"
	"maps"
	"net/http"
	"regexp"
	"slices"
	"strings"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/replica/app"
	"github.com/driftwell/driftwell/internal/spec"
)

// An app refuses a write that lacks its CSRF token, which names nobody.
var csrfName = regexp.MustCompile(`(?i)[cx]srf|antiforgery|verificationtoken`)

// credentials names, as a spec would, each header and cookie that could hold a login.
func credentials(header http.Header) (names []string) {
	for _, name := range slices.Sorted(maps.Keys(header)) {
		isUsual := name == "Authorization" || name == "X-Api-Key"
		if name != "Cookie" && (isUsual || exchange.CallerOf("key", http.Header{name: header[name]}) != "") {
			names = append(names, name)
		}
	}
	for _, cookie := range (&http.Request{Header: header}).Cookies() {
		names = append(names, spec.CookiePrefix+cookie.Name)
	}
	return slices.DeleteFunc(names, csrfName.MatchString)
}

// withhold removes some of those.
func withhold(header http.Header, names []string) {
	for _, name := range names {
		cookie, isCookie := strings.CutPrefix(name, spec.CookiePrefix)
		if !isCookie {
			header.Del(name)
			continue
		}
		others := slices.DeleteFunc(strings.Split(header.Get("Cookie"), ";"), func(pair string) bool {
			return strings.HasPrefix(strings.TrimSpace(pair), cookie+"=")
		})
		header.Set("Cookie", strings.TrimSpace(strings.Join(others, ";")))
		if header.Get("Cookie") == "" {
			header.Del("Cookie")
		}
	}
}

// tryCallers takes from each sample one credential that the spec does not list. The app must not mind.
func (t *trial) tryCallers(a *app.App) {
	if !t.cfg.Spec.Idempotency.NamesCaller() {
		return
	}
	binding, n, hasLogin := exchange.BindingOf(&t.cfg.Spec), t.round+1, false
	for i, sample := range slices.Concat(t.reads, t.writes) {
		header := t.client.build(sample, 1).Header
		var others []string
		for _, name := range credentials(header) {
			without := header.Clone()
			withhold(without, []string{name})
			if slices.Equal(binding.Credentials(without), binding.Credentials(header)) {
				others = append(others, name)
			}
		}
		hasLogin = hasLogin || !slices.Equal(binding.Credentials(header), binding.Credentials(nil))
		send := func(without ...string) *answer {
			sender := t.client.clone()
			sender.withheld = without
			if i < len(t.reads) {
				return sender.send(a, sample, 1)
			}
			n++
			return sender.submit(a, sample, n)
		}
		for _, name := range others {
			t.judgeCredential(sample, name, send(), send(name), send())
		}
	}
	if !hasLogin && len(binding.Caller) > 0 {
		t.find(Callers, Untested, "No sample has any of the listed headers or cookies. List the requests of a user.")
	}
	t.find(Callers, Passed, "No other header or cookie of the samples made a difference to the app.")
}

// judgeCredential takes the answers with it, without it, and with it again.
func (t *trial) judgeCredential(sample Sample, name string, with, without, again *answer) {
	var n noise
	n.learn(with, again)
	d := n.differ(with, without)
	if with.turnedDown() || with.status != again.status || d == nil && n.grain > byWord {
		t.find(Callers, Untested, fmt.Sprintf("The app does not answer %s alike each time, so it was not seen whether %s "+
			"names its caller.", sample.Request, name))
		return
	} else if d == nil {
		return
	}
	outcome := Failed
	if strings.HasPrefix(name, spec.CookiePrefix) && with.status == without.status { // It may only choose a theme.
		outcome = Untested
	}
	t.find(Callers, outcome, fmt.Sprintf("%s. If that tells users apart, one could get another's saved answer. "+
		"Add it to the list.", d.describe(sample, "a request with "+name, "one without")))
}
