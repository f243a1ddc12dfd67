package spec

import (
	"encoding/json"
	"fmt"
	"path"
	"slices"
	"strings"
)

const (
	// MaxSidecars bounds the containers that start beside one app.
	MaxSidecars = 14
	// maxDirectories is for all of a service's containers together. Each directory is a mount.
	maxDirectories = 32
	maxPathBytes   = 1024
)

// Sidecar is a container that runs beside the app, and shares its network and its volume.
type Sidecar struct {
	// Name is the host name by which the other containers reach it.
	Name string `json:"name"`
	// Image is like [Spec.Image].
	Image string `json:"image"`
	State Paths  `json:"state,omitempty"`
	// Port accepts connections once the sidecar is ready. With zero, nothing waits for it.
	Port    int               `json:"port,omitempty"`
	Env     map[string]string `json:"env,omitempty"`
	Command []string          `json:"command,omitempty"`
	// StopSignal is like [Spec.StopSignal].
	StopSignal string `json:"stop_signal,omitempty"`
	Settings
	Run Run `json:"run,omitempty"`
	// AtDeploy marks a job that never runs again, with the same image and command, once it has succeeded.
	AtDeploy bool `json:"at_deploy,omitempty"`
	// AfterApp starts it once the app is healthy. Such sidecars come last in a spec.
	AfterApp bool `json:"after_app,omitempty"`
}

// WithNamesAtEth0 returns the spec as a fully upgraded cluster deploys it.
func (s Spec) WithNamesAtEth0() Spec {
	s.NamesAtEth0 = len(s.Sidecars) > 0
	return s
}

// IsNamedAtEth0 reports whether calls by a container's name must not come from the loopback. Many apps trust that,
// and the caller may be a proxy. A database is left out, since many are installed to let in nothing else.
func (s Spec) IsNamedAtEth0(c Sidecar) bool { return s.NamesAtEth0 && s.mayTrustLoopback(c) }

// IsNamedAtDetour is [Spec.IsNamedAtEth0] for an older release. Its servers may listen on the loopback alone,
// so calls must still arrive there.
func (s Spec) IsNamedAtDetour(c Sidecar) bool {
	return !s.NamesAtEth0 && len(s.Sidecars) > 0 && s.mayTrustLoopback(c)
}

func (s Spec) mayTrustLoopback(c Sidecar) bool {
	if c.Name == "" {
		c.Port = s.AppPort()
	}
	return !IsUsuallyRaw(c.Port)
}

// Paths holds clean, absolute paths in one container, none inside another.
type Paths []string

// String lists the paths as a spec would.
func (p Paths) String() string {
	if len(p) == 1 {
		return p[0]
	}
	return "[" + strings.Join(p, ", ") + "]"
}

// MarshalJSON writes a single path as a string, as a spec does.
func (p Paths) MarshalJSON() ([]byte, error) {
	if len(p) == 1 {
		return json.Marshal(p[0])
	}
	return json.Marshal([]string(p))
}

// UnmarshalJSON reads a string or a list of them.
func (p *Paths) UnmarshalJSON(text []byte) error {
	var single string
	if json.Unmarshal(text, &single) != nil {
		return json.Unmarshal(text, (*[]string)(p))
	}
	*p = nil
	if single != "" {
		*p = Paths{single}
	}
	return nil
}

// Directory is one replicated directory of one container.
type Directory struct {
	// Sidecar names the container. It is empty for the app's.
	Sidecar string
	// Path is where the container sees the directory.
	Path string
	// InVolume is where the volume holds it, relative to the volume's root.
	InVolume string
}

// String names the directory for people.
func (d Directory) String() string {
	if d.Sidecar == "" {
		return d.Path
	}
	return d.Sidecar + ":" + d.Path
}

// SingleDirectory reports whether the service's only directory is the app's, and is the root of its volume.
func (s Spec) SingleDirectory() bool {
	hasState := func(c Sidecar) bool { return len(c.State) > 0 }
	return len(s.State) == 1 && !s.NestedState && !slices.ContainsFunc(s.Sidecars, hasState)
}

// InVolumeOf returns a spec and its text as they run on the volume of another. A volume that has had several
// directories stays nested, since it would have no place for the others if one were its root. So does one that has
// given up its last.
func (s Spec) InVolumeOf(other Spec, text string) (Spec, string) {
	isNested := other.NestedState || other.HasState() && !other.SingleDirectory()
	givesUpAll := !s.HasState() && (isNested || other.HasState())
	keepsOne := isNested && s.SingleDirectory()
	if s.NestedState || !givesUpAll && !keepsOne {
		return s, text
	}
	s.NestedState, s.Scratch = true, slices.Clone(s.Scratch)
	for i, below := range s.Scratch {
		s.Scratch[i] = path.Join(NestedPath("", s.State[0]), below)
	}
	return s, WithKeys(text, map[string]any{"nested_state": true})
}

// Directories returns the state directories, the app's first.
func (s Spec) Directories() (all []Directory) {
	if s.SingleDirectory() {
		return []Directory{{Path: s.State[0], InVolume: "."}}
	}
	for _, dir := range s.State {
		all = append(all, Directory{"", dir, NestedPath("", dir)})
	}
	for _, sidecar := range s.Sidecars {
		for _, dir := range sidecar.State {
			all = append(all, Directory{sidecar.Name, dir, NestedPath(sidecar.Name, dir)})
		}
	}
	return all
}

// NestedPath returns where a volume that has several directories holds one of a sidecar's, or for an empty name the app's.
func NestedPath(sidecar, dir string) string {
	if sidecar == "" {
		return path.Join("app", dir)
	}
	return path.Join("sidecars", sidecar, dir)
}

// Replicated lists all of the directories, for people.
func (s Spec) Replicated() string { return describeDirectories(s.Directories()) }

func describeDirectories(directories []Directory) string {
	var names Paths
	for _, dir := range directories {
		names = append(names, dir.String())
	}
	return names.String()
}

// ScratchIn returns the scratch directories inside dir, relative to it.
func (s Spec) ScratchIn(dir Directory) (inside []string) {
	for _, scratch := range s.Scratch {
		if below, ok := strings.CutPrefix(scratch, dir.InVolume+"/"); ok || dir.InVolume == "." {
			inside = append(inside, below)
		}
	}
	return inside
}

// checkDirectoriesOf returns an error if next would hide data of s from its containers. A single directory
// may change its path, and keeps its data.
func (s Spec) checkDirectoriesOf(next Spec, forced bool) error {
	dropped := slices.DeleteFunc(s.Directories(), func(dir Directory) bool {
		return slices.ContainsFunc(next.Directories(), func(kept Directory) bool { return kept.Sidecar == dir.Sidecar && kept.Path == dir.Path })
	})
	if next, _ = next.InVolumeOf(s, ""); len(dropped) > 0 && !next.SingleDirectory() && !forced {
		return fmt.Errorf("%s keeps data in %s, which no container of the new spec would see; keep that in the spec, or use --force, "+
			"which leaves the data in the volume for `driftwell export` or a later release", s.Name, describeDirectories(dropped))
	}
	return nil
}

// readPaths returns a reader of one path or a list of them.
func readPaths(into *Paths, count *int) func(value) {
	parse := func(text string) (string, error) {
		*count++
		if *count > maxDirectories {
			return "", fmt.Errorf("a service may have at most %d state directories", maxDirectories)
		}
		dir, err := parseState(text)
		if err != nil {
			return "", err
		}
		return dir, checkApart(dir, *into)
	}
	return oneOrList((*[]string)(into), parse)
}

func parseState(text string) (string, error) {
	dir := path.Clean(text)
	if !path.IsAbs(dir) || dir == "/" || len(dir) > maxPathBytes {
		return "", fmt.Errorf("%q is not an absolute path below the root, such as /data", text)
	}
	if top := strings.Split(dir, "/")[1]; top == "proc" || top == "sys" || top == "dev" {
		return "", fmt.Errorf("/%s belongs to the kernel", top)
	}
	return dir, nil
}

// checkApart returns an error if dir is one of the others, holds one or is inside one.
func checkApart(dir string, others []string) error {
	for _, other := range others {
		if IsWithin(dir, other) || IsWithin(other, dir) {
			return fmt.Errorf("%q overlaps %q", dir, other)
		}
	}
	return nil
}

// readSidecars needs the app's name, port and state to have been read.
func (s *Spec) readSidecars(v value, directories *int) {
	var keys []map[string]value
	users := map[int]string{s.Port: "the app"}
	v.pairs(func(key, val value) {
		sidecar := Sidecar{Name: key.node.Value}
		switch {
		case len(s.Sidecars) == MaxSidecars:
			key.failf("a service may have at most %d sidecars", MaxSidecars)
			return
		case !sidecarPattern.MatchString(sidecar.Name):
			key.failf("%q is not a sidecar's name: use up to 63 lower-case letters, digits, and inner hyphens or underscores", sidecar.Name)
		case sidecar.Name == "localhost":
			key.failf("%q cannot be a sidecar's name, because it means every container", sidecar.Name)
		}
		if val.isNull() {
			val.failf("%q is required", "image")
		}
		given := val.mapping(sidecar.with(fields{
			"image":       scalar(&sidecar.Image, parseImage),
			"state":       readPaths(&sidecar.State, directories),
			"scratch":     func(value) {},
			"port":        scalar(&sidecar.Port, between(1, 65535)),
			"env":         readEnv(&sidecar.Env),
			"command":     list(&sidecar.Command, anyText),
			"stop_signal": scalar(&sidecar.StopSignal, parseSignal),
			"run":         scalar(&sidecar.Run, parseRun),
			"at_deploy":   scalar(&sidecar.AtDeploy, parseBool),
			"after_app":   scalar(&sidecar.AfterApp, parseBool),
		}), "image")
		if sidecar.Run != RunAlways && sidecar.Port != 0 {
			given["port"].failf("a sidecar that others connect to must not exit; remove `port` or `run`")
		}
		if sidecar.AtDeploy && sidecar.Run == RunAlways {
			given["at_deploy"].failf("only a job can run at deploys alone; add `run: once`")
		}
		if n := len(s.Sidecars); n > 0 && s.Sidecars[n-1].AfterApp && !sidecar.AfterApp {
			key.failf("sidecars start in the order written, so move %s above those that have after_app", sidecar.Name)
		}
		if user, taken := users[sidecar.Port]; taken && sidecar.Port != 0 {
			given["port"].failf("%s uses port %d already, and all of a service's containers share one network", user, sidecar.Port)
		}
		users[sidecar.Port] = "the sidecar " + sidecar.Name
		s.Sidecars, keys = append(s.Sidecars, sidecar), append(keys, given)
	})
	for i, given := range keys {
		s.readShares(&s.Sidecars[i].Settings, s.Sidecars[i].State, given)
		if scratch, ok := given["scratch"]; ok {
			s.readScratch(s.Sidecars[i].Name, &s.Sidecars[i].Settings)(scratch)
		}
	}
}
