package rpc

import (
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/vektah/gqlparser/v2/ast"
	"github.com/vektah/gqlparser/v2/parser"
)

// maxTokens bounds the parser's depth and memory.
const maxTokens = 10_000

// graphQLCall lacks the members that name a stored document, which may be a mutation.
type graphQLCall struct {
	Query         string  `json:"query"`
	OperationName ignored `json:"operationName"`
	Variables     ignored `json:"variables"`
	Extensions    struct {
		ClientLibrary ignored `json:"clientLibrary"`
	} `json:"extensions"`
}

func (call graphQLCall) isQuery() bool { return hasOnlyQueries(call.Query) }

// hasOnlyQueries does not ask which of a document's operations is to run, since servers differ on that.
func hasOnlyQueries(text string) bool {
	// Some servers end a comment at these, and so may find an operation inside it.
	const otherLineEnds = "\x00\v\f\u0085\u2028\u2029"
	// Others do not end one at a lone carriage return.
	hasLoneReturn := strings.Count(text, "\r") != strings.Count(text, "\r\n")
	// Some end a block string at the first three of four quotes, and some at the last three.
	hasVagueEnd := strings.Contains(text, `""""`)
	if !utf8.ValidString(text) || strings.ContainsAny(text, otherLineEnds) || hasLoneReturn || hasVagueEnd {
		return false
	}
	document, err := parser.ParseQueryWithTokenLimit(&ast.Source{Input: text}, maxTokens)
	isOther := func(operation *ast.OperationDefinition) bool { return operation.Operation != ast.Query }
	return err == nil && len(document.Operations) > 0 && !slices.ContainsFunc(document.Operations, isOther)
}
