package spec

import (
	"cmp"
	"fmt"
	"iter"
	"net"
	"net/http"
	"net/url"
	"path"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/driftwell/driftwell/internal/consistency"
)

// Route is what the spec says of one request.
type Route struct {
	Write bool
	// Level is the read's own level, or the service's for a write.
	Level consistency.Level
	Queue Queue
}

// Router tells reads from writes. It is immutable.
//
// Its patterns have the syntax and precedence of [http.ServeMux], which checks
// them. It does its own matching because ServeMux answers some paths with a
// redirect, and what to answer is the app's business.
type Router struct {
	rules    []rule // most specific first
	fallback Route
}

// Router compiles the spec's patterns. It cannot fail on a spec from [Parse]. Every
// node does this for every service, so it leaves the costly search for conflicts to Parse.
func (s Spec) Router() (*Router, error) {
	router := &Router{fallback: Route{Write: true, Level: s.Consistency}}
	add := func(pattern string, route Route) error {
		if !strings.Contains(pattern, "/") {
			return fmt.Errorf("the pattern %q has no path", pattern)
		}
		router.rules = append(router.rules, newRule(pattern, route))
		return nil
	}
	for _, read := range s.Reads {
		if err := add(read.Match, Route{Level: read.Consistency}); err != nil {
			return nil, err
		}
	}
	for _, pattern := range s.Writes {
		if err := add(pattern, Route{Write: true, Level: s.Consistency, Queue: s.Queues[pattern]}); err != nil {
			return nil, err
		}
	}
	slices.SortStableFunc(router.rules, compareRules)
	return router, nil
}

// Route classifies a request by its method, host and path.
//
// A write taken for a read could be lost, so a request is a read only if it is one
// both as it was sent and in each of its [otherReadings]. The same goes for a queued write.
func (r *Router) Route(req *http.Request) Route {
	host, sent := CanonicalHost(req.Host), cmp.Or(req.URL.EscapedPath(), "/")
	route := r.match(req.Method, host, sent)
	if route.Write && route.Queue == "" {
		return route
	}
	for reading := range otherReadings(req.URL.Path) {
		cleaned := url.URL{Path: cleanPath(reading)}
		if other := cleaned.EscapedPath(); other != sent {
			if then := r.match(req.Method, host, other); then.Write != route.Write || then.Queue != route.Queue {
				return r.fallback
			}
		}
	}
	return route
}

var pathParameters = regexp.MustCompile(`;[^/]*`)

// otherReadings yields what apps may take a decoded path to mean, before it is cleaned.
// Some take a backslash for a slash, the "a" in "//a/b" for a host, or drop the ";c" of "/b;c".
func otherReadings(decoded string) iter.Seq[string] {
	return func(yield func(string) bool) {
		readings := append(make([]string, 0, 3), decoded)
		if strings.Contains(decoded, `\`) {
			readings = append(readings, strings.ReplaceAll(decoded, `\`, "/"))
		}
		if strings.Contains(decoded, ";") {
			readings = append(readings, pathParameters.ReplaceAllString(decoded, ""))
		}
		for _, reading := range readings {
			if !yield(reading) {
				return
			}
			if strings.HasPrefix(reading, "//") {
				if _, below, _ := strings.Cut(strings.TrimLeft(reading, "/"), "/"); !yield("/" + below) {
					return
				}
			}
		}
	}
}

func (r *Router) match(method, host, escapedPath string) Route {
	for i := range r.rules {
		if rule := &r.rules[i]; rule.matches(method, host, escapedPath) {
			return rule.route
		}
	}
	return r.fallback
}

// CanonicalHost returns a Host header's name in lower case, without a port or
// a final dot.
func CanonicalHost(host string) string {
	if strings.Contains(host, ":") {
		if name, _, err := net.SplitHostPort(host); err == nil {
			host = name
		}
	}
	return strings.ToLower(strings.TrimSuffix(host, "."))
}

func cleanPath(p string) string {
	cleaned := path.Clean(cmp.Or(p, "/"))
	if strings.HasSuffix(p, "/") && cleaned != "/" {
		return cleaned + "/"
	}
	return cleaned
}

// segmentKind is ordered from the most specific to the least.
type segmentKind int

const (
	literal    segmentKind = iota // "name", or the empty one that "{$}" stands for
	anySegment                    // "{name}"
	anyRest                       // "{name...}", or a final slash
)

type segment struct {
	kind segmentKind
	text string
}

type rule struct {
	method, host string
	segments     []segment
	route        Route
}

// newRule takes apart a pattern that ServeMux has accepted.
func newRule(pattern string, route Route) rule {
	r := rule{route: route}
	if i := strings.IndexAny(pattern, " \t"); i >= 0 {
		r.method, pattern = pattern[:i], strings.TrimLeft(pattern[i:], " \t")
	}
	host, rest, _ := strings.Cut(pattern, "/")
	r.host = strings.ToLower(host)
	for text := range strings.SplitSeq(rest, "/") {
		switch {
		case text == "{$}":
			r.segments = append(r.segments, segment{kind: literal})
		case text == "" || strings.HasSuffix(text, "...}") && text[0] == '{':
			r.segments = append(r.segments, segment{kind: anyRest})
		case text[0] == '{':
			r.segments = append(r.segments, segment{kind: anySegment})
		default:
			r.segments = append(r.segments, segment{kind: literal, text: unescape(text)})
		}
	}
	return r
}

// compareRules puts the more specific of two rules first. Rules that match the
// same request and do not conflict agree on that in method and in path, so it
// does not matter which of the two is looked at first.
func compareRules(a, b rule) int {
	return cmp.Or(
		cmp.Compare(b.host, a.host),
		cmp.Compare(a.methodRank(), b.methodRank()),
		slices.CompareFunc(a.segments, b.segments, func(a, b segment) int { return cmp.Compare(a.kind, b.kind) }),
	)
}

func (r *rule) methodRank() int {
	switch r.method {
	case "":
		return 2
	case http.MethodGet: // which also matches HEAD
		return 1
	}
	return 0
}

func (r *rule) matches(method, host, escapedPath string) bool {
	if method == http.MethodHead && r.method == http.MethodGet {
		method = http.MethodGet
	}
	if r.method != "" && r.method != method || r.host != "" && r.host != host {
		return false
	}
	rest, more := strings.CutPrefix(escapedPath, "/")
	for _, want := range r.segments {
		if !more || want.kind == anyRest {
			return more
		}
		var text string
		text, rest, more = strings.Cut(rest, "/")
		if want.kind == anySegment && text == "" || want.kind == literal && !spells(text, want.text) {
			return false
		}
	}
	return !more
}

// spells reports whether escaped stands for plain. It spends little on a long one.
func spells(escaped, plain string) bool {
	return len(escaped) <= len("%00")*len(plain) && unescape(escaped) == plain
}

func unescape(text string) string {
	if plain, err := url.PathUnescape(text); err == nil {
		return plain
	}
	return text
}

// patternSet holds patterns that are well formed and free of conflicts.
type patternSet struct {
	mux   http.ServeMux
	count int
}

// Each pattern is compared with every other, and then with each request.
const maxPatterns, maxPatternBytes = 500, 256

func (s *patternSet) add(pattern string) error {
	if s.count++; s.count > maxPatterns {
		return fmt.Errorf("a spec may have at most %d patterns in reads and writes together", maxPatterns)
	}
	if len(pattern) > maxPatternBytes {
		return fmt.Errorf("a pattern may have at most %d bytes", maxPatternBytes)
	}
	if err := register(new(http.ServeMux), pattern); err != nil {
		reason := strings.TrimPrefix(err.Error(), fmt.Sprintf("parsing %q: ", pattern))
		return fmt.Errorf("%q is not a pattern such as \"GET /items/{id}\": %s", pattern, reason)
	}
	if method := newRule(pattern, Route{}).method; method != strings.ToUpper(method) {
		return fmt.Errorf("the method in %q must be in capitals", pattern)
	}
	err := register(&s.mux, pattern)
	if err == nil {
		return nil
	}
	// ServeMux's own message points into Go source, so take only the other pattern from it.
	_, rest, _ := strings.Cut(err.Error(), ") conflicts with pattern ")
	other, _ := strconv.QuotedPrefix(rest)
	return fmt.Errorf("%q conflicts with %s: some request matches both, and neither is more specific", pattern, cmp.Or(other, "an earlier pattern"))
}

// register turns the panic with which ServeMux refuses a pattern into an error.
func register(mux *http.ServeMux, pattern string) (err error) {
	defer func() {
		if refusal := recover(); refusal != nil {
			err = fmt.Errorf("%v", refusal)
		}
	}()
	mux.Handle(pattern, http.NotFoundHandler())
	return nil
}
