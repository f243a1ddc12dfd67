package gateway

// Many servers give each response an ID, which says nothing of its body. A download may go on under the first ID,
// unless the app repeats its IDs in the body. So the later body is searched for its own.

import (
	"bytes"
	"io"
	"net/http"
	"slices"
	"strings"
)

func isRequestID(field string) bool {
	isPart := func(part string) bool { return strings.Contains(field, part) }
	return field == "Traceparent" || slices.ContainsFunc([]string{"Correlation-Id", "Request-Id", "Trace-Id"}, isPart)
}

// echoGuard reads a body, but fails rather than complete one of some texts.
type echoGuard struct {
	from  io.Reader
	texts [][]byte
	// tail is the last bytes that were read, as many as the longest text has.
	tail    []byte
	longest int
}

// withoutEchoes guards a body against the request IDs in a later head that the first lacks.
func withoutEchoes(from io.Reader, first, again http.Header) io.Reader {
	guard := &echoGuard{from: from}
	for field, values := range again {
		for _, value := range values {
			isNew := isRequestID(field) && value != "" && !slices.Contains(first[field], value)
			if isNew {
				guard.texts, guard.longest = append(guard.texts, []byte(value)), max(guard.longest, len(value))
			}
		}
	}
	if guard.texts == nil || hasStrongETag(first) {
		return from
	}
	return guard
}

func (g *echoGuard) Read(p []byte) (int, error) {
	n, err := g.from.Read(p)
	g.tail = append(g.tail, p[:n]...)
	if slices.ContainsFunc(g.texts, func(text []byte) bool { return bytes.Contains(g.tail, text) }) {
		return 0, errOtherDownload
	}
	g.tail = slices.Delete(g.tail, 0, max(len(g.tail)-g.longest, 0))
	return n, err
}
