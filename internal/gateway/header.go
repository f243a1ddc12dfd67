package gateway

import (
	"net/http"
	"strings"
)

const (
	headerKey      = "Idempotency-Key"
	headerReplayed = "Idempotent-Replayed"
	headerSession  = "Driftwell-Session"
	headerServedBy = "Driftwell-Served-By"
	headerPrimary  = "Driftwell-Primary"
	headerQueued   = "Driftwell-Queued"
	headerError    = "Driftwell-Error"
	headerTiming   = "Server-Timing"
)

// removeHopByHop deletes the fields that describe one connection and not the
// message (RFC 9110, section 7.6.1).
func removeHopByHop(h http.Header) {
	for _, list := range h["Connection"] {
		for name := range strings.SplitSeq(list, ",") {
			h.Del(strings.TrimSpace(name))
		}
	}
	for _, name := range [...]string{
		"Connection", "Keep-Alive", "Proxy-Connection", "Proxy-Authenticate", "Proxy-Authorization",
		"Te", "Trailer", "Transfer-Encoding", "Upgrade",
	} {
		delete(h, name)
	}
}

// isReserved reports whether only Driftwell may set a field.
func isReserved(canonicalName string) bool {
	return canonicalName == headerReplayed || strings.HasPrefix(canonicalName, "Driftwell-")
}
