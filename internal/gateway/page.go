package gateway

import (
	"html/template"
	"net/http"
	"strings"

	"github.com/munnerz/goautoneg"

	"github.com/driftwell/driftwell/internal/exchange"
)

const problemType = "application/problem+json"

// problemPage shows a problem to a person.
var problemPage = template.Must(template.New("").Parse(`<!DOCTYPE html>
<html lang="en">
<meta name="viewport" content="width=device-width">
<title>{{.Status}} {{.Title}}</title>
<h1>{{.Title}}</h1>
<p>{{.Advice}}</p>
<details><summary>Error {{.Status}}: {{.Code}}</summary>{{.Detail}}</details>
</html>
`))

// prefersPage reports whether a client would rather have HTML than JSON. One that accepts anything would not.
func prefersPage(r *http.Request) bool {
	accept := r.Header.Get("Accept")
	return strings.Contains(accept, "text/html") &&
		goautoneg.Negotiate(accept, []string{problemType, "application/json", "text/html"}) == "text/html"
}

// Advice tells a person what to do. A browser sends no key, so it is not safe for it to repeat a write that may have run.
func (p *problem) Advice() string {
	switch {
	case p.Status == http.StatusServiceUnavailable:
		return "The service cannot answer just now, and nothing was changed. Please try again in a few seconds."
	case p.Code == exchange.NoAnswer:
		return "Your change may have been made, or may still be under way. Do not reload this page. If it has not appeared after a long while, ask the site's owner before you send it again."
	case p.Code == codeNotHome:
		return p.Detail
	case p.Code == codeUnknownRequest:
		return "What you sent earlier cannot be looked up from here. It may have been saved, so check before you send it again."
	case p.Status == http.StatusGatewayTimeout, p.Status == http.StatusConflict:
		return "Your change may have been made. Do not reload this page. Go back, wait a minute, and check before you send it again."
	case p.Status == http.StatusNotFound:
		return "There is no service at this address. Please check it."
	case p.Status == http.StatusRequestEntityTooLarge:
		return "What you sent is too large, and nothing was changed. Please go back and send less."
	}
	return "The request could not be accepted, and nothing was changed. If this goes on, please tell the site's owner."
}
