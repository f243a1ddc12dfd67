package spec_test

import (
	"encoding/json"
	"errors"
	"flag"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/santhosh-tekuri/jsonschema/v6"
	"go.yaml.in/yaml/v4"

	"github.com/driftwell/driftwell/internal/spec"
)

var writeSchema = flag.Bool("write-schema", false, "write the JSON Schema instead of checking it")

type object = map[string]any

// nonsense is no key and no valid value, and is too unlike any for the parser to suggest one.
const nonsense = "?????????"

var (
	keyRow = regexp.MustCompile("(?m)^\\| `([a-zA-Z_.]+)` \\|(?: ([^|]*) \\|)? ([^|]*) \\|$")
	// wording may lag behind the reference, so that editing a sentence fails no test.
	wording    = regexp.MustCompile(`"description": .*`)
	linkMarkup = regexp.MustCompile(`\[([^]]+)\]\([^)]+\)`)
)

// place is somewhere in a spec. Its schema is learnt by putting wrong things
// there and reading the parser's complaints, so a new key needs no work here.
type place struct {
	key string // such as "limits.body"
	// document returns a spec with only that value in it.
	document func(value any) any
}

// complaint returns the groups of pattern in each mistake that value causes here.
func (p place) complaint(value any, pattern string) (groups []string) {
	text, _ := json.Marshal(p.document(value))
	_, err := spec.Parse("", text)
	if mistakes, ok := errors.AsType[*spec.Mistakes](err); ok {
		wanted := regexp.MustCompile("^" + strings.TrimPrefix(regexp.QuoteMeta(p.key)+": ", ": ") + pattern)
		for _, mistake := range mistakes.List {
			if match := wanted.FindStringSubmatch(mistake.Message); match != nil {
				groups = append(groups, match[1:]...)
			}
		}
	}
	return groups
}

func (p place) child(name string) place {
	return place{strings.TrimPrefix(p.key+"."+name, "."), func(value any) any { return p.document(object{name: value}) }}
}

func (p place) schema(meanings map[string]string) object {
	takes := func(value any) bool { return p.complaint(value, "(expected) ") == nil }
	var forms []object
	if takes(nonsense) {
		forms = append(forms, p.scalarSchema())
	}
	if takes([]any{}) {
		item := place{p.key, func(value any) any { return p.document([]any{value}) }}
		forms = append(forms, object{"type": "array", "items": item.schema(meanings)})
	}
	if takes(object{}) {
		forms = append(forms, p.mappingSchema(meanings))
	}
	if len(forms) == 1 {
		return forms[0]
	}
	return object{"anyOf": forms}
}

func (p place) scalarSchema() object {
	if choices := p.complaint(nonsense, ".*; the choices are (.*)"); choices != nil {
		return object{"enum": choiceValues(choices[0])}
	}
	if bounds := p.complaint(nonsense, `.* whole number from (\d+) to (\d+)$`); bounds != nil {
		return object{"type": "integer", "minimum": json.Number(bounds[0]), "maximum": json.Number(bounds[1])}
	}
	if p.complaint(1, ".* (with a unit)") != nil {
		return object{"type": "string"}
	}
	return object{"type": []string{"string", "number", "boolean"}}
}

// choiceValues reads a list of words as YAML does, so that true is not a string.
func choiceValues(words string) (values []any) {
	_ = yaml.Unmarshal([]byte("["+words+"]"), &values) // a schema with no values would not compile
	return values
}

func (p place) mappingSchema(meanings map[string]string) object {
	known := p.complaint(object{nonsense: 1}, "unknown key .*; the choices are (.*)")
	if known == nil {
		return object{"type": "object", "additionalProperties": p.child("name").schema(meanings)}
	}
	properties := object{}
	for name := range strings.SplitSeq(known[0], ", ") {
		child := p.child(name)
		property := child.schema(meanings)
		if meaning, ok := meanings[child.key]; ok {
			property["description"] = meaning
		}
		properties[name] = property
	}
	schema := object{"type": "object", "properties": properties, "additionalProperties": false}
	if required := p.complaint(object{}, `"(.*)" is required$`); required != nil {
		schema["required"] = required
	}
	return schema
}

// documentedKeys returns what the tables of docs/reference/spec.md say of each key.
func documentedKeys(t *testing.T) map[string]string {
	page, err := os.ReadFile("../../docs/reference/spec.md")
	if err != nil {
		t.Fatal(err)
	}
	meanings := map[string]string{}
	for _, row := range keyRow.FindAllStringSubmatch(linkMarkup.ReplaceAllString(string(page), "$1"), -1) {
		key := strings.ToLower(row[1]) // NAME stands for any name
		meanings[key] = row[3]
		if row[2] != "" {
			meanings[key] += " Default: " + row[2] + "."
		}
	}
	return meanings
}

// undocumented lists the keys below schema that neither have a meaning nor only group others that do.
func undocumented(prefix string, schema object) (keys []string) {
	properties, _ := schema["properties"].(object)
	for name, value := range properties {
		switch property := value.(object); {
		case property["description"] != nil:
		case property["properties"] != nil:
			keys = append(keys, undocumented(prefix+name+".", property)...)
		default:
			keys = append(keys, prefix+name)
		}
	}
	return keys
}

func TestTheSchemaIsInStepWithTheParserAndTheReference(t *testing.T) {
	schema := place{document: func(value any) any { return value }}.mappingSchema(documentedKeys(t))
	schema["$schema"], schema["title"] = "http://json-schema.org/draft-07/schema#", "A Driftwell service"
	if keys := undocumented("", schema); keys != nil {
		t.Errorf("these keys need a row in a table of docs/reference/spec.md: %q", slices.Sorted(slices.Values(keys)))
	}
	var text strings.Builder
	encoder := json.NewEncoder(&text)
	encoder.SetIndent("", "  ")
	encoder.SetEscapeHTML(false)
	err := encoder.Encode(schema)
	if err == nil && *writeSchema {
		err = os.WriteFile("driftwell.schema.json", []byte(text.String()), 0o644)
	} else if wording.ReplaceAllString(text.String(), "") != wording.ReplaceAllString(spec.Schema, "") {
		t.Error("the JSON Schema is out of date: run `make schema`")
	}
	if err != nil {
		t.Fatal(err)
	}
}

func TestTheSchemaAgreesWithTheParser(t *testing.T) {
	schema, err := jsonschema.NewCompiler().Compile("driftwell.schema.json")
	if err != nil {
		t.Fatal(err)
	}
	const least = "name: shop\nimage: shop.tar\nport: 80\nstate: /data\n"
	valid := map[string]bool{
		least: true, "name: shop": false,
		least + "env: {DEBUG: true, WORKERS: 4}\nresources: {cpus: 0.5, disk: 1GiB}": true,
		least + "reads: [GET /, {match: GET /a, consistency: eventual}]":             true,
	}
	for _, mistake := range []string{"replicas: 3", "f: 3", "readers: all", "reads: GET /", "reads: [{consistency: eventual}]", "limits: {body: 5}", "env: {A: [b]}"} {
		valid[least+mistake] = false
	}
	examples, _ := filepath.Glob("../../examples/*/driftwell.yaml")
	if len(examples) == 0 {
		t.Fatal("there are no examples")
	}
	for _, path := range examples {
		text, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		valid[string(text)] = true
	}
	for text, want := range valid {
		var document any
		if err := yaml.Unmarshal([]byte(text), &document); err != nil {
			t.Fatal(err)
		}
		_, parsed := spec.Parse("driftwell.yaml", []byte(text))
		if validated := schema.Validate(document); (validated == nil) != want || (parsed == nil) != want {
			t.Errorf("%s\nshould be valid: %v; the schema says %v, and the parser %v", text, want, validated, parsed)
		}
	}
}
