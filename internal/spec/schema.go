package spec

import _ "embed" // for Schema

// Schema is a JSON Schema of specs, for editors. It knows the keys and the kinds
// of their values; only [Parse] knows every rule. `make schema` writes it from
// Parse's own answers and docs/reference/spec.md, and a test fails when a key has changed.
//
//go:embed driftwell.schema.json
var Schema string
