// Package httphead reads and writes the usual heads of HTTP/1.1, more cheaply than net/http.
//
// It reads only a head that is whole, and spelled in the one plain way: lines that end in CRLF, no folded field, no
// blank before a colon, and a body whose length is stated once. It declines any other, which the caller then gives to
// net/http. What it does read, it reads as net/http would, and fuzz tests hold it to that.
//
// No result refers to the bytes that were read. The package starts no goroutines.
package httphead

import (
	"bytes"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"

	"golang.org/x/net/http/httpguts"
)

const (
	protocol, lineEnd = "HTTP/1.1", "\r\n"
	// The strings of a head of up to maxSharedBytes share one allocation, which any of them keeps alive.
	maxSharedBytes = 1 << 10
)

// head is what requests and responses have in common.
type head struct {
	firstLine string
	header    http.Header
	// bytes includes the empty line, and bodyBytes is negative if no length is stated.
	bytes     int
	bodyBytes int64
}

func read(text []byte) (h head, ok bool) {
	end := bytes.Index(text, []byte(lineEnd+lineEnd))
	if end < 0 {
		return h, false
	}
	own := func(part string) string {
		if end > maxSharedBytes {
			return strings.Clone(part)
		}
		return part
	}
	all := string(text[:end+len(lineEnd)])
	first, rest, ok := cutLine(all)
	lines := strings.Count(rest, "\n")
	h = head{firstLine: own(first), header: make(http.Header, lines), bytes: end + 2*len(lineEnd)}
	var lengths, connection []string
	forbidsCaches := false
	for values := make([]string, lines); ok && rest != ""; values = values[1:] {
		var name, value string
		if name, rest = cutName(rest); name == "" {
			return h, false
		}
		value, rest, ok = cutLine(rest)
		name, values[0] = own(name), own(trimBlanks(value))
		list := values[:1:1]
		if earlier := h.header[name]; earlier != nil {
			list = append(earlier, values[0])
		}
		h.header[name] = list
		switch name {
		case "Transfer-Encoding", "Trailer":
			return h, false
		case "Content-Length":
			lengths = list
		case "Connection":
			connection = list
		case "Pragma":
			forbidsCaches = list[0] == "no-cache"
		}
	}
	if !ok {
		return h, false
	}
	if forbidsCaches && h.header["Cache-Control"] == nil {
		h.header["Cache-Control"] = []string{"no-cache"}
	}
	h.bodyBytes, ok = statedLength(lengths, connection)
	return h, ok
}

// statedLength reports false unless the message plainly ends after its body, and leaves its connection open.
func statedLength(lengths, connection []string) (bodyBytes int64, ok bool) {
	keepsAlive := connection == nil || len(connection) == 1 && strings.EqualFold(connection[0], "keep-alive")
	if !keepsAlive || len(lengths) > 1 {
		return 0, false
	} else if lengths == nil {
		return -1, true
	}
	length, err := strconv.ParseUint(lengths[0], 10, 63)
	return int64(length), err == nil
}

// Request returns the request in text, if text is exactly one with a path and a host. Otherwise it returns nil.
func Request(text []byte) *http.Request {
	h, ok := read(text)
	if !ok || max(h.bodyBytes, 0) != int64(len(text)-h.bytes) {
		return nil
	}
	method, rest, _ := strings.Cut(h.firstLine, " ")
	target, version, _ := strings.Cut(rest, " ")
	hosts := h.header["Host"]
	hasHost := len(hosts) == 1 && hosts[0] != "" && httpguts.ValidHostHeader(hosts[0])
	isAddressed := hasHost && strings.HasPrefix(target, "/")
	if !isAddressed || version != protocol || !httpguts.ValidHeaderFieldName(method) || method == http.MethodConnect {
		return nil
	}
	parsed, err := url.ParseRequestURI(target)
	if err != nil {
		return nil
	}
	delete(h.header, "Host")
	r := &http.Request{
		Method: method, URL: parsed, RequestURI: target, Proto: protocol, ProtoMajor: 1, ProtoMinor: 1,
		Host: hosts[0], Header: h.header, Body: http.NoBody,
	}
	if h.bodyBytes > 0 {
		r.ContentLength, r.Body = h.bodyBytes, io.NopCloser(bytes.NewReader(bytes.Clone(text[h.bytes:])))
	}
	return r
}

// Response returns the response whose head begins text, if its status allows a body and it states that body's length.
// Otherwise it returns nil. The caller sets the Body, which follows headBytes, and must not have sent HEAD.
func Response(text []byte) (_ *http.Response, headBytes int) {
	if !bytes.HasPrefix(text, []byte(protocol+" ")) {
		return nil, 0
	}
	h, ok := read(text)
	if !ok || h.bodyBytes < 0 {
		return nil, 0
	}
	status := h.firstLine[len(protocol+" "):]
	digits, _, _ := strings.Cut(status, " ")
	code, err := strconv.Atoi(digits)
	hasBody := code >= http.StatusOK && code != http.StatusNoContent && code != http.StatusNotModified
	if err != nil || len(digits) != 3 || !hasBody {
		return nil, 0
	}
	return &http.Response{
		Status: status, StatusCode: code, Proto: protocol, ProtoMajor: 1, ProtoMinor: 1,
		Header: h.header, ContentLength: h.bodyBytes,
	}, h.bytes
}
