package spec

// A chain of redirects under one key may come back to a URL. So that this does not look like a retry, Driftwell adds
// the number of the hop to such a URL, as the last parameter of its query. The app never sees it.

import (
	"net/url"
	"strconv"
	"strings"
)

const hopParameter = "driftwell-hop="

// AfterRead is the number of a hop to which a read has led. No ledger counts those.
const AfterRead = 0

// AddHopNumber changes a redirect's target.
func AddHopNumber(target *url.URL, number int) {
	if target.RawQuery != "" || target.ForceQuery {
		target.RawQuery += "&"
	}
	target.RawQuery += hopParameter + strconv.Itoa(number)
}

// CutHopNumber undoes [AddHopNumber] for a request's URI.
func CutHopNumber(uri string) (plain string, number int, found bool) {
	query, at := strings.IndexByte(uri, '?'), strings.LastIndex(uri, hopParameter)
	isParameter := query >= 0 && at > query && (at == query+1 || uri[at-1] == '&')
	if !isParameter {
		return uri, 0, false
	}
	parsed, err := strconv.ParseUint(uri[at+len(hopParameter):], 10, 8)
	if err != nil {
		return uri, 0, false
	}
	return uri[:at-1], int(parsed), true
}

// hasHopNumber makes a request a write, since only the ledger can number the next hop.
func hasHopNumber(target *url.URL) bool {
	if !strings.Contains(target.RawQuery, hopParameter) {
		return false
	}
	_, _, found := CutHopNumber("?" + target.RawQuery)
	return found
}
