package spec

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
)

// Covers reports whether a valid pattern bears on requests with that method and path, at some host.
func Covers(pattern, method, escapedPath string) bool {
	r := newRule(pattern, Route{})
	return r.covers(method) && (r.matches(escapedPath) || r.resembles(escapedPath))
}

// foreignSyntax has what other routers give a meaning, and a pattern's path takes letter for letter.
var foreignSyntax = []struct {
	found  *regexp.Regexp
	advice string
}{
	{regexp.MustCompile(`\*|/\.\.\.$`), "write {name} for one segment, and end with a slash for all below a path"},
	{regexp.MustCompile(`/:\w+|<[^/]*>|\[[^/]*\]`), "write {name} for a segment that varies"},
	{regexp.MustCompile(`[?#]`), "a pattern cannot look at the query or the fragment, so give the path alone"},
	{regexp.MustCompile(`[\^|\\]|\.\+|\$$|\(\.?:\w+\)`), "a pattern is not a regular expression"},
	{regexp.MustCompile(`[\s\p{Z}\p{Cf}]|,/|[,;]$`), "give each pattern an item of its own, with nothing after its path"},
}

// checkIntents refuses valid patterns that would not match the requests which their author must have meant.
// It needs the name, the hosts and the instances to have been read.
func (s *Spec) checkIntents(items map[string]value) {
	for _, pattern := range slices.Sorted(maps.Keys(items)) {
		if err := s.checkIntent(pattern); err != nil {
			items[pattern].failf("%v", err)
		}
	}
}

func (s *Spec) checkIntent(pattern string) error {
	r := newRule(pattern, Route{})
	if slices.Contains([]string{"ALL", "ANY"}, r.method) || strings.ContainsAny(r.method, "*|+&") {
		return fmt.Errorf("no request has the method in %q: name one method, or leave it out for all", pattern)
	}
	if r.host != "" && !s.mayAnswerTo(r.host) {
		return fmt.Errorf("%q is only for the host %q: write a method, a space and a path that begins with a slash, "+
			"or add that host to `hosts`", pattern, r.host)
	}
	_, below, _ := strings.Cut(pattern, "/")
	for _, syntax := range foreignSyntax {
		if found := strings.TrimPrefix(syntax.found.FindString("/"+below), "/"); found != "" {
			return fmt.Errorf("%q matches only a path with the very text %q: %s; if you mean that text, percent-encode it",
				pattern, found, syntax.advice)
		}
	}
	return nil
}

// mayAnswerTo allows for any domain that the cluster may have, and any key of an instance.
func (s *Spec) mayAnswerTo(host string) bool {
	host = OneSpelling(host, s.Name, s.Hosts)
	mayHaveKey := s.Instances.ByHost() && hostPattern.MatchString(host) && strings.ContainsAny(host, ".-")
	return host == s.Name || slices.Contains(s.Hosts, host) || mayHaveKey
}
