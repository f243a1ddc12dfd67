package requestlog

import (
	"regexp"
	"strings"
)

const (
	maxSegments, maxParameters = 8, 6
	maxNameBytes               = 32
	hidden                     = "*"
)

var (
	methodName = regexp.MustCompile(`^[A-Z]{3,12}$`)
	// plainName matches what a programmer or an author would call something: "api", "v2", "Main_Page", "getUser",
	// "index.php". Random letters seldom pass, since a capital needs two small letters after it.
	plainName = regexp.MustCompile(
		`^(v\d\d?|[._]?([A-Z]?[a-z]{2,15}|[a-z])([-_.:][A-Z]?[a-z]{2,15}|[A-Z][a-z]{2,15}){0,3})$`)
	// leadsToSecret matches the segments after which apps put a credential, whatever that looks like.
	leadsToSecret = regexp.MustCompile(`(?i)token|secret|key|passw|reset|invit|share|hook|session|verif|confirm|magic|^s$`)
)

// Route returns a request's method, path and names of parameters, such as "GET /orders/*/items?page". A path can hold
// a credential, so every part that is not plainly a name is hidden. The result is short, and printable ASCII.
func Route(method, target string) string {
	if !methodName.MatchString(method) {
		method = hidden
	}
	path, query, _ := strings.Cut(target, "?")
	route := append([]byte(method), ' ')
	count, isSecret := 0, false
	for segment := range strings.SplitSeq(strings.TrimPrefix(path, "/"), "/") {
		count++
		if count > maxSegments {
			route = append(route, "/**"...)
			break
		}
		shown := segment
		if segment != "" && (isSecret || !isPlain(segment)) {
			shown = hidden
		}
		route = append(append(route, '/'), shown...)
		isSecret = isSecret || leadsToSecret.MatchString(segment[:min(len(segment), 2*maxNameBytes)])
	}
	if names := parameterNames(query); len(names) > 0 {
		route = append(append(route, '?'), strings.Join(names, "&")...)
	}
	return string(route)
}

// parameterNames leaves out a parameter that has no "=", since that is a value.
func parameterNames(query string) (names []string) {
	pairs := strings.SplitN(query, "&", maxParameters+1)
	for _, pair := range pairs[:min(len(pairs), maxParameters)] {
		if name, _, hasValue := strings.Cut(pair, "="); hasValue && isPlain(name) {
			names = append(names, name)
		}
	}
	return names
}

func isPlain(name string) bool { return len(name) <= maxNameBytes && plainName.MatchString(name) }
