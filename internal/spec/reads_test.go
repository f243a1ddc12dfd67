package spec_test

import (
	"strings"
	"testing"

	"github.com/driftwell/driftwell/internal/spec"
)

func parseWithRead(item string) (spec.Spec, error) {
	return spec.Parse("", []byte("name: a\nimage: a.tar\nport: 80\nreads: ["+item+"]\n"))
}

func TestAReadByBodyNeverPassesForAPlainRead(t *testing.T) {
	for item, want := range map[string]string{
		"{match: POST /a, graphql: mutations}":                    "queries",
		"{match: POST /a, graphql: }":                             "a value is missing",
		"{match: POST /a, jsonrpc: []}":                           "name the methods",
		"{match: POST /a, jsonrpc: }":                             "name the methods",
		"{match: POST /a, jsonrpc: get}":                          "expected a list",
		"{match: POST /a, jsonrpc: [get*]}":                       "whole name",
		"{match: /a, graphql: queries}":                           "begin with POST",
		"{match: POST /a, graphql: queries, consistency: static}": "static",
	} {
		if _, err := parseWithRead(item); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s gave %v, which does not say %q", item, err, want)
		}
	}
}

func TestTheRoutingDigestCoversWhichCallsAreReads(t *testing.T) {
	seen := map[string]bool{}
	for _, more := range []string{"", ", graphql: queries", ", jsonrpc: [a]", ", jsonrpc: [a, b]"} {
		s, err := parseWithRead("{match: POST /a" + more + "}")
		if err != nil || seen[s.RoutingDigest()] {
			t.Fatalf("with %q, the digest is another's, or: %v", more, err)
		}
		seen[s.RoutingDigest()] = true
	}
}
