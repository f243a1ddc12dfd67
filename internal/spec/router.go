package spec

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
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
	// ByBody is set for a write that its body may show to be a read.
	ByBody *ByBody
}

// Router tells reads from writes. It is immutable.
//
// Its patterns have the syntax and precedence of [http.ServeMux], which checks
// them. It does its own matching because ServeMux answers some paths with a
// redirect, and what to answer is the app's business.
type Router struct {
	rules    []rule // most specific first
	fallback Route
	name     string
	hosts    []string
	digest   string
	// keyedByHost says that a request's host begins with the key of an instance.
	keyedByHost bool
}

// RoutingDigest sums up what decides whether a request is a read, and which copies may answer it. It leaves out
// the hosts, of which a record may rightly have fewer than its release. Nodes compare it, so its form must not change.
func (s Spec) RoutingDigest() string {
	sum, readers := sha256.New(), s.ReaderKind()
	if s.Outbound { // The digest has never counted the readers of such a spec.
		readers = ReadersNone
	}
	if s.Readers == ReadersAuto && !s.Stopped { // as nodes of 0.5.0 have it
		readers = ReadersAuto
	}
	fmt.Fprintf(sum, "%q %q %d", s.Consistency, readers, s.Staleness)
	for _, read := range s.Reads {
		fmt.Fprintf(sum, " read %q %q", read.Match, read.Consistency)
		if read.isByBody() {
			fmt.Fprintf(sum, " if %q %q", read.GraphQL, read.JSONRPC)
		}
	}
	for _, pattern := range s.Writes {
		fmt.Fprintf(sum, " write %q", pattern)
	}
	return hex.EncodeToString(sum.Sum(nil)[:8])
}

// Digest returns the [Spec.RoutingDigest] of the spec that r was compiled from.
func (r *Router) Digest() string { return r.digest }

// Router compiles the spec's patterns. It cannot fail on a spec from [Parse]. Every
// node does this for every service, so it leaves the costly search for conflicts to Parse.
func (s Spec) Router() (*Router, error) {
	router := &Router{fallback: Route{Write: true, Level: s.Consistency}, name: s.Name, hosts: s.Hosts, digest: s.RoutingDigest()}
	router.keyedByHost = s.Instances.ByHost()
	add := func(pattern string, route Route) error {
		if !strings.Contains(pattern, "/") {
			return fmt.Errorf("the pattern %q has no path", pattern)
		}
		router.rules = append(router.rules, newRule(pattern, route))
		return nil
	}
	for _, read := range s.Reads {
		if err := add(read.Match, s.routeOf(read)); err != nil {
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

// ForeignHost returns a host that a pattern names and that is not the service's, or "" if there is none.
func (r *Router) ForeignHost() string {
	for _, rule := range r.rules {
		if rule.host != "" && r.ownHost(rule.host) != r.name && !slices.Contains(r.hosts, rule.host) {
			return rule.host
		}
	}
	return ""
}

// Route classifies a request by its method, host and path.
//
// A write taken for a read could be lost, and a read at too weak a level be stale. So a request gets
// the strictest route of its path as it was sent, and of each of its [otherReadings].
func (r *Router) Route(req *http.Request) Route {
	host := CanonicalHost(req.Host)
	if !r.keyedByHost {
		return r.routeAt(host, req)
	}
	route := r.routeAt(withoutKey(host, r.hosts), req)
	if !slices.ContainsFunc(r.rules, func(other rule) bool { return other.host == host }) {
		return route
	}
	return r.strictest(route, r.routeAt(host, req))
}

func (r *Router) routeAt(host string, req *http.Request) Route {
	sent := cmp.Or(req.URL.EscapedPath(), "/")
	route := r.match(req.Method, host, sent)
	if route == r.fallback {
		return route
	} else if (!route.Write || route.ByBody != nil) && (overridesMethod(req) || hasHopNumber(req.URL)) {
		return r.fallback
	}
	for reading := range otherReadings(req.URL.Path) {
		cleaned := url.URL{Path: cleanPath(reading)}
		if other := cleaned.EscapedPath(); other != sent {
			route = r.strictest(route, r.match(req.Method, host, other))
		}
	}
	return route
}

// overridesMethod reports whether a request has one of the usual ways of asking an app to take it for another method.
func overridesMethod(req *http.Request) bool {
	for name := range req.Header {
		if strings.Contains(name, "ethod") && methodOverride.MatchString(name) {
			return true
		}
	}
	for pair := range strings.FieldsFuncSeq(req.URL.RawQuery, func(r rune) bool { return r == '&' || r == ';' }) {
		// PHP ends a name at NUL, drops spaces before it, and reads a dot as an underscore.
		name, _, _ := strings.Cut(pair, "=")
		name, _, _ = strings.Cut(name, "%00")
		if name = strings.TrimLeft(unescape(name), "+ "); name == "_method" || name == ".method" {
			return true
		}
	}
	return false
}

// methodOverride allows any punctuation, which CGI does not tell apart.
var methodOverride = regexp.MustCompile(`(?i)^x.(http.method|(http.)?method.override)$`)

// strictest returns a route that is right for a request, whichever of two the app takes it for.
func (r *Router) strictest(a, b Route) Route {
	switch {
	case a.Write != b.Write, a.Queue != b.Queue, a.ByBody != b.ByBody:
		return r.fallback
	case a.Level == consistency.Static:
		return b
	case a.Level == b.Level, b.Level == consistency.Eventual, b.Level == consistency.Static:
		return a
	case a.Level == consistency.Eventual:
		return b
	}
	a.Level = consistency.Linearizable // which meets every level
	return a
}

var pathParameters = regexp.MustCompile(`;[^/]*`)

// otherReadings yields what apps may take a decoded path to mean, before it is cleaned.
// Some take a backslash for a slash, the "a" in "//a/b" for a host, or drop the ";c" of "/b;c".
// Python takes the last bytes of a request's target for white space, if they are that in Latin-1.
func otherReadings(decoded string) iter.Seq[string] {
	return func(yield func(string) bool) {
		readings := append(make([]string, 0, 8), decoded)
		if trimmed := trimLatinSpace(decoded); trimmed != decoded {
			readings = append(readings, trimmed)
		}
		if strings.Contains(decoded, `\`) {
			for _, reading := range readings {
				readings = append(readings, strings.ReplaceAll(reading, `\`, "/"))
			}
		}
		if strings.Contains(decoded, ";") {
			for _, reading := range readings {
				readings = append(readings, pathParameters.ReplaceAllString(reading, ""))
			}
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

func trimLatinSpace(text string) string {
	for strings.HasSuffix(text, "\x85") || strings.HasSuffix(text, "\xa0") {
		text = text[:len(text)-1]
	}
	return text
}

// match returns the route of the most specific rule that matches, made as strict as any more specific one that the request resembles.
// A rule for the request's host is also made as strict as the best for every host, unless it is the narrower in method and path too.
func (r *Router) match(method, host, escapedPath string) Route {
	var best *rule
	var others []Route
	for i := range r.rules {
		rule := &r.rules[i]
		isAlias := rule.host != "" && rule.host != host
		if !rule.covers(method) || isAlias && r.ownHost(rule.host) != r.ownHost(host) || best != nil && rule.host == host {
			continue
		}
		matches := rule.matches(escapedPath)
		if matches && !isAlias && best == nil {
			best = rule
		} else if (matches || rule.resembles(escapedPath)) && (best == nil || isAlias || !rule.contains(best)) {
			others = append(others, rule.route)
		}
		if matches && rule.host == "" {
			break
		}
	}
	if best == nil {
		return r.fallback
	}
	route := best.route
	for _, other := range others {
		route = r.strictest(route, other)
	}
	return route
}

func (r *Router) ownHost(host string) string { return OneSpelling(host, r.name, r.hosts) }

// OneSpelling returns a host in a form that is the same at every site and port.
// A service's name is one host, with the cluster's domain or without, unless that is among its hosts.
func OneSpelling(host, name string, hosts []string) string {
	host = CanonicalHost(host)
	if len(host) > len(name) && host[len(name)] == '.' && strings.HasPrefix(host, name) && !slices.Contains(hosts, host) {
		return name
	}
	return host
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

func (r *rule) covers(method string) bool {
	if method == http.MethodHead && r.method == http.MethodGet {
		method = http.MethodGet
	}
	return r.method == "" || r.method == method
}

// contains reports whether r matches every method and path that another rule does, given that some request fits both.
func (r *rule) contains(other *rule) bool {
	if r.methodRank() < other.methodRank() {
		return false
	}
	for i, s := range r.segments {
		if i == len(other.segments) || s.kind < other.segments[i].kind {
			return false
		}
	}
	return true
}

func (r *rule) matches(escapedPath string) bool {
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

// resembles is matches for an app that minds neither case nor a final slash, as Express does not. It may
// also take "/order.json" for "/order", as Rails does, or "/order.php/7" for "/order.php", as PHP does.
func (r *rule) resembles(escapedPath string) bool {
	rest := strings.TrimPrefix(escapedPath, "/")
	for i, want := range r.segments {
		if want.kind == anyRest {
			return true
		}
		var text string
		text, rest, _ = strings.Cut(rest, "/")
		if want.kind == anySegment {
			if text == "" {
				return false
			}
			continue
		}
		isLast, dot := i == len(r.segments)-1, strings.LastIndexByte(text, '.')
		if !spellsInAnyCase(text, want.text) && (!isLast || dot <= 0 || !spellsInAnyCase(text[:dot], want.text)) {
			return false
		}
		if isLast && strings.Contains(want.text, ".") {
			return true
		}
	}
	return rest == ""
}

// spellsInAnyCase allows for a letter whose other case takes three times the bytes.
func spellsInAnyCase(escaped, plain string) bool {
	return len(escaped) <= 3*len("%00")*len(plain) && strings.EqualFold(unescape(escaped), plain)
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
	s.count++
	if s.count > maxPatterns {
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
