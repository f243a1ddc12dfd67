package compose

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"

	"github.com/compose-spec/compose-go/v2/cli"
	"github.com/compose-spec/compose-go/v2/dotenv"
	"github.com/compose-spec/compose-go/v2/loader"
	"github.com/compose-spec/compose-go/v2/template"
	"github.com/compose-spec/compose-go/v2/tree"
	"github.com/compose-spec/compose-go/v2/types"
	"github.com/docker/cli/pkg/kvfile"
	"github.com/sirupsen/logrus"

	"github.com/driftwell/driftwell/internal/spec"
)

const (
	// maxTextBytes bounds the file, and all of its values with their aliases written out. More would not fit in a spec.
	maxTextBytes = spec.MaxFileBytes
	// maxVariablesInValue bounds the cost of substitution, which grows faster than their number.
	maxVariablesInValue = 64
)

var (
	errTooLarge = fmt.Errorf("with its aliases written out, a Compose file may not be larger than %s", spec.FormatSize(maxTextBytes))
	// utf16Name finds a byte order mark in the name that the library quotes from a .env file.
	utf16Name = regexp.MustCompile(`name "(\\xff\\xfe|\\xfe\\xff)`)
	portRange = regexp.MustCompile(`(\d+)-\d+`)
)

// The library leaves env_file's `format: raw` to its callers. It is that of `docker run --env-file`.
var registerRawFormat = sync.OnceFunc(func() { dotenv.RegisterFormat("raw", parseRaw) })

func parseRaw(r io.Reader, file string, into map[string]string, lookUp func(string) (string, bool)) error {
	lines, err := kvfile.ParseFromReader(r, lookUp)
	if err != nil {
		return fmt.Errorf("read %s: %w", file, err)
	}
	maps.Copy(into, types.NewMapping(lines))
	return nil
}

// substitution fills in the variables of one value.
type substitution func(text string, variables template.Mapping) (string, error)

// load reads a project as Docker Compose would, and returns the library's warnings with it.
func load(
	ctx context.Context, files, environ []string, substitute substitution,
) (project *types.Project, warnings []string, err error) {
	registerRawFormat()
	defer func() {
		if failure := recover(); failure != nil { // the library asserts the types of some values before it validates them
			err = fmt.Errorf("%s is not a valid Compose file: %v", strings.Join(files, " with "), failure)
		}
		if err != nil && utf16Name.MatchString(err.Error()) {
			err = fmt.Errorf("%w; that file is in UTF-16, so save it as UTF-8", err)
		}
	}()
	defer collectWarnings(&warnings)()
	dir := filepath.Dir(files[0])
	found, notes, err := findFiles(files, environ)
	if err != nil {
		return nil, nil, err
	}
	files, warnings = found, append(warnings, notes...)
	for _, file := range files {
		if info, err := os.Stat(file); err != nil {
			return nil, nil, err
		} else if info.Size() > maxTextBytes {
			return nil, nil, errTooLarge
		}
	}
	options, err := cli.NewProjectOptions(files, cli.WithEnv(environ),
		cli.WithEnvFiles(envFiles(dir, environ)...), cli.WithDotEnv,
		cli.WithDefaultProfiles(), cli.WithLoadOptions(func(o *loader.Options) { boundCost(o, substitute, &warnings) }))
	if err != nil {
		return nil, nil, err
	}
	project, err = options.LoadProject(ctx)
	return project, warnings, err
}

// boundCost turns off what a short file could make expensive.
func boundCost(o *loader.Options, substitute substitution, warnings *[]string) {
	if o.Interpolate == nil { // the library also applies its options while it only looks for the file
		return
	}
	o.SkipConsistencyCheck = true // its search for cycles takes exponential time
	budget := maxTextBytes
	o.Interpolate.Substitute = func(text string, variables template.Mapping) (string, error) {
		if budget -= len(text); budget < 0 {
			return "", errTooLarge
		}
		if strings.Count(text, "${") > maxVariablesInValue {
			return "", errors.New("one value has too many variables")
		}
		return substitute(text, variables)
	}
	// The library would make an entry for every port of a range. The first can stand for them all.
	o.Interpolate.TypeCastMapping = maps.Clone(o.Interpolate.TypeCastMapping)
	o.Interpolate.TypeCastMapping[tree.NewPath(tree.PathMatchAll, tree.PathMatchAll, "ports", tree.PathMatchList)] = func(text string) (any, error) {
		if portRange.MatchString(text[strings.LastIndex(text, ":")+1:]) {
			*warnings = append(*warnings, "Of the ports "+text+", all but the first are left out.")
		}
		return portRange.ReplaceAllString(text, "$1"), nil
	}
}

// logrusInUse is held while the process's one logrus logger writes to a [warningHook].
var logrusInUse sync.Mutex

// collectWarnings takes what the library logs, such as the names of variables that are not set, until stop is called.
func collectWarnings(into *[]string) (stop func()) {
	logrusInUse.Lock()
	logger := logrus.StandardLogger()
	output, hooks := logger.Out, logger.ReplaceHooks(logrus.LevelHooks{})
	logger.AddHook(warningHook{into})
	logger.SetOutput(io.Discard)
	return func() {
		logger.SetOutput(output)
		logger.ReplaceHooks(hooks)
		logrusInUse.Unlock()
		slices.Sort(*into)
		*into = slices.Compact(*into)
	}
}

type warningHook struct{ into *[]string }

func (warningHook) Levels() []logrus.Level { return []logrus.Level{logrus.WarnLevel} }

func (h warningHook) Fire(entry *logrus.Entry) error {
	if !strings.Contains(entry.Message, "`version` is obsolete") { // that makes no difference to the spec
		*h.into = append(*h.into, entry.Message)
	}
	return nil
}
