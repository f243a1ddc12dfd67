//go:build linux

package cli

import (
	"cmp"
	"os"
	"slices"
	"strings"

	"go.yaml.in/yaml/v4"

	"github.com/driftwell/driftwell/internal/appcheck"
	"github.com/driftwell/driftwell/internal/spec"
)

// An offer is a mapping with those of a spec's keys that a trial would change.
type offer struct{ *yaml.Node }

// newOffer leaves alone what the spec states, since that is the tenant's choice. It only takes away unfit readers.
func newOffer(file specFile, report *appcheck.Report) offer {
	o, stated := offer{&yaml.Node{Kind: yaml.MappingNode}}, yamlNode(file.text)
	if report.MayLoseData() {
		return o
	}
	readers := report.Readers
	isSound := file.Readers == spec.ReadersNone || file.Readers == spec.ReadersAuto || report.LiveMayStay
	if isSound && valueOf(stated, "readers") != nil {
		readers = file.Readers
	}
	if readers != spec.ReadersNone && valueOf(stated, "consistency") == nil {
		o.add("consistency: session # a client that returns its token sees its own writes")
	}
	// Readers that the spec has are taken away only if they have failed, and not for want of samples.
	if readers != file.Readers && (report.Any(appcheck.Failed) || !report.Any(appcheck.Untested)) {
		o.add("readers: " + string(readers))
	}
	if len(report.Disposable) > 0 && readers != spec.ReadersNone {
		o.add("disposable: " + yamlList(report.Disposable) + " # only if these files hold no data")
	}
	if report.KeepAlive && valueOf(stated, "keep_alive") == nil {
		o.add("keep_alive: true")
	}
	if reads := unstatedReads(file, report.Reads); len(reads) > 0 {
		setValue(o.Node, "reads", withReads(valueOf(stated, "reads"), file.Reads, reads))
	}
	return o
}

// unstatedReads leaves out those at or below a route to which the spec gives a level of its own.
func unstatedReads(file specFile, reads []spec.Read) []spec.Read {
	reads = slices.Clone(reads)
	list := spec.ExpandAliases(cmp.Or(valueOf(yamlNode(file.text), "reads"), new(yaml.Node)))
	for i, item := range list.Content {
		if item.Kind != yaml.MappingNode || valueOf(item, "consistency") == nil && valueOf(item, "<<") == nil {
			continue
		}
		reads = slices.DeleteFunc(reads, func(read spec.Read) bool {
			method, path, _ := strings.Cut(read.Match, " ")
			return spec.Covers(file.Reads[i].Match, method, path)
		})
	}
	return reads
}

// withReads returns the list of a spec that has the reads old, with more added or given their new level.
func withReads(list *yaml.Node, old, more []spec.Read) *yaml.Node {
	list = &yaml.Node{Kind: yaml.SequenceNode, Content: spec.ExpandAliases(cmp.Or(list, new(yaml.Node))).Content}
	for _, read := range more {
		item := &yaml.Node{Kind: yaml.ScalarNode, Value: read.Match}
		if read.Consistency != "" {
			item = yamlNode("{match: " + read.Match + ", consistency: " + string(read.Consistency) + "}")
		}
		if i := slices.IndexFunc(old, func(r spec.Read) bool { return r.Match == read.Match }); i >= 0 {
			item.HeadComment, item.LineComment = list.Content[i].HeadComment, list.Content[i].LineComment
			list.Content[i] = item
		} else {
			list.Content = append(list.Content, item)
		}
	}
	return list
}

func (o offer) add(line string) { o.Content = append(o.Content, yamlNode(line).Content...) }

// writeInto replaces a spec's file with one that has the offer in it, and keeps its comments.
func (o offer) writeInto(file specFile) error {
	var document yaml.Node
	if err := yaml.Unmarshal([]byte(file.text), &document); err != nil {
		return err
	}
	for pair := range slices.Chunk(o.Content, 2) {
		setValue(document.Content[0], pair[0].Value, pair[1])
	}
	text, err := yamlOf(&document)
	if err != nil {
		return err
	}
	if _, err := spec.Parse(file.path, []byte(text)); err != nil {
		return err
	}
	return os.WriteFile(file.path, []byte(text), 0o644)
}

// yamlNode takes text that is known to be one YAML document.
func yamlNode(text string) *yaml.Node {
	var document yaml.Node
	_ = yaml.Unmarshal([]byte(text), &document)
	return document.Content[0]
}

func yamlOf(node *yaml.Node) (string, error) {
	var text strings.Builder
	encoder := yaml.NewEncoder(&text)
	encoder.SetIndent(2)
	err := cmp.Or(encoder.Encode(node), encoder.Close())
	return text.String(), err
}

// valueOf returns nil if a mapping lacks the key.
func valueOf(mapping *yaml.Node, key string) *yaml.Node {
	for pair := range slices.Chunk(mapping.Content, 2) {
		if pair[0].Value == key {
			return pair[1]
		}
	}
	return nil
}

func setValue(mapping *yaml.Node, key string, value *yaml.Node) {
	if old := valueOf(mapping, key); old != nil {
		*old = *value
	} else {
		mapping.Content = append(mapping.Content, &yaml.Node{Kind: yaml.ScalarNode, Value: key}, value)
	}
}
