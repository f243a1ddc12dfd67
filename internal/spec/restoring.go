package spec

// What a restore or a recovery may change in a spec.

import (
	"fmt"
	"maps"
	"slices"

	"go.yaml.in/yaml/v4"
)

// WithKeys returns a spec's text with other values for some keys, or without those whose value is nil.
// Restores and rollbacks go by the text.
func WithKeys(source string, changes map[string]any) string {
	mapping, err := Mapping(source)
	if err != nil || len(changes) == 0 {
		return source
	}
	if changes["private"] != nil {
		DropQueues(mapping)
	}
	DropKeys(mapping, slices.Collect(maps.Keys(changes))...)
	maps.DeleteFunc(changes, func(_ string, value any) bool { return value == nil })
	var added yaml.Node
	_ = added.Encode(changes) // plain data
	mapping.Content = append(mapping.Content, added.Content...)
	text, _ := yaml.Marshal(mapping) // It has just been parsed.
	return string(text)
}

// WithMaxInstances returns a spec's text with another `instances.max`, if it has `instances`.
func WithMaxInstances(source string, most int) string {
	var declared struct {
		Instances map[string]any `yaml:"instances"`
	}
	if mapping, err := Mapping(source); err != nil || mapping.Decode(&declared) != nil || declared.Instances == nil {
		return source
	}
	declared.Instances["max"] = most
	return WithKeys(source, map[string]any{"instances": declared.Instances})
}

// DropQueues makes the queued writes of a spec ordinary ones.
func DropQueues(mapping *yaml.Node) {
	for pair := range slices.Chunk(mapping.Content, 2) {
		for _, item := range pair[1].Content {
			if pair[0].Value == "writes" && item.Kind == yaml.MappingNode {
				DropKeys(item, "queue")
			}
		}
	}
}

// CheckPackedBy returns an error if s needs anything that is not in the image that was packed for another spec.
func (s Spec) CheckPackedBy(packed Spec) error {
	containers := packed.Containers()
	for _, c := range s.Containers() {
		i := slices.IndexFunc(containers, func(other Sidecar) bool { return other.Name == c.Name })
		if i < 0 {
			return fmt.Errorf("the sidecar %s is new", c.Name)
		}
		for _, file := range c.Files {
			if !slices.Contains(containers[i].Files, file) {
				return fmt.Errorf("`files` differs at %s", file.Path)
			}
		}
		for _, seed := range c.Seeds {
			if !slices.Contains(containers[i].State, seed.Path) { // A directory that exists takes no seed.
				return fmt.Errorf("the `seed` of %s is new", seed.Path)
			}
		}
	}
	return nil
}
