package image

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"runtime"
	"slices"
	"strconv"
	"strings"

	v1 "github.com/google/go-containerregistry/pkg/v1"
)

// Declared is what an image's author says about running it.
type Declared struct {
	// Ports are the exposed TCP ports, in order.
	Ports   []int
	Volumes []string
	// Command is the entrypoint and then the command.
	Command []string
	// Entrypoint is the beginning of Command.
	Entrypoint []string
	// Env has its variables, as NAME=value.
	Env        []string
	WorkingDir string
	// HealthCheck begins with CMD, CMD-SHELL or NONE, unless it is empty.
	HealthCheck []string
	// PathsInFiles are those under /var that its files of settings name.
	PathsInFiles []string
}

// Settings returns the texts that may tell the image's program where to keep its data.
func (d Declared) Settings() []string {
	return append(slices.Concat(d.Command, d.Env, d.PathsInFiles), d.WorkingDir)
}

// Inspect reads the configuration of an image that [Pack] could read, and its files of settings, for which it fetches
// every layer. A command that is to replace the image's may name further such files.
func Inspect(ctx context.Context, ref string, command ...string) (declared Declared, err error) {
	err = withImage(ctx, ref, runtime.GOARCH, func(img v1.Image) error {
		file, err := img.ConfigFile()
		if err != nil {
			return err
		}
		config := file.Config
		declared = Declared{Volumes: slices.Sorted(maps.Keys(config.Volumes)), Command: slices.Concat(config.Entrypoint, config.Cmd), Entrypoint: config.Entrypoint}
		declared.Env, declared.WorkingDir = config.Env, config.WorkingDir
		if config.Healthcheck != nil {
			declared.HealthCheck = config.Healthcheck.Test
		}
		for exposed := range config.ExposedPorts {
			if port, err := strconv.Atoi(strings.TrimSuffix(exposed, "/tcp")); err == nil {
				declared.Ports = append(declared.Ports, port)
			}
		}
		slices.Sort(declared.Ports)
		declared.PathsInFiles, err = pathsInSettings(ctx, img, slices.Concat(declared.Command, command))
		return err
	})
	return declared, err
}

// Reach returns nil if an image is there to be read. It fetches no layers.
func Reach(ctx context.Context, ref string) error {
	return withImage(ctx, ref, runtime.GOARCH, func(v1.Image) error { return nil })
}

// withImage lends use the image that ref names.
func withImage(ctx context.Context, ref, arch string, use func(v1.Image) error) (err error) {
	scratch, err := os.MkdirTemp("", "driftwell-image-")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(scratch)) }()
	img, err := locate(ctx, ref, scratch, v1.Platform{OS: "linux", Architecture: arch})
	if err == nil {
		err = use(img)
	}
	if err != nil {
		return fmt.Errorf("read image %s: %w", ref, err)
	}
	return nil
}
