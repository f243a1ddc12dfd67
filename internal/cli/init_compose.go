package cli

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/driftwell/driftwell/internal/compose"
	"github.com/driftwell/driftwell/internal/container/image"
	"github.com/driftwell/driftwell/internal/disk"
	"github.com/driftwell/driftwell/internal/spec"
)

// inspectTimeout bounds the wait for a registry. A draft can do without what its images declare.
const inspectTimeout = 15 * time.Second

// composeSource is a Compose file, with the flags that apply only to one.
type composeSource struct {
	// files has the file, and then any that override it.
	files  []string
	web    string
	force  bool
	images map[string]string
}

// draft returns the text of a valid spec, and tells the user what it lacks. It writes the files with its passwords.
func (from composeSource) draft(cmd *cobra.Command, given starter, output string) (string, error) {
	d, err := compose.Convert(cmd.Context(), from.files[0], compose.Options{
		Web: from.web, Port: given.port, State: given.state, Images: from.images, Environ: os.Environ(),
		Overrides: from.files[1:], RawPorts: given.rawPorts, Inspect: inspectIfReached,
	})
	if len(d.Refusals) > 0 && !from.force {
		note(cmd, "What a spec cannot carry over from %s:", from.files[0])
		for _, text := range d.Refusals {
			note(cmd, "  - %s", printable(text))
		}
		return "", usagef("no spec was written: change the file, or use --force for a spec that lacks these things")
	}
	if err != nil {
		return "", usageError{err}
	}
	d.Notes = append(d.Refusals, d.Notes...)
	note(cmd, "What differs from %s:", from.files[0])
	for _, text := range d.Notes {
		note(cmd, "  - %s", printable(text))
	}
	name, stem := cmp.Or(given.name, nameOfImage(d.Project)), strings.TrimSuffix(output, filepath.Ext(output))
	if output == "-" {
		stem = name
	}
	if stem, err = filepath.Abs(stem); err != nil {
		return "", err
	}
	secretsFile, private := setPasswordsApart(&d, stem)
	if output != "-" { // Otherwise the spec may be kept anywhere.
		secretsFile = nearbyFile(filepath.Dir(output), secretsFile)
	}
	text := composeText(d, name, filepath.Dir(output), secretsFile)
	if _, err := spec.Parse(output, []byte(text)); err != nil {
		return "", err
	}
	if output != "-" && disk.Exists(output) {
		return "", errExists(output)
	}
	return text, private.write(cmd)
}

// inspectIfReached gives up on a registry that does not respond, but waits for the layers of one that does.
func inspectIfReached(ctx context.Context, ref string) (image.Declared, error) {
	if !disk.Exists(ref) {
		brief, cancel := context.WithTimeout(ctx, inspectTimeout)
		defer cancel()
		err := image.Reach(brief, ref)
		if err != nil {
			return image.Declared{}, err
		}
	}
	return image.Inspect(ctx, ref)
}

// composeText writes a draft as a spec that will be kept in dir.
func composeText(d compose.Draft, name, dir, secretsFile string) string {
	var text strings.Builder
	line := func(format string, args ...any) { fmt.Fprintf(&text, format+"\n", args...) }
	container := func(indent string, c compose.Container) {
		line("%simage: %s", indent, yamlText(nearbyImage(dir, c.Image)))
		if c.Port != 0 {
			line("%sport: %d", indent, c.Port)
		}
		if len(c.State) > 0 {
			line("%sstate: %s", indent, yamlPaths(c.State))
		}
		if scratch := d.Scratch[c.Name]; len(scratch) > 0 {
			line("%sscratch: %s", indent, yamlList(scratch))
		}
		if usual := d.UsualScratch[c.Name]; len(usual) > 0 {
			line("%s%s", indent, scratchAdvice(slices.Concat(d.Scratch[c.Name], usual)))
		}
		if len(c.Command) > 0 {
			line("%scommand: %s", indent, yamlList(c.Command))
		}
		if c.StopSignal != "" {
			line("%sstop_signal: %s", indent, yamlText(c.StopSignal))
		}
		for _, setting := range settingLines(c, dir) {
			line("%s%s", indent, setting)
		}
		if len(c.Env) > 0 {
			line("%senv:", indent)
		}
		for _, key := range slices.Sorted(maps.Keys(c.Env)) {
			line("%s  %s: %s", indent, yamlText(key), yamlText(c.Env[key]))
		}
	}

	line(`# Written by "driftwell init --compose". What differs from the Compose file:`)
	for _, text := range d.Notes {
		line("# - %s", printable(text))
	}
	line("name: %s", yamlText(name))
	if len(d.Secrets) > 0 {
		line("secrets: %s # has the value of each ${secret:NAME} below", yamlText(secretsFile))
	}
	container("", d.App)
	text.WriteString(portsText(d.RawPorts, d.SparePorts))
	if d.Health != "" {
		line("health: %s", yamlText(d.Health))
	}
	if d.StopGrace != spec.DefaultStopGrace {
		line("stop_grace: %v", d.StopGrace)
	}
	if d.StartTimeout != spec.Default().Limits.StartTimeout {
		line("limits: {start_timeout: %v}", d.StartTimeout)
	}
	if d.Outbound {
		line("outbound: true # as under Docker; remove it if no container needs the internet")
	}
	if d.Sleepless {
		line("sleep: never # a sidecar has work of its own")
	}
	if len(d.OtherPorts) > 0 {
		line("# forward: # a path, or a host that is also under `hosts`, for each further HTTP port")
	}
	for _, port := range d.OtherPorts {
		line("#   - {path: /PATH, port: %d}", port)
	}
	if d.CPUs > 0 || d.MemoryBytes > 0 {
		line("resources:")
	}
	if d.CPUs > 0 {
		line("  cpus: %.4g", d.CPUs)
	}
	if d.MemoryBytes > 0 {
		line("  memory: %s", spec.FormatSize(d.MemoryBytes))
	}
	if len(d.Sidecars) > 0 {
		line("sidecars: # they start in this order")
	}
	for _, sidecar := range d.Sidecars {
		line("  %s:", yamlText(sidecar.Name))
		container("    ", sidecar)
	}
	if d.App.Port != 0 {
		text.WriteString(readsText)
	}
	return text.String()
}

// settingLines writes a container's settings and its role.
func settingLines(c compose.Container, dir string) (lines []string) {
	lineIf := func(wanted bool, format string, args ...any) {
		if wanted {
			lines = append(lines, fmt.Sprintf(format, args...))
		}
	}
	check := c.HealthCheck
	lineIf(c.Run != spec.RunAlways, "run: %s", c.Run)
	lineIf(c.AtDeploy, "at_deploy: true")
	lineIf(c.AfterApp, "after_app: true")
	lineIf(c.User != "", "user: %s", yamlText(c.User))
	lineIf(c.WorkingDir != "", "working_dir: %s", yamlText(c.WorkingDir))
	lineIf(c.Init, "init: true")
	lineIf(len(c.MadeDirs) > 0, "directories: %s", yamlList(c.MadeDirs))
	lineIf(len(c.Aliases) > 0, "aliases: %s", yamlList(c.Aliases))
	lineIf(len(check.Command) > 0, "health_check: {command: %s, timeout: %v}", yamlList(check.Command), check.Timeout)
	lineIf(len(c.Shares) > 0, "shares:")
	for _, share := range c.Shares {
		plain := share.Origin() == share.Path && !share.ReadOnly
		lineIf(plain, "  - %s", yamlText(share.Path))
		lineIf(!plain, "  - {path: %s, from: %s, read_only: %v}",
			yamlText(share.Path), yamlText(share.Origin()), share.ReadOnly)
	}
	lineIf(len(c.Seeds) > 0, "seed:")
	for _, seed := range c.Seeds {
		lineIf(true, "  %s: %s", yamlText(seed.Path), yamlText(nearbyFile(dir, seed.Source)))
	}
	lineIf(len(c.Files) > 0, "files:")
	for _, file := range c.Files {
		lineIf(file.Source != "", "  %s: %s", yamlText(file.Path), yamlText(nearbyFile(dir, file.Source)))
		lineIf(file.Source == "", "  %s: {text: %s}", yamlText(file.Path), yamlText(file.Text))
	}
	return lines
}

// nearbyFile makes an absolute path relative to dir, if it is inside that.
func nearbyFile(dir, source string) string {
	dir, _ = filepath.Abs(dir) // Without it Rel fails, and the path stays absolute.
	if relative, err := filepath.Rel(dir, source); err == nil && filepath.IsLocal(relative) {
		return "./" + relative
	}
	return source
}

// nearbyImage is like imageFrom, and makes an absolute path relative too.
func nearbyImage(dir, ref string) string {
	if working, err := os.Getwd(); err == nil && filepath.IsAbs(ref) {
		if relative, err := filepath.Rel(working, ref); err == nil && filepath.IsLocal(relative) {
			ref = relative
		}
	}
	return imageFrom(dir, ref)
}
