package container

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// runDir is emptied at each boot of a machine, so apps keep there what would mislead their next start.
const runDir = "/run"

const rootFlags = unix.MS_NOSUID | unix.MS_NODEV

// A volume keeps only user.* attributes. The other options keep a layer from depending on one node's disk or kernel.
const layerOptions = ",userxattr,index=off,metacopy=off,xino=off,uuid=off"

// Layer is the part of [Config.StateSource] that holds what a container writes to its root, apart from /run.
type Layer struct {
	// Dir is relative to the source, and gets the overlay's directories `upper` and `work`. No part of it may be a link.
	Dir string
	// ReadOnly shows the layer's files, but keeps the container's own changes in memory. See [Container.Changes].
	ReadOnly bool
	// Guard, if set, is given the step that mounts the layer. Each mount takes `work` from whichever had it before.
	Guard func(mount func() error) error
}

// localDirs returns the directories of the root whose changes stay out of its layer.
func (c Config) localDirs() []string {
	if c.Layer.Dir == "" || slices.Contains(c.RootScratch, runDir) {
		return slices.Clone(c.RootScratch)
	}
	return append([]string{runDir}, c.RootScratch...)
}

// mountRoot mounts the container's root, and the second overlay from which [Config.localDirs] are taken.
func (b bundle) mountRoot(config Config, u users) error {
	if err := b.mountLocal(config, u); err != nil {
		return fmt.Errorf("mount an overlay for %s: %w", strings.Join(config.localDirs(), ", "), err)
	}
	mount := func() error { return b.mountLayer(config.Layer, u) }
	var err error
	switch {
	case config.Layer.Dir == "":
		err = unix.Mount("overlay", b.root(), "overlay", rootFlags, b.overlay("", string(b)))
	case config.Layer.Guard != nil:
		err = config.Layer.Guard(mount)
	default:
		err = mount()
	}
	if err != nil {
		return fmt.Errorf("mount an overlay on %s: %w", config.Image.Root, err)
	}
	return nil
}

// overlay returns the options of one that shows the image, below any other directory, and writes to a layer.
func (b bundle) overlay(above, layer string) string {
	lower := b.path("additions") + ":" + b.path("image")
	if above != "" {
		lower = above + ":" + lower
	}
	return fmt.Sprintf("lowerdir=%s,upperdir=%s/upper,workdir=%[2]s/work", lower, layer)
}

func (b bundle) mountLocal(config Config, u users) error {
	if len(config.localDirs()) == 0 {
		return nil
	}
	layer := b.path("scratch/local") // which is in memory unless there is a scratch disk
	for _, dir := range []string{b.path("local"), layer, layer + "/upper", layer + "/work"} {
		if err := errors.Join(makeDir(dir, 0o755), u.give(dir, 0, 0)); err != nil {
			return err
		}
	}
	// The node takes directories from here as root, so a link would lead into its own files.
	return unix.Mount("overlay", b.path("local"), "overlay", rootFlags|unix.MS_NOSYMFOLLOW, b.overlay("", layer))
}

func (b bundle) mountLayer(layer Layer, u users) error {
	dir := filepath.Join(b.path("state"), layer.Dir)
	mount := childMount{target: b.root(), flags: rootFlags | unix.MS_NOATIME, owner: u.onHost(0)}
	if layer.ReadOnly {
		mount.options = b.overlay(dir+"/upper", string(b)) + layerOptions
		if err := mount.run(); !errors.Is(err, unix.ENOENT) {
			return err
		}
		mount.options = b.overlay("", string(b)) + layerOptions // No container has written to it yet.
		return mount.run()
	}
	mount.options, mount.dirs = b.overlay("", dir)+layerOptions, []string{dir + "/upper", dir + "/work"}
	for above := dir; above != b.path("state"); above = filepath.Dir(above) {
		mount.dirs = slices.Insert(mount.dirs, 0, above)
	}
	err := mount.run()
	if errors.Is(err, unix.EROFS) {
		return fmt.Errorf("the kernel could not make its work directory, perhaps because the state is full: %w", err)
	}
	return err
}
