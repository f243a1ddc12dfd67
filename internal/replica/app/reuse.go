package app

import (
	"bytes"
	"net/http"
	"slices"

	"github.com/driftwell/driftwell/internal/exchange"
)

// Ordinary servers send a body after HEAD or 204, and take a body that they have not read for the next request.
// On a connection that clients share, either gives one of them what was another's, and neither can be seen in time.
// So a connection carries one request, unless the spec's keep_alive vouches for the server.

// announcesClose reports whether to tell the app that no request follows this one. That keeps a body from
// being run as a request, which would pass by the spec's routes. It is not said without need, since some
// servers then end an answer by closing the connection, and it no longer shows whether it is whole.
// Only the spec's keep_alive says that a server reads every body. No probe can: the next worker may behave otherwise.
func (c *client) announcesClose(req *exchange.Request) bool {
	switch {
	case c.keepAlive || req.Body.Len() == 0:
		return false
	case req.Body.Len() > maxInlineBytes, req.Method != http.MethodPost && req.Method != http.MethodPut && req.Method != http.MethodPatch:
		return true // It is too long to search, or apps expect none.
	}
	body, err := req.Body.Bytes()
	// The app may have read any part of the body. A request line names its protocol, except in HTTP/0.9, whose only method is GET.
	upper := bytes.ToUpper(body)
	return err != nil || bytes.Contains(body, []byte(http.MethodGet)) || bytes.Contains(upper, []byte("HTTP/")) ||
		mayHoldBareRequest(upper) && (c.needsProtocol == nil || !c.needsProtocol())
}

// mayHoldBareRequest reports whether a parser that needs no protocol could find a request line in a body that is
// in upper case. A path after a blank is enough, and so is a method before one. Much prose has either.
func mayHoldBareRequest(upper []byte) bool {
	for i, b := range upper {
		if b != ' ' && b != '\t' && b != '\f' {
			continue
		}
		endsIn := func(method string) bool { return bytes.HasSuffix(upper[:i], []byte(method)) }
		if bytes.HasPrefix(upper[i+1:], []byte("/")) || slices.ContainsFunc(commonMethods, endsIn) {
			return true
		}
	}
	return false
}

var commonMethods = []string{http.MethodGet, http.MethodPost, http.MethodPut, http.MethodPatch, http.MethodDelete}

// mayReuse reports whether a whole exchange leaves its connection fit for another request.
func mayReuse(req *exchange.Request, answer *exchange.Answer) bool {
	if req.Upgrades() { // Many servers stop reading HTTP at an upgrade, even if they refuse it.
		return false
	}
	switch answer.Status {
	case http.StatusNoContent, http.StatusNotModified:
		return false // As after HEAD, nothing shows that the app has finished.
	case http.StatusBadRequest, http.StatusRequestTimeout, http.StatusRequestURITooLong,
		http.StatusRequestHeaderFieldsTooLarge, http.StatusNotImplemented, http.StatusHTTPVersionNotSupported:
		return false // Some servers keep the connection, with a parser that fails ever after.
	}
	// An app that has refused a request with a body may be about to hang up.
	return req.Method != http.MethodHead && (answer.Status < http.StatusBadRequest || req.Body.Len() == 0)
}
