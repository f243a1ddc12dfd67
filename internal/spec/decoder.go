package spec

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"go.yaml.in/yaml/v4"
)

// These bound what it costs to read a spec, however it is written.
const (
	maxItems        = 1000 // of one list or mapping
	maxDepth        = 32
	maxMistakes     = 100
	maxMessageBytes = 600
)

// Mistake is one thing wrong with a spec.
type Mistake struct {
	Line    int    `json:"line"`
	Message string `json:"message"`
}

// Mistakes is all that is wrong with one spec, up to a hundred things, in the order of its lines.
type Mistakes struct {
	File string
	List []Mistake
}

// Error gives one line for each mistake, in the form that editors follow.
func (m *Mistakes) Error() string {
	lines := make([]string, len(m.List))
	for i, mistake := range m.List {
		lines[i] = fmt.Sprintf("%s:%d: %s", m.File, mistake.Line, mistake.Message)
	}
	return strings.Join(lines, "\n")
}

// value is one place in the document. Its methods store what they find there or
// note a mistake, and carry on either way, so that one pass finds them all.
type value struct {
	node     *yaml.Node
	key      string // as the tenant would name it, such as "limits.body"
	mistakes *Mistakes
}

// fields maps the keys of a mapping to what reads their values.
type fields map[string]func(value)

func (v value) failf(format string, args ...any) {
	if len(v.mistakes.List) == maxMistakes {
		return
	}
	message := fmt.Sprintf(format, args...)
	if v.key != "" {
		message = v.key + ": " + message
	}
	if len(message) > maxMessageBytes { // it quotes something long
		message = strings.ToValidUTF8(message[:maxMessageBytes/2]+"…"+message[len(message)-maxMessageBytes/2:], "")
	}
	v.mistakes.List = append(v.mistakes.List, Mistake{max(v.node.Line, 1), message})
}

func (v value) at(node *yaml.Node, key string) value {
	if node.Kind == yaml.AliasNode && node.Alias != nil {
		node = node.Alias
	}
	return value{node, key, v.mistakes}
}

func (v value) isNull() bool { return v.node.Kind == yaml.ScalarNode && v.node.ShortTag() == "!!null" }

func (v value) isEmptyList() bool {
	return v.node.Kind == yaml.SequenceNode && len(v.node.Content) == 0
}

// pairs visits a mapping, and passes over keys that it has seen before.
func (v value) pairs(visit func(key, val value)) {
	if v.node.Kind != yaml.MappingNode {
		if !v.isNull() {
			v.failf("expected keys and values, such as \"key: value\"")
		}
		return
	}
	if len(v.node.Content) > 2*maxItems {
		v.failf("there may be at most %d keys", maxItems)
		return
	}
	lines := make(map[string]int)
	for pair := range slices.Chunk(v.node.Content, 2) {
		key := v.at(pair[0], v.key)
		name := key.node.Value
		if line, seen := lines[name]; seen {
			key.failf("%q was already given on line %d", name, line)
			continue
		}
		lines[name] = key.node.Line
		visit(key, v.at(pair[1], strings.TrimPrefix(v.key+"."+name, ".")))
	}
}

// mapping reads a mapping with fixed keys, and returns the values it was given.
func (v value) mapping(known fields, required ...string) map[string]value {
	given := make(map[string]value)
	v.pairs(func(key, val value) {
		name := key.node.Value
		if read, ok := known[name]; ok {
			given[name] = val
			read(val)
		} else {
			key.failf("unknown key %q; %s", name, advise(name, slices.Sorted(maps.Keys(known))))
		}
	})
	for _, name := range required {
		if _, ok := given[name]; !ok && v.node.Kind == yaml.MappingNode {
			v.failf("%q is required", name)
		}
	}
	return given
}

func (v value) items(visit func(value)) {
	if v.node.Kind != yaml.SequenceNode {
		if !v.isNull() {
			v.failf("expected a list, such as [a, b]")
		}
		return
	}
	if len(v.node.Content) > maxItems {
		v.failf("a list may have at most %d items", maxItems)
		return
	}
	for _, item := range v.node.Content {
		visit(v.at(item, v.key))
	}
}

// atMost returns a reader of a list that must be shorter than most may be.
func atMost(count int, read func(value)) func(value) {
	return func(v value) {
		if v.node.Kind == yaml.SequenceNode && len(v.node.Content) > count {
			v.failf("a service may have at most %d", count)
		} else {
			read(v)
		}
	}
}

// fits reports whether a node would take no more than the bytes that are left if
// each alias in it were written out, and subtracts them.
func fits(node *yaml.Node, depth int, leftBytes *int) bool {
	if node.Kind == yaml.AliasNode && node.Alias != nil {
		node = node.Alias
	}
	*leftBytes -= 1 + len(node.Value)
	if *leftBytes < 0 || depth > maxDepth {
		return false
	}
	return !slices.ContainsFunc(node.Content, func(child *yaml.Node) bool { return !fits(child, depth+1, leftBytes) })
}

// scalar returns a reader that stores in into what parse makes of one value.
func scalar[T any](into *T, parse func(string) (T, error)) func(value) {
	return func(v value) {
		if parsed, ok := parseScalar(v, parse); ok {
			*into = parsed
		}
	}
}

// list is like scalar, for a list of values.
func list[T any](into *[]T, parse func(string) (T, error)) func(value) {
	return func(v value) {
		v.items(func(item value) {
			if parsed, ok := parseScalar(item, parse); ok {
				*into = append(*into, parsed)
			}
		})
	}
}

// oneOrList is like list, and takes a single value for a list of one.
func oneOrList[T any](into *[]T, parse func(string) (T, error)) func(value) {
	return func(v value) {
		if v.node.Kind == yaml.SequenceNode {
			list(into, parse)(v)
		} else if parsed, ok := parseScalar(v, parse); ok {
			*into = append(*into, parsed)
		}
	}
}

// set is like list, and refuses repeats.
func set[T comparable](into *[]T, parse func(string) (T, error)) func(value) {
	return list(into, func(text string) (T, error) {
		parsed, err := parse(text)
		if err == nil && slices.Contains(*into, parsed) {
			err = fmt.Errorf("%q is listed twice", text)
		}
		return parsed, err
	})
}

func parseScalar[T any](v value, parse func(string) (T, error)) (parsed T, ok bool) {
	switch {
	case v.isNull():
		v.failf("a value is missing")
	case v.node.Kind != yaml.ScalarNode:
		v.failf("expected one value, not a list or a mapping")
	case strings.ContainsRune(v.node.Value, 0):
		v.failf("a value cannot hold a zero byte")
	default:
		var err error
		if parsed, err = parse(v.node.Value); err == nil {
			return parsed, true
		}
		v.failf("%v", err)
	}
	return parsed, false
}

func between(least, most int) func(string) (int, error) {
	return func(text string) (int, error) {
		number, err := strconv.Atoi(text)
		if err != nil || number < least || number > most {
			return 0, fmt.Errorf("%q is not a whole number from %d to %d", text, least, most)
		}
		return number, nil
	}
}

func oneOf[T ~string](text, what string, choices ...T) (T, error) {
	if slices.Contains(choices, T(text)) {
		return T(text), nil
	}
	names := make([]string, len(choices))
	for i, choice := range choices {
		names[i] = string(choice)
	}
	return "", fmt.Errorf("%q is not %s; %s", text, what, advise(text, names))
}

func size(into *int64) func(value) { return scalar(into, ParseSize) }

func duration(into *time.Duration) func(value) { return scalar(into, parseDuration) }

// advise names the choice that text was probably meant to be, or else all.
func advise(text string, choices []string) string {
	const longestWord = 40
	lower := strings.ToLower(text[:min(len(text), longestWord)])
	best := slices.MinFunc(choices, func(a, b string) int { return distance(lower, a) - distance(lower, b) })
	if distance(lower, best) <= min(len(lower)/2, 3) {
		return fmt.Sprintf("did you mean %q?", best)
	}
	return "the choices are " + strings.Join(choices, ", ")
}

// distance counts the insertions, deletions and changes that turn a into b.
func distance(a, b string) int {
	row := make([]int, len(b)+1)
	for j := range row {
		row[j] = j
	}
	for i := range len(a) {
		diagonal := row[0]
		row[0] = i + 1
		for j := range len(b) {
			change := diagonal
			if a[i] != b[j] {
				change++
			}
			diagonal, row[j+1] = row[j+1], min(change, row[j]+1, row[j+1]+1)
		}
	}
	return row[len(b)]
}
