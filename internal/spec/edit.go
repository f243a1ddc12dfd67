package spec

// These edit a spec's text. They keep the order of its keys, since that of sidecars matters.

import (
	"cmp"
	"errors"
	"slices"

	"go.yaml.in/yaml/v4"
)

// Mapping returns the top of a valid spec, with no aliases in it.
func Mapping(text string) (*yaml.Node, error) {
	var document yaml.Node
	if err := yaml.Unmarshal([]byte(text), &document); err != nil || len(document.Content) == 0 {
		return nil, cmp.Or(err, errors.New("the spec is empty"))
	}
	return ExpandAliases(document.Content[0]), nil
}

// ExpandAliases returns a node of a valid spec with no aliases in it, since their anchors may be dropped.
func ExpandAliases(node *yaml.Node) *yaml.Node {
	plain := *cmp.Or(node.Alias, node)
	plain.Anchor, plain.Content = "", slices.Clone(plain.Content)
	for i, child := range plain.Content {
		plain.Content[i] = ExpandAliases(child)
	}
	return &plain
}

// DropKeys removes those keys from a mapping, with their values.
func DropKeys(mapping *yaml.Node, keys ...string) {
	var kept []*yaml.Node
	for pair := range slices.Chunk(mapping.Content, 2) {
		if !slices.Contains(keys, pair[0].Value) {
			kept = append(kept, pair...)
		}
	}
	mapping.Content = kept
}
