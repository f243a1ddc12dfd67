package spec

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"path"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"time"

	"go.yaml.in/yaml/v4"
)

const (
	// maxMounts bounds one container's files, and also its shares.
	maxMounts  = 64
	maxAliases = 16
	// DefaultCheckTimeout is Docker's.
	DefaultCheckTimeout = 30 * time.Second
)

var (
	userPattern  = regexp.MustCompile(`^\w[\w.$-]{0,63}(:\w[\w.$-]{0,63})?$`)
	aliasPattern = regexp.MustCompile(`^\w[\w.-]{0,252}$`)
)

// Settings are the options of `docker run` that the app and each sidecar may have.
type Settings struct {
	// User is USER or USER:GROUP, by name or number. It and WorkingDir replace the image's.
	User       string `json:"user,omitempty"`
	WorkingDir string `json:"working_dir,omitempty"`
	// Init puts a process before the command, which passes signals on to it and waits for orphans.
	// Off by default, as in Docker, since some images must be process 1. Turn it on for a program that leaves
	// zombies, or dies of its stop signal only if it is not process 1. See journal/compose.md.
	Init   bool    `json:"init,omitempty"`
	Files  []File  `json:"files,omitempty"`
	Shares []Share `json:"shares,omitempty"`
	// Seeds are directories of the deploying machine, with which new state directories begin.
	Seeds []File `json:"seeds,omitempty"`
	// MadeDirs are the spec's `directories`, which are made if they are missing.
	MadeDirs []string `json:"directories,omitempty"`
	// RootScratch has those of the container's `scratch` directories that lie outside `state`.
	RootScratch []string `json:"root_scratch,omitempty"`
	// Aliases are more host names by which the service's containers reach this one.
	Aliases     []string    `json:"aliases,omitempty"`
	HealthCheck HealthCheck `json:"health_check,omitzero"`
}

// File is a file or a directory that is part of the release, with its Path in one container.
type File struct {
	Path string `json:"path"`
	// Source is its path on the deploying machine. If that is empty, it is a file that holds Text.
	Source string `json:"source,omitempty"`
	Text   string `json:"text,omitempty"`
}

// Share shows one of the service's state directories at Path.
type Share struct {
	Path string `json:"path"`
	// Sidecar has the directory in its `state` as From. It is empty for the app.
	Sidecar  string `json:"sidecar,omitempty"`
	From     string `json:"from"`
	ReadOnly bool   `json:"read_only,omitempty"`
}

// Origin names the directory as a spec does.
func (s Share) Origin() string { return Directory{Sidecar: s.Sidecar, Path: s.From}.String() }

// Shows reports whether dir is the directory that is shared.
func (s Share) Shows(dir Directory) bool { return dir.Sidecar == s.Sidecar && dir.Path == s.From }

// HealthCheck is a command that succeeds in a container once that is ready.
type HealthCheck struct {
	Command []string `json:"command"`
	// Timeout is for each try.
	Timeout time.Duration `json:"timeout_ns"`
}

// Run says whether a sidecar is meant to exit.
type Run string

// The ways in which a sidecar runs. An exit with any status but 0 is a failure in all of them.
const (
	// RunAlways is for a server, whose exit restarts the service. A spec writes it as `always`.
	RunAlways Run = ""
	// RunOnce is for a job that must succeed before the next container starts.
	RunOnce Run = "once"
	// RunUntilDone is for a job that nothing waits for.
	RunUntilDone Run = "until-done"
)

// Containers returns the app's container, which has no name, and then the sidecars.
func (s Spec) Containers() []Sidecar {
	app := Sidecar{
		Image: s.Image, State: s.State, Port: s.Port, Env: s.Env, Command: s.Command, StopSignal: s.StopSignal,
		Settings: s.Settings,
	}
	return append([]Sidecar{app}, s.Sidecars...)
}

// DeployJobs names the sidecars that have `at_deploy`.
func (s Spec) DeployJobs() (names []string) {
	for _, c := range s.Sidecars {
		if c.AtDeploy {
			names = append(names, c.Name)
		}
	}
	return names
}

// Mounted returns the paths at which a container sees state, be it its own or shared.
func (c Sidecar) Mounted() []string {
	paths := slices.Clone(c.State)
	for _, share := range c.Shares {
		paths = append(paths, share.Path)
	}
	return paths
}

// MountsAs reports whether the containers of two specs find the same state directories at the same paths.
func (s Spec) MountsAs(other Spec) bool {
	mounts := func(s Spec) map[Directory]bool {
		all := map[Directory]bool{}
		for _, dir := range s.Directories() {
			all[dir] = true
		}
		for _, c := range s.Containers() {
			for _, share := range c.Shares {
				all[Directory{Sidecar: c.Name, Path: share.Path}] = true
			}
		}
		return all
	}
	return maps.Equal(mounts(s), mounts(other))
}

// Container returns one of [Spec.Containers] by its name, or zero.
func (s Spec) Container(name string) Sidecar {
	for _, c := range s.Containers() {
		if c.Name == name {
			return c
		}
	}
	return Sidecar{}
}

// HasContainerSettings reports whether the spec has `forward`, or any container has [Settings], `run` or `after_app`.
func (s Spec) HasContainerSettings() bool {
	return len(s.Forward) > 0 || slices.ContainsFunc(s.Containers(), func(c Sidecar) bool {
		return !reflect.ValueOf(c.Settings).IsZero() || c.Run != RunAlways || c.AfterApp
	})
}

// FirstWithImageOf names the first container whose `image` is that of the named one.
func (s Spec) FirstWithImageOf(name string) string {
	ref := s.Container(name).Image
	for _, c := range s.Containers() {
		if c.Image == ref {
			return c.Name
		}
	}
	return name
}

// with adds the readers of the settings to those of a container's other keys. The shares are left for
// [Spec.readShares].
func (s *Settings) with(others fields) fields {
	maps.Copy(others, fields{
		"user":         scalar(&s.User, matching(userPattern, "a user, such as www-data or 1000:1000")),
		"working_dir":  scalar(&s.WorkingDir, parseWorkingDir),
		"init":         scalar(&s.Init, parseBool),
		"files":        s.readFiles,
		"seed":         s.readSeeds,
		"shares":       func(value) {},
		"directories":  atMost(maxMounts, set(&s.MadeDirs, parseState)),
		"aliases":      atMost(maxAliases, set(&s.Aliases, matching(aliasPattern, "a host name"))),
		"health_check": s.HealthCheck.read,
	})
	return others
}

// IsAlias reports whether a name may be among a container's aliases.
func IsAlias(name string) bool { return aliasPattern.MatchString(name) }

func matching(pattern *regexp.Regexp, what string) func(string) (string, error) {
	return func(text string) (string, error) {
		if !pattern.MatchString(text) {
			return "", fmt.Errorf("%q is not %s", text, what)
		}
		return text, nil
	}
}

func parseWorkingDir(text string) (string, error) {
	if !path.IsAbs(text) || len(text) > maxPathBytes {
		return "", fmt.Errorf("%q is not an absolute path, such as /app", text)
	}
	return path.Clean(text), nil
}

func parseSource(text string) (string, error) {
	if text == "" {
		return "", errors.New("name a file or a directory, such as ./app.conf")
	}
	return text, nil
}

func parseRun(text string) (Run, error) {
	run, err := oneOf(text, "a way to run", "always", RunOnce, RunUntilDone)
	if run == "always" {
		run = RunAlways
	}
	return run, err
}

func (s *Settings) readFiles(v value) {
	v.pairs(func(key, val value) {
		var file File
		scalar(&file.Path, parseState)(key)
		if val.node.Kind == yaml.MappingNode {
			val.mapping(fields{"text": scalar(&file.Text, anyText)}, "text")
		} else {
			scalar(&file.Source, parseSource)(val)
		}
		s.Files = append(s.Files, file)
	})
	if len(s.Files) > maxMounts {
		v.failf("a container may have at most %d; name their directory instead", maxMounts)
	}
	slices.SortFunc(s.Files, func(a, b File) int { return strings.Compare(a.Path, b.Path) })
}

func (s *Settings) readSeeds(v value) {
	v.pairs(func(key, val value) {
		var seed File
		scalar(&seed.Path, parseState)(key)
		scalar(&seed.Source, parseSource)(val)
		s.Seeds = append(s.Seeds, seed)
	})
}

func (h *HealthCheck) read(v value) {
	h.Timeout = DefaultCheckTimeout
	given := v.mapping(fields{"command": list(&h.Command, anyText), "timeout": duration(&h.Timeout)}, "command")
	if _, named := given["command"]; len(h.Command) == 0 && (named || v.isNull()) {
		v.failf("give a command, such as {command: [pg_isready]}")
	}
}

// readShares completes one container's settings from its keys. It needs all of the state directories to have been read.
func (s *Spec) readShares(into *Settings, state Paths, given map[string]value) {
	taken := slices.Clone(state)
	claim := func(at value, target string) {
		if target != "" && slices.Contains(taken, target) {
			at.failf("the container has something else at %s already", target)
		}
		taken = append(taken, target)
	}
	for _, seed := range into.Seeds {
		if seed.Path != "" && !slices.Contains(state, seed.Path) {
			given["seed"].failf("%s is not in this container's `state`", seed.Path)
		}
	}
	for _, file := range into.Files {
		claim(given["files"], file.Path)
	}
	if shares, ok := given["shares"]; ok {
		atMost(maxMounts, func(v value) {
			v.items(func(item value) {
				share := s.readShare(item)
				claim(item, share.Path)
				into.Shares = append(into.Shares, share)
			})
		})(shares)
	}
}

// readShare takes only a whole state directory. A container could swap a part of one for a link into the node's files.
func (s *Spec) readShare(item value) (share Share) {
	var from string
	if target := scalar(&share.Path, parseState); item.node.Kind == yaml.MappingNode {
		readOnly := scalar(&share.ReadOnly, parseBool)
		item.mapping(fields{"path": target, "from": scalar(&from, anyText), "read_only": readOnly}, "path")
	} else {
		target(item)
	}
	if sidecar, dir, named := strings.Cut(from, ":"); named && !path.IsAbs(from) {
		share.Sidecar, from = sidecar, dir
	}
	share.From = path.Clean(cmp.Or(from, share.Path))
	if share.Path != "" && !slices.ContainsFunc(s.Directories(), share.Shows) {
		item.failf("%s is not a state directory; write {path: %s, from: DIRECTORY} with one of %s",
			share.Origin(), share.Path, s.Replicated())
	}
	return share
}
