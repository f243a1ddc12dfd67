package gateway

import (
	"net/http"
	"slices"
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

// fieldSetter returns [http.Header.Set] for names that are canonical already. So many fields share one allocation.
func fieldSetter(h http.Header, fields int) func(name, value string) {
	values := make([]string, 0, fields)
	return func(name, value string) {
		values = append(values, value)
		h[name] = slices.Clip(values[len(values)-1:])
	}
}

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
