package layout

// A refusal names the files, and gives the lines of the spec that would let the deploy through.

import (
	"encoding/json"
	"fmt"
	"path"
	"regexp"
	"slices"
	"strings"

	"github.com/driftwell/driftwell/internal/spec"
)

// HiddenError is the refusal of a release with the spec Next, for what [Change.Hidden] has found.
type HiddenError struct {
	Entries []Entry
	Next    spec.Spec
}

func (e HiddenError) Error() string {
	text := "the app has written files outside `state` which the new release would not see: " + listed(e.Entries) + ". "
	if slices.ContainsFunc(e.Entries, func(entry Entry) bool { return entry.isCovered }) {
		return text + "A state directory that has other files would be mounted over them, and two stores cannot be " +
			"merged. If `state` had another path until now, list both. With --force they stay behind in the layer, " +
			"for `driftwell export`"
	}
	return text + remedies(e.Next, e.Entries) +
		"With --force they stay behind in the old image's layer, for `driftwell rollback` and `driftwell export`"
}

func listed(entries []Entry) string {
	var names []string
	for _, entry := range entries[:min(len(entries), maxNamed)] {
		names = append(names, entry.String())
	}
	if len(entries) >= maxNamed {
		names = append(names, "and perhaps more")
	}
	return strings.Join(names, ", ")
}

// remedies returns whole sentences, each with a space after it.
func remedies(s spec.Spec, entries []Entry) string {
	var keep, lose []string
	disposable := slices.Clone(s.Disposable)
	for _, c := range s.Containers() {
		var toKeep, toLose dirs
		scratchInState := scratchInStateOf(s, c.Name)
		for _, entry := range entries {
			if entry.Container != c.Name {
				continue
			}
			toKeep = append(toKeep, entry.dir())
			if entry.dir() == "/" || scratchInState.leadThrough(entry.dir()) { // It cannot be scratch.
				disposable = append(disposable, path.Base(entry.Path))
			} else {
				toLose = append(toLose, entry.dir())
			}
		}
		mounts := dirs(slices.Concat(c.Mounted(), c.RootScratch))
		if len(toKeep) > 0 && !slices.Contains(toKeep, "/") && !slices.ContainsFunc(toKeep, mounts.leadThrough) {
			keep = append(keep, line(c.Name, "state", slices.Concat(dirs(c.State), outermost(toKeep))))
		}
		if len(toLose) > 0 {
			all := slices.Concat(scratchInState, c.RootScratch, fewer(toLose))
			lose = append(lose, line(c.Name, "scratch", outermost(all)))
		}
	}
	if len(disposable) > len(s.Disposable) {
		slices.Sort(disposable)
		lose = append(lose, line("", "disposable", slices.Compact(disposable)))
	}
	text := "Add their directory to `state`, which moves them there"
	if len(keep) > 0 {
		text += ": " + strings.Join(keep, " and ")
	}
	if len(lose) > 0 {
		text += ". If they may be lost, write " + strings.Join(lose, " and ")
	}
	return text + ". "
}

func scratchInStateOf(s spec.Spec, container string) (all dirs) {
	for _, dir := range s.Directories() {
		for _, below := range s.ScratchIn(dir) {
			if dir.Sidecar == container {
				all = append(all, path.Join(dir.Path, below))
			}
		}
	}
	return all
}

// outermost sorts directories, and leaves out each that lies within another.
func outermost(all dirs) (kept dirs) {
	for _, dir := range slices.Sorted(slices.Values(all)) {
		if !kept.cover(dir) {
			kept = append(kept, dir)
		}
	}
	return kept
}

// fewer replaces the deepest directories by their parents, until the list is short enough to be read.
func fewer(all dirs) dirs {
	depthOf := func(dir string) int { return strings.Count(dir, "/") }
	for all = outermost(all); len(all) > maxNamed; all = outermost(all) {
		deepest := depthOf(slices.MaxFunc(all, func(a, b string) int { return depthOf(a) - depthOf(b) }))
		if deepest == 1 {
			break
		}
		for i, dir := range all {
			if depthOf(dir) == deepest {
				all[i] = path.Dir(dir)
			}
		}
	}
	return all
}

var plainYAML = regexp.MustCompile(`^[\w/.][\w/.+-]*$`)

// line returns a key of the spec with a list, and says where it goes.
func line(container, key string, items []string) string {
	var words []string
	for _, item := range items {
		if item = printable(item); !plainYAML.MatchString(item) {
			quoted, _ := json.Marshal(item) // Any string has that form, which is YAML too.
			item = string(quoted)
		}
		words = append(words, item)
	}
	text := fmt.Sprintf("`%s: [%s]`", key, strings.Join(words, ", "))
	if container != "" {
		text += " under the sidecar " + container
	}
	return text
}

// printable bounds what an app can put in a message by the name of a file.
func printable(name string) string {
	const maxBytes = 200
	return strings.ToValidUTF8(name[:min(len(name), maxBytes)], "?")
}
