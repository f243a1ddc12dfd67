package app

import (
	"bytes"
	"errors"
	"net/http"
	"os"

	"github.com/driftwell/driftwell/internal/exchange"
)

// Connections to the app are shared by all clients, and some apps take a body that
// they have not read for the next request. Such a request would pass by the spec's
// routes, and could swallow the head of another client's. This file decides when a
// connection may be used again.

// mustBeLast reports whether to tell the app that no request follows this one on its
// connection. Doing so for every body would cost each write a new connection.
func (c *client) mustBeLast(req *exchange.Request) bool {
	switch {
	case req.Body.Len() == 0:
		return false
	case req.Body.Len() > maxInlineBytes, c.misreadsBodies.Load():
		return true
	case req.Method != http.MethodPost && req.Method != http.MethodPut && req.Method != http.MethodPatch:
		return true // apps expect no body
	}
	body, err := req.Body.Bytes()
	return err != nil || resemblesRequest(body)
}

// resemblesRequest reports whether a lenient parser could find a request line in a
// body, of which the app may have read any part. Each names its protocol, except in
// HTTP/0.9, whose only method is GET.
func resemblesRequest(body []byte) bool {
	if bytes.Contains(body, []byte(http.MethodGet)) {
		return true
	}
	protocol := []byte("HTTP")
	for {
		before, after, found := bytes.Cut(body, []byte{'/'})
		if !found {
			return false
		}
		if len(before) >= len(protocol) && bytes.EqualFold(before[len(before)-len(protocol):], protocol) {
			return true
		}
		body = after
	}
}

// leavesInStep reports whether an exchange can be trusted to leave its connection
// fit for the next request.
func leavesInStep(req *exchange.Request, answer *exchange.Answer) bool {
	if req.Upgrades() {
		return false // many servers stop reading HTTP at such a request, even if they refuse it
	}
	if failedToParse(answer) {
		return false // some servers keep the connection, with a parser that fails ever after
	}
	// An app that refused a request without reading its body may be about to hang up.
	return answer.Status < http.StatusBadRequest || req.Body.Len() == 0
}

// lostItsPlace reports whether an exchange ended as it would if the app had taken an earlier
// body for the start of the request. Python then hangs up, with no head or no answer at all.
func lostItsPlace(answer *exchange.Answer, reusable bool, err error) bool {
	if err != nil {
		return errors.Is(err, errNoHead) && !errors.Is(err, os.ErrDeadlineExceeded)
	}
	return !reusable && failedToParse(answer)
}

// failedToParse reports whether an answer may come from the app's HTTP parser.
func failedToParse(answer *exchange.Answer) bool {
	switch answer.Status {
	case http.StatusBadRequest, http.StatusRequestTimeout, http.StatusRequestURITooLong,
		http.StatusRequestHeaderFieldsTooLarge, http.StatusNotImplemented, http.StatusHTTPVersionNotSupported:
		return true
	}
	return false
}
