package spec_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/driftwell/driftwell/internal/spec"
)

func TestOnlyANewSpecIsRefusedForARouteThatCannotBeMeant(t *testing.T) {
	for pattern, advice := range map[string]string{
		"GET /confirm/*": "end with a slash", "GET /*.php": "end with a slash", "GET /a/...": "end with a slash",
		"GET /confirm/:id": "{name}", "GET /confirm/<int:id>/": "{name}", "GET /confirm/[id]": "{name}",
		"GET confirm/": "`hosts`", "GET/confirm": "`hosts`", "GET *.shop.example/": "`hosts`",
		"GET /index.php?do=delete": "query", "GET /#/delete": "fragment", `GET /a/\d+`: "regular", "GET /a$": "regular",
		"GET /a, GET /b": "of its own", "GET /a\u00a0": "of its own", "* /a": "method", "GET|POST /a": "method",

		"GET /confirm/{id}/{rest...}": "", "GET /a/{$}": "", "POST /v1/jobs:cancel": "", "GET /odata/$batch": "",
		"GET /a%2Ab": "", "PROPFIND /a": "", "GET shop/a": "", "GET shop.edge.example/a": "", "GET WWW.example.com/a": "",
	} {
		text := fmt.Appendf(nil, "{name: shop, image: a, port: 80, state: /a, hosts: [www.example.com],\n writes: [%q]}",
			pattern)
		if _, err := spec.Parse("a.yaml", text); err != nil {
			t.Errorf("a stored spec with %q does not open: %v", pattern, err)
		}
		_, err := spec.ParseNew("a.yaml", text)
		isExplained := err != nil && strings.Contains(err.Error(), advice) && strings.Contains(err.Error(), "a.yaml:2")
		if advice == "" && err != nil || advice != "" && !isExplained {
			t.Errorf("%q: got %v, want %q", pattern, err, advice)
		}
	}
}
