// Package compose drafts a spec from a Compose file.
//
// One of the file's services becomes the app, and the others its sidecars. Whatever in the file
// would make a difference, and has no equivalent in a spec, is named in the draft's notes or its refusals.
// The package reads the file and those that it refers to, and has no goroutines.
package compose

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/compose-spec/compose-go/v2/template"
	"github.com/compose-spec/compose-go/v2/types"

	"github.com/driftwell/driftwell/internal/container/image"
	"github.com/driftwell/driftwell/internal/spec"
)

// Options overrule what the file says, or settle what it does not. Only Inspect is required.
type Options struct {
	// RawPorts speak other protocols than HTTP.
	RawPorts []int
	// Web names the service that becomes the app, and Port is where that speaks HTTP.
	Web  string
	Port int
	// Overrides are more files to merge into the first. Without any, those that Docker Compose would find are.
	Overrides []string
	// State holds more directories of the app's that are to outlive its image.
	State []string
	// Images replaces the images of some services, by their names.
	Images map[string]string
	// Environ holds the variables that the file may use, as NAME=value. They override those in .env.
	Environ []string
	// Inspect reads an image's configuration. If it fails, the draft does without, and says so.
	Inspect func(ctx context.Context, ref string) (image.Declared, error)
}

// Draft holds the parts of a spec that a Compose file can give.
type Draft struct {
	// Project is the Compose project's name, which need not be valid as a service's.
	Project      string
	App          Container
	Sidecars     []Container
	Health       string
	StopGrace    time.Duration
	StartTimeout time.Duration
	Outbound     bool
	// Scratch has absolute paths, by the names of their containers.
	Scratch map[string][]string
	// UsualScratch is like Scratch, but only guessed.
	UsualScratch map[string][]string
	// Sleepless says that a container has work of its own, which sleep would stop.
	Sleepless bool
	// OtherPorts are published, and may speak HTTP. Only the tenant knows which requests should go there.
	OtherPorts []int
	// RawPorts speak other protocols. SparePorts would too, but may be for a feature that is turned off.
	RawPorts, SparePorts []int
	// CPUs and MemoryBytes are zero if the file does not settle them.
	CPUs        float64
	MemoryBytes int64
	// Secrets has the passwords, by the names under which the containers refer to them.
	Secrets map[string]string
	// PrivateTexts are those of the containers' files that hold a password, and so must not be written in a spec.
	PrivateTexts []string
	// Notes are sentences on what was not carried over, and on what was chosen. They may quote any text of the file's.
	Notes []string
	// Refusals are like Notes, for what a container needs and the draft lacks.
	Refusals []string
}

// Container is what became of one of the file's services. The app's has no name.
type Container = spec.Sidecar

// service is one of the file's services, with what its image declares.
type service struct {
	types.ServiceConfig
	// declared is nil if the image could not be read.
	declared *image.Declared
	// needs holds the services that it depends on or refers to, in the order of their names.
	needs []*service
	// addresses are those by which the other services refer to it.
	addresses []address
	// kept has its mounts that become state.
	kept      []mount
	converted Container
}

// conversion gathers a draft.
type conversion struct {
	Draft
	options Options
	project *types.Project
	// marked has the services with marks around the passwords that came from variables.
	marked types.Services
	lines  map[place][]string
	// resolved remembers the real paths of the host's files.
	resolved map[string]string
	// services are in the order of their names.
	services []*service
	web      *service
	// These call for a note on the whole file.
	hasChecks, hasNetworks bool
}

func (c *conversion) notef(s *service, format string, args ...any) {
	c.Notes = append(c.Notes, s.Name+": "+fmt.Sprintf(format, args...))
}

// refusef names the line of the key, or that of the service if it has inherited the key.
func (c *conversion) refusef(s *service, key, format string, args ...any) {
	text := s.Name + ": " + fmt.Sprintf(format, args...)
	at := func(key string) string { return strings.Join(c.lines[place{s.Name, key}], ", ") }
	if lines := cmp.Or(at(key), at("")); lines != "" {
		text += " (" + lines + ")"
	}
	c.Refusals = append(c.Refusals, text)
}

// Convert reads a Compose file, with the .env beside it. The draft names files and local images by absolute paths.
// After an error it has only the refusals so far.
func Convert(ctx context.Context, file string, options Options) (Draft, error) {
	files := append([]string{file}, options.Overrides...)
	project, warnings, err := load(ctx, files, options.Environ, template.Substitute)
	if err != nil {
		return Draft{}, err
	}
	c := &conversion{Draft: Draft{Project: project.Name, Notes: warnings}, options: options, project: project}
	c.Scratch, c.marked = map[string][]string{}, loadMarked(ctx, files, options.Environ)
	c.UsualScratch = map[string][]string{}
	c.lines, c.resolved = findLines(project.ComposeFiles), map[string]string{}
	for _, name := range slices.Sorted(maps.Keys(project.Jobs)) {
		c.Notes = append(c.Notes, name+": This job is left out. Put it under `schedule`, or run it with `driftwell exec`.")
	}
	for _, name := range slices.Sorted(maps.Keys(project.DisabledServices)) {
		c.Notes = append(c.Notes, name+": It is left out, because none of its profiles is in COMPOSE_PROFILES.")
	}
	if err := c.findServices(); err != nil {
		return Draft{}, err
	}
	for _, s := range c.services {
		if err := c.inspect(ctx, s); err != nil {
			return Draft{}, err
		}
	}
	if err := c.chooseWeb(); err != nil {
		return Draft{}, err
	}
	err = c.convertServices()
	return c.Draft, err
}

func (c *conversion) convertServices() error {
	if err := c.chooseWebPorts(); err != nil {
		return err
	}
	c.judgeWebPort()
	sidecars, listeners := c.startOrder(), map[int]*service{cmp.Or(c.web.converted.Port, cmp.Or(c.RawPorts...)): c.web}
	if len(sidecars) > spec.MaxSidecars {
		return fmt.Errorf("the app would have %d sidecars, and may have %d", len(sidecars), spec.MaxSidecars)
	}
	for _, s := range append([]*service{c.web}, sidecars...) {
		if s != c.web {
			c.assignRole(s, listeners)
		}
		c.convertService(s)
	}
	for _, dir := range c.options.State {
		c.web.kept = append(c.web.kept, mount{target: path.Clean(dir)})
	}
	c.divideState(sidecars)
	if !slices.ContainsFunc(c.services, func(s *service) bool { return len(s.converted.State) > 0 }) {
		c.Notes = append(c.Notes, "No service has a volume. Every file is replicated, but to deploy a new image you "+
			"must list the directories with data under `state`.")
	}
	c.extractSecrets()
	c.App = c.web.converted
	for _, s := range sidecars {
		c.Sidecars = append(c.Sidecars, s.converted)
	}
	c.StartTimeout = min(c.StartTimeout+spec.Default().Limits.StartTimeout, maxStartTimeout)
	c.Outbound = slices.ContainsFunc(c.services, c.reachesOutside)
	c.combineStopGrace(c.services)
	c.combineLimits(c.services)
	c.noteCommonDifferences()
	return nil
}

func (c *conversion) inspect(ctx context.Context, s *service) error {
	switch ref := c.options.Images[s.Name]; {
	case ref != "":
		s.Image = ref
	case s.Build != nil:
		s.Image = image.Resolve(c.project.WorkingDir, cmp.Or(s.Image, c.project.Name+"-"+s.Name))
		c.notef(s, "build is not carried over. Build the image, save it with `docker save`, and give the file with --image %s=FILE. Until then, any volume that only the image declares is missing.", s.Name)
		return nil
	case s.Image == "":
		return fmt.Errorf("the service %s has no image", s.Name)
	default:
		s.Image = image.Resolve(c.project.WorkingDir, s.Image)
	}
	if declared, err := c.options.Inspect(ctx, s.Image); err != nil {
		c.notef(s, "Its image could not be read, so any port, volume or entrypoint that only the image declares is missing (%v).", err)
	} else {
		s.declared = &declared
	}
	return nil
}

func (c *conversion) convertService(s *service) {
	env := map[string]string{}
	for key, value := range s.Environment {
		if value != nil { // Compose leaves out a variable that it was to pass on, if that is not set
			env[key] = *value
		}
	}
	for _, key := range slices.Sorted(maps.Keys(env)) {
		if !utf8.ValidString(env[key]) {
			c.refusef(s, "environment", "The value of %s is not UTF-8 text. Save the file that sets it as UTF-8.", key)
		}
	}
	converted := &s.converted
	converted.Image, converted.Env, converted.Command, converted.StopSignal = s.Image, env, c.command(s), s.StopSignal
	// Variables that are not set leave a user of ":", which Docker takes for none.
	converted.User, converted.WorkingDir = strings.TrimSuffix(s.User, ":"), s.WorkingDir
	converted.Init = s.Init != nil && *s.Init
	c.name(s)
	c.sortMounts(s)
	c.convertHealthCheck(s)
	c.noteOtherPorts(s)
	c.noteOtherKeys(s)
}

// command joins the entrypoint and the command, because a spec's command replaces both.
func (c *conversion) command(s *service) []string {
	switch {
	case s.Entrypoint != nil: // this also discards the image's command
		if len(s.Entrypoint)+len(s.Command) == 0 {
			c.notef(s, "An empty entrypoint with no command is not carried over, so the image's own will run.")
		}
		return slices.Concat(s.Entrypoint, s.Command)
	case s.Command == nil:
		return nil
	case s.declared == nil:
		c.notef(s, "A spec's command replaces the image's entrypoint too. If the image has one, put it at the front of the command.")
		return s.Command
	}
	return slices.Concat(s.declared.Entrypoint, s.Command)
}

func (c *conversion) combineStopGrace(kept []*service) {
	for _, s := range kept {
		grace := spec.DefaultStopGrace // which is Compose's too
		if s.StopGracePeriod != nil {
			grace = time.Duration(*s.StopGracePeriod)
		}
		if grace > spec.MaxStopGrace {
			c.notef(s, "stop_grace_period is cut from %v to %v, which is the most that a spec allows.", grace, spec.MaxStopGrace)
		}
		c.StopGrace = max(c.StopGrace, min(grace, spec.MaxStopGrace))
	}
}

// combineLimits adds up the containers' limits, because a spec's are for all of them together.
func (c *conversion) combineLimits(kept []*service) {
	sum := func(what string, of func(*service, types.Resource) float64) (total float64) {
		var unlimited []string
		for _, s := range kept {
			var limits types.Resource
			if s.Deploy != nil && s.Deploy.Resources.Limits != nil {
				limits = *s.Deploy.Resources.Limits
			}
			if limit := of(s, limits); limit > 0 {
				total += limit
			} else {
				unlimited = append(unlimited, s.Name)
			}
		}
		if total > 0 && len(unlimited) > 0 {
			c.Notes = append(c.Notes, fmt.Sprintf("The limits on %s are not carried over. A spec has one for all its containers together, and the file has none for %s.", what, strings.Join(unlimited, ", ")))
			return 0
		}
		return total
	}
	c.CPUs = sum("CPUs", func(s *service, r types.Resource) float64 { return float64(cmp.Or(s.CPUS, r.NanoCPUs.Value())) })
	c.MemoryBytes = int64(sum("memory", func(s *service, r types.Resource) float64 { return float64(cmp.Or(s.MemLimit, r.MemoryBytes)) }))
}
