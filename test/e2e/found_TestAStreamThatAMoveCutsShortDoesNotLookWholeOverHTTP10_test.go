package e2e_test

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/driftwell/driftwell/test/rig"
)

// nginx speaks HTTP/1.0 to what it proxies, unless it is told otherwise. Such an answer has no last chunk to withhold.
func TestAStreamThatAMoveCutsShortDoesNotLookWholeOverHTTP10(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, threeSites())
	s := c.Deploy(tillSpec(), "--primary", "london")
	answers := map[string]*http.Response{}
	for _, request := range []string{"GET /export HTTP/1.1", "GET /export HTTP/1.0", "POST /progress?wait=25s&name=a HTTP/1.0"} {
		answers[request] = tillOpen(s, "paris-1", request)
	}
	c.Run("move", s.Name, "--primary", "rome")
	for request, answer := range answers {
		body, err := io.ReadAll(answer.Body)
		whole := strings.HasSuffix(string(body), "end\n") || strings.HasSuffix(string(body), "saved\n")
		if t.Logf("%s: %s, %d lines, whole: %v, error: %v", request, answer.Status, strings.Count(string(body), "\n"), whole, err); err == nil && !whole {
			t.Errorf("%s was cut short, and ended like a whole answer; the order is in the state %d times", request, tillCount(s, "rome-1", "a"))
		}
	}
}
