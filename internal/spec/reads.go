package spec

import (
	"errors"
	"net/http"
	"slices"
	"strings"

	"go.yaml.in/yaml/v4"

	"github.com/driftwell/driftwell/internal/consistency"
	"github.com/driftwell/driftwell/internal/rpc"
)

const (
	maxReadMethods     = 500
	maxReadMethodBytes = 128
)

// GraphQLReads says which of GraphQL's operations are reads.
type GraphQLReads string

// GraphQLQueries is the only choice.
const GraphQLQueries GraphQLReads = "queries"

// Equal reports whether two reads say the same.
func (r Read) Equal(other Read) bool {
	sameCalls := r.GraphQL == other.GraphQL && slices.Equal(r.JSONRPC, other.JSONRPC)
	return r.Match == other.Match && r.Consistency == other.Consistency && sameCalls
}

func (r Read) isByBody() bool { return r.GraphQL != "" || len(r.JSONRPC) > 0 }

// ByBody says which bodies make a request a read, and at what level.
type ByBody struct {
	rpc.Reads
	level consistency.Level
}

func (s Spec) routeOf(read Read) Route {
	if !read.isByBody() {
		return Route{Level: read.Consistency}
	}
	reads := rpc.Reads{GraphQL: read.GraphQL == GraphQLQueries, Methods: read.JSONRPC}
	return Route{Write: true, Level: s.Consistency, ByBody: &ByBody{reads, read.Consistency}}
}

// NeedsBody reports whether [Route.Given] could find the request to be a read.
func (r Route) NeedsBody(req *http.Request) bool { return r.ByBody != nil && r.ByBody.MayCover(req) }

// Given returns the route of a request whose whole body is known.
func (r Route) Given(req *http.Request, body []byte) Route {
	if r.ByBody != nil && r.ByBody.Cover(req, body) {
		return Route{Level: r.ByBody.level}
	}
	return r
}

func (s *Spec) readRead(item value, parsePattern func(string) (string, error)) {
	read := Read{Consistency: s.Consistency}
	match := scalar(&read.Match, parsePattern)
	if item.node.Kind != yaml.MappingNode {
		match(item)
		s.Reads = append(s.Reads, read)
		return
	}
	given := item.mapping(fields{
		"match":       match,
		"consistency": scalar(&read.Consistency, parseRouteLevel),
		"graphql":     scalar(&read.GraphQL, parseGraphQLReads),
		"jsonrpc":     atMost(maxReadMethods, list(&read.JSONRPC, parseReadMethod)),
	}, "match")
	// Were either passed over, every call would be a read.
	if methods, ok := given["jsonrpc"]; ok && (methods.isNull() || methods.isEmptyList()) {
		methods.failf("name the methods that change nothing")
	}
	if read.isByBody() && read.Match != "" && !strings.HasPrefix(read.Match, http.MethodPost+" ") {
		given["match"].failf("with `graphql` or `jsonrpc`, the pattern must begin with POST")
	}
	if read.isByBody() && read.Consistency == consistency.Static {
		given["consistency"].failf("a call by POST cannot be static")
	}
	s.Reads = append(s.Reads, read)
}

func parseGraphQLReads(text string) (GraphQLReads, error) {
	return oneOf(text, "a kind of operation that only reads", GraphQLQueries)
}

func parseReadMethod(text string) (string, error) {
	if text == "" || len(text) > maxReadMethodBytes || strings.Contains(text, "*") {
		return "", errors.New("give each method's whole name, of up to 128 bytes")
	}
	return text, nil
}
