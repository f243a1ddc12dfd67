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
	file, web string
	images    map[string]string
}

// draft returns the text of a valid spec, and tells the user what it lacks.
func (from composeSource) draft(cmd *cobra.Command, given starter, output string) (string, error) {
	d, err := compose.Convert(cmd.Context(), from.file, compose.Options{
		Web: from.web, Port: given.port, State: given.state, Images: from.images, Environ: os.Environ(),
		Inspect: inspectBriefly,
	})
	if err != nil {
		return "", usageError{err}
	}
	note(cmd, "What differs from %s:", from.file)
	for _, text := range d.Notes {
		note(cmd, "  - %s", printable(text))
	}
	text := composeText(d, cmp.Or(given.name, nameOfImage(d.Project)), filepath.Dir(output))
	_, err = spec.Parse(output, []byte(text))
	return text, err
}

func inspectBriefly(ctx context.Context, ref string) (image.Declared, error) {
	if !disk.Exists(ref) {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, inspectTimeout)
		defer cancel()
	}
	return image.Inspect(ctx, ref)
}

// composeText writes a draft as a spec that will be kept in dir.
func composeText(d compose.Draft, name, dir string) string {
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
		if len(c.Command) > 0 {
			line("%scommand: %s", indent, yamlList(c.Command))
		}
		if c.StopSignal != "" {
			line("%sstop_signal: %s", indent, yamlText(c.StopSignal))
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
	container("", d.App)
	if len(d.Scratch) > 0 {
		line("scratch: %s", yamlList(d.Scratch))
	}
	if d.Health != "" {
		line("health: %s", yamlText(d.Health))
	}
	if d.StopGrace != spec.DefaultStopGrace {
		line("stop_grace: %v", d.StopGrace)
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
		line("sidecars: # they start in this order, before the app")
	}
	for _, sidecar := range d.Sidecars {
		line("  %s:", yamlText(sidecar.Name))
		container("    ", sidecar)
	}
	return text.String() + readsText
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
