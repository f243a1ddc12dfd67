package container

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"
)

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

// mountRoot mounts the container's root, and its [Config.localDirs].
func (b bundle) mountRoot(config Config, u users) error {
	if err := b.mountLocalDirs(config, u); err != nil {
		return err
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
