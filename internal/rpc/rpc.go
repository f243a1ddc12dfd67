// Package rpc tells from a request's body whether it only reads, for GraphQL and JSON-RPC. It is pure.
//
// The app parses the same bytes with a parser of its own, and a write that is taken for a read could be lost. So a
// body is a read only if it has one meaning: strict JSON, with no repeated name and no member that is unknown here.
package rpc

import (
	"bytes"
	"mime"
	"net/http"
	"slices"
	"strings"

	"github.com/go-json-experiment/json"
)

// MaxBodyBytes bounds the work for one request. A longer body is a write.
const MaxBodyBytes = 128 << 10

// Reads says which calls change nothing.
type Reads struct {
	// GraphQL is set if queries are reads.
	GraphQL bool
	// Methods are the JSON-RPC methods that are reads.
	Methods []string
}

// MayCover reports whether a request's head leaves it to the body. Some servers prefer a call in the URL to that in
// the body, and some decode other character sets.
func (Reads) MayCover(r *http.Request) bool {
	isPlain := r.Method == http.MethodPost && r.URL.RawQuery == "" && r.Header["Content-Encoding"] == nil
	return isPlain && r.ContentLength != 0 && r.ContentLength <= MaxBodyBytes && mediaType(r.Header) != ""
}

// Cover reports whether a request with that body only reads. Every call of a batch must.
func (reads Reads) Cover(r *http.Request, body []byte) bool {
	if !reads.MayCover(r) || len(body) > MaxBodyBytes {
		return false
	}
	if mediaType(r.Header) == graphQLType {
		return reads.GraphQL && hasOnlyQueries(string(body))
	}
	return reads.GraphQL && all(body, graphQLCall.isQuery) || len(reads.Methods) > 0 && all(body, reads.names)
}

const (
	jsonType    = "application/json"
	graphQLType = "application/graphql"
)

// mediaType returns "" for all but those two types in UTF-8.
func mediaType(h http.Header) string {
	if len(h["Content-Type"]) != 1 {
		return ""
	}
	kind, parameters, err := mime.ParseMediaType(h["Content-Type"][0])
	if strings.EqualFold(parameters["charset"], "utf-8") {
		delete(parameters, "charset")
	}
	if err != nil || len(parameters) > 0 || kind != jsonType && kind != graphQLType {
		return ""
	}
	return kind
}

// all reports whether a body is one call or a batch of them, and each is a read.
func all[Call any](body []byte, isRead func(Call) bool) bool {
	calls := make([]Call, 1)
	var into any = &calls[0]
	if bytes.HasPrefix(bytes.TrimLeft(body, " \t\r\n"), []byte("[")) {
		into = &calls
	}
	if json.Unmarshal(body, into, json.RejectUnknownMembers(true)) != nil {
		return false
	}
	return len(calls) > 0 && !slices.ContainsFunc(calls, func(c Call) bool { return !isRead(c) })
}

// ignored is a value that says nothing of what a call does. Its syntax is checked all the same.
type ignored struct{}

func (*ignored) UnmarshalJSON([]byte) error { return nil }

type jsonRPCCall struct {
	Version ignored `json:"jsonrpc"`
	Method  string  `json:"method"`
	Params  ignored `json:"params"`
	ID      ignored `json:"id"`
}

func (reads Reads) names(call jsonRPCCall) bool { return slices.Contains(reads.Methods, call.Method) }
