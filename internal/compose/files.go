package compose

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/compose-spec/compose-go/v2/cli"
	"github.com/compose-spec/compose-go/v2/consts"
	"github.com/compose-spec/compose-go/v2/types"
	"go.yaml.in/yaml/v4"

	"github.com/driftwell/driftwell/internal/disk"
)

// findFiles returns the files to merge, in order, with notes on those and on any that are passed over.
// One file stands for what Docker Compose would read in its directory. Several stand only for themselves.
func findFiles(given, environ []string) (files, notes []string, err error) {
	first, dir := given[0], filepath.Dir(given[0])
	if _, err := os.Stat(first); err != nil {
		return nil, nil, err
	}
	usual, err := cli.NewProjectOptions(nil, cli.WithWorkingDirectory(dir), cli.WithEnv(environ),
		cli.WithEnvFiles(envFiles(dir, environ)...), cli.WithDotEnv, cli.WithDefaultConfigPath)
	if err != nil {
		return nil, nil, err
	}
	listed := listedFiles(dir, usual.Environment)
	stem := strings.TrimSuffix(filepath.Base(first), filepath.Ext(first))
	namesakes := existing(dir, stem+".override.yml", stem+".override.yaml")
	switch {
	case len(given) > 1:
		files = given
	case includes(listed, first):
		files = listed
	case len(usual.ConfigPaths) > 0 && includes(usual.ConfigPaths[:1], first):
		files = append([]string{first}, usual.ConfigPaths[1:]...)
	default:
		files = append([]string{first}, namesakes[:min(len(namesakes), 1)]...)
	}
	for _, file := range slices.Concat(files, listed, namesakes, existing(dir, cli.DefaultOverrideFileNames...)) {
		if !includes(files, file) {
			notes = append(notes, filepath.Base(file)+" is not read. To merge it in, give each file with --compose.")
		} else if realPath(file) != realPath(first) {
			notes = append(notes, filepath.Base(file)+" is merged in.")
		}
	}
	return files, notes, nil
}

// listedFiles returns those in COMPOSE_FILE. The library would look for them in this process's directory.
func listedFiles(dir string, variables map[string]string) []string {
	separator := cmp.Or(variables[consts.ComposePathSeparator], string(os.PathListSeparator))
	return splitPaths(dir, variables[consts.ComposeFilePath], separator)
}

// envFiles returns those that take the place of .env. The library leaves that variable to its callers.
func envFiles(dir string, environ []string) []string {
	return splitPaths(dir, types.NewMapping(environ)["COMPOSE_ENV_FILES"], ",")
}

func splitPaths(dir, list, separator string) (files []string) {
	for name := range strings.SplitSeq(list, separator) {
		if filepath.IsAbs(name) {
			files = append(files, name)
		} else if name != "" {
			files = append(files, filepath.Join(dir, name))
		}
	}
	return files
}

func existing(dir string, names ...string) (files []string) {
	for _, name := range names {
		if file := filepath.Join(dir, name); disk.Exists(file) {
			files = append(files, file)
		}
	}
	return files
}

func includes(files []string, file string) bool {
	return slices.ContainsFunc(files, func(other string) bool { return realPath(other) == realPath(file) })
}

// realPath makes a path absolute, and follows the links in as much of it as exists.
func realPath(name string) string {
	if absolute, err := filepath.Abs(name); err == nil {
		name = absolute
	}
	resolved, rest := "", name
	for end := 1; end <= len(name); end++ {
		if end < len(name) && !os.IsPathSeparator(name[end]) {
			continue
		}
		target, err := filepath.EvalSymlinks(name[:end])
		if err != nil {
			break
		}
		resolved, rest = target, name[end:]
	}
	return filepath.Join(resolved, rest)
}

// place is a service's key, or with no key the service itself.
type place struct{ service, key string }

// findLines returns where the files set each place, as in "compose.yaml:12". The library keeps no positions.
func findLines(files []string) map[place][]string {
	lines := map[place][]string{}
	for _, file := range files {
		var document struct{ Services yaml.Node }
		if text, err := os.ReadFile(file); err != nil || yaml.Unmarshal(text, &document) != nil {
			continue // A refusal still names its service.
		}
		add := func(at place, node *yaml.Node) {
			lines[at] = append(lines[at], fmt.Sprintf("%s:%d", filepath.Base(file), node.Line))
		}
		for service := range slices.Chunk(document.Services.Content, 2) {
			add(place{service[0].Value, ""}, service[0])
			for pair := range slices.Chunk(service[len(service)-1].Content, 2) {
				add(place{service[0].Value, pair[0].Value}, pair[0])
			}
		}
	}
	return lines
}
