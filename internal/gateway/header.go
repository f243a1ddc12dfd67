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

// firstOf is [http.Header.Get] for the lines of a field whose name is canonical already.
func firstOf(lines []string) string {
	if len(lines) == 0 {
		return ""
	}
	return lines[0]
}

// isHopByHop reports whether a field always describes one connection and not the message (RFC 9110, section 7.6.1).
func isHopByHop(canonicalName string) bool {
	switch canonicalName {
	case "Connection", "Keep-Alive", "Proxy-Connection", "Proxy-Authenticate", "Proxy-Authorization",
		"Te", "Trailer", "Transfer-Encoding", "Upgrade":
		return true
	}
	return false
}

// removeNamed deletes the fields that the lines of a Connection field name.
func removeNamed(h http.Header, connection []string) {
	for _, list := range connection {
		for name := range strings.SplitSeq(list, ",") {
			h.Del(strings.TrimSpace(name))
		}
	}
}

// endToEnd copies a client's header without its hop-by-hop fields, and with room for the gateway's own.
func endToEnd(from http.Header) http.Header {
	const ownFields = 8
	h, all := make(http.Header, len(from)+ownFields), make([]string, 0, len(from))
	for name, values := range from {
		if !isHopByHop(name) {
			start := len(all)
			all = append(all, values...)
			h[name] = slices.Clip(all[start:])
		}
	}
	removeNamed(h, from["Connection"])
	return h
}

// isReserved reports whether only Driftwell may set a field.
func isReserved(canonicalName string) bool {
	return canonicalName == headerReplayed || strings.HasPrefix(canonicalName, "Driftwell-")
}
