package gateway

import (
	"io"
	"strings"
	"testing"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/testkit"
)

func TestAClientThatPrefersHTMLGetsErrorsAsAPage(t *testing.T) {
	w := newWorld(t)
	w.set("a", failing(&exchange.Refused{Code: exchange.Full, Reason: "<script>"}))
	for accept, wantPage := range map[string]bool{
		"text/html,application/xhtml+xml,application/xml;q=0.9,*/*;q=0.8": true,
		"text/html":                         true,
		"":                                  false,
		"*/*":                               false,
		"application/json, text/html;q=0.5": false,
	} {
		r := request("POST", "/", "")
		r.Header.Set("Accept", accept)
		resp := w.do(r)
		if !wantPage {
			expect(t, resp, 503, exchange.Full)
			continue
		}
		h, page := resp.Header, string(testkit.Must(io.ReadAll(resp.Body)))
		if resp.StatusCode != 503 || h.Get(headerError) != string(exchange.Full) || h.Get("Retry-After") == "" || !strings.HasPrefix(h.Get("Content-Type"), "text/html") {
			t.Errorf("%q got %d with %v", accept, resp.StatusCode, h)
		}
		if !strings.Contains(page, "try again") || !strings.Contains(page, "&lt;script&gt;") {
			t.Errorf("%q got the page %s", accept, page)
		}
	}
}
