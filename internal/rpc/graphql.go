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
	if !utf8.ValidString(text) || mayHideMutation(text) {
		return false
	}
	document, err := parser.ParseQueryWithTokenLimit(&ast.Source{Input: text}, maxTokens)
	isOther := func(operation *ast.OperationDefinition) bool { return operation.Operation != ast.Query }
	return err == nil && len(document.Operations) > 0 && !slices.ContainsFunc(document.Operations, isOther)
}

// mayHideMutation reports whether a server with another lexer could find a mutation. Servers differ on where a string
// or a comment ends, so a document that has either must not have that keyword anywhere, nor an escape that could
// spell it.
func mayHideMutation(text string) bool {
	hasKeyword := strings.Contains(strings.ToLower(text), "mutation") || strings.Contains(text, `\u`)
	return hasKeyword && strings.ContainsAny(text, `"#`)
}
