package spec

import (
	"slices"
	"strings"

	"github.com/driftwell/driftwell/internal/consistency"
)

// HomeIn returns the one host at which browsers are served, in a cluster with that domain, which must be canonical.
// It is empty if browsers may use any host. Their session reads are then linearizable, since each host has its own
// cookies.
func (s *Spec) HomeIn(domain string) string {
	switch {
	case s.LinearizableBrowsers || s.HasInstances() || !s.HasSessionReads():
		return ""
	case s.Home != "" && s.AnswersTo(s.Home, domain):
		return s.Home
	case s.Home != "": // Another service has taken that host, so browsers must not be sent there.
		return ""
	case len(s.Hosts) == 0:
		return s.Name + "." + domain
	case len(s.Hosts) == 1:
		return s.Hosts[0]
	}
	return ""
}

// AnswersTo reports whether a host is the service's, in a cluster with that domain.
func (s *Spec) AnswersTo(host, domain string) bool {
	return host == s.Name || host == s.Name+"."+domain || slices.Contains(s.Hosts, host)
}

// HasSessionReads reports whether a client's token decides who may answer any of the service's reads.
func (s *Spec) HasSessionReads() bool {
	return slices.ContainsFunc(s.Reads, func(r Read) bool { return r.Consistency.HasSession() })
}

// movesHome reports whether s and next disagree on where browsers are served, whatever the cluster's domain.
func (s *Spec) movesHome(next *Spec) bool {
	const anyDomain = "*"
	return s.HomeIn(anyDomain) != next.HomeIn(anyDomain)
}

// checkHome leaves the part after the service's name to the cluster, which alone knows its domain.
func (s *Spec) checkHome(home value) {
	switch {
	case s.Home == "":
	case s.LinearizableBrowsers:
		home.failf("with `browsers: linearizable` there is no home; remove one of the two")
	case !s.AnswersTo(s.Home, strings.TrimPrefix(s.Home, s.Name+".")):
		home.failf("%q is not this service's; add it to `hosts`", s.Home)
	}
}

func parseBrowsers(text string) (linearizable bool, err error) {
	level, err := oneOf(text, "a level for browsers", consistency.Session, consistency.Linearizable)
	return level == consistency.Linearizable, err
}
