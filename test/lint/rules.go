//go:build ruleguard

// Package gorules has the project's own rules for the linter, which .golangci.yml names.
package gorules

import "github.com/quasilyte/go-ruleguard/dsl"

// plainHeaders keeps actions out of `if` headers, where a reader expects only a question. gocritic's initClause
// refuses a bare call there.
func plainHeaders(m dsl.Matcher) {
	m.Match(`$*_, $_.$_, $*_ = $*_`, `$*_, $_[$_], $*_ = $*_`, `$*_, *$_, $*_ = $*_`).
		Where(m["$$"].Node.Parent().Is("IfStmt")).
		Report("assign to the field before the `if`, and not in its header")
}
