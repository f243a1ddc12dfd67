package auto

import (
	"maps"
	"net/http"
	"regexp"
	"slices"
	"strings"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/replica/auto/agreement"
	"github.com/driftwell/driftwell/internal/wire"
)

const (
	// maxQueryBytes is the largest body of a read that is compared.
	maxQueryBytes = 64 << 10
	maxRouteBytes = 80
	// leastIDBytes is the length from which a word with a digit in it is taken for an ID, as a number always is.
	leastIDBytes = 8
)

// selectors are the ordinary fields by which an app chooses among the forms of a resource.
var selectors = []string{
	"Accept", "Accept-Encoding", "Accept-Language", "Content-Type", "If-Match", "If-Modified-Since", "If-None-Match",
	"If-Range", "If-Unmodified-Since", "Origin", "Prefer", "Range", "X-Forwarded-Proto", "X-Requested-With",
}

// detach returns a copy of a read that may outlive it, and whose answer can be decoded.
func detach(req *exchange.Request) (*exchange.Request, bool) {
	if req.Body.Len() > maxQueryBytes {
		return nil, false
	}
	body, err := req.Body.Bytes()
	own := *req
	own.Header, own.Body = req.Header.Clone(), exchange.NewBody(slices.Clone(body))
	accepted := own.Header.Get("Accept-Encoding")
	if strings.Contains(accepted, "gzip") && !strings.Contains(accepted, "q=0") {
		own.Header.Set("Accept-Encoding", "gzip")
	}
	return &own, err == nil
}

// describe returns how the learner knows a read, and the name of its route for `status`.
func describe(req *exchange.Request) (read agreement.Read, route string) {
	var caller, form wire.Writer
	for _, name := range slices.Sorted(maps.Keys(req.Header)) {
		if exchange.MayNameCaller(name) {
			caller.Text(name)
			caller.Text(strings.Join(req.Header[name], "\n"))
		}
	}
	read.IsStranger = len(caller) == 0
	caller.Text(req.Header.Get("X-Real-Ip"))
	if exchange.FromPublic.In(req.Header) {
		caller.Text("public")
	}
	read.Caller = agreement.KeyOf(caller)

	form.Text(req.Method)
	form.Text(req.Host)
	for _, name := range selectors {
		form.Text(strings.Join(req.Header[name], "\n"))
	}
	body, _ := req.Body.Bytes() // It is in memory.
	target := cacheBuster.ReplaceAllString(req.URI, "$1") + " " + string(body)
	read.Resource = agreement.KeyOf(append(form, target...))

	path, _, _ := strings.Cut(req.URI, "?")
	route = req.Method + " " + withoutIDs(path)
	return read, strings.Clone(route[:min(len(route), maxRouteBytes)])
}

// cacheBuster is a time at the end of a query, with no name or that of "_". Pages add one only to get past caches.
var cacheBuster = regexp.MustCompile(`([?&](?:_=)?)\d{10}(?:\d{3})?$`)

// wordWithDigit does not take in a slash, a dot or an equals sign.
var wordWithDigit = regexp.MustCompile(`[\w-]*\d[\w-]*`)

func withoutIDs(text string) string {
	return wordWithDigit.ReplaceAllStringFunc(text, func(word string) string {
		if len(word) >= leastIDBytes || strings.Trim(word, "0123456789") == "" {
			return "{id}"
		}
		return word
	})
}

func withoutCredentials(req *exchange.Request) *exchange.Request {
	own := *req
	own.Header = req.Header.Clone()
	maps.DeleteFunc(own.Header, func(name string, _ []string) bool { return exchange.MayNameCaller(name) })
	return &own
}

// hasDirective reports whether a field that is a list has a member of that name, and returns its value.
func hasDirective(h http.Header, field, name string) (value string, found bool) {
	for item := range strings.SplitSeq(strings.ToLower(strings.Join(h[field], ",")), ",") {
		if key, value, _ := strings.Cut(strings.TrimSpace(item), "="); key == name {
			return value, true
		}
	}
	return "", false
}
