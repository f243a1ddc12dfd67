package container

// Some directories of a root begin as the image has them, and keep their changes out of its layer. They come from
// further overlays of the image: one in memory for /run, where apps put their secrets, and one on the scratch disk.
//
// The node takes them from there as root, and the image or the app may have put a link anywhere. So each is resolved
// within the image, opened with no link on the way, and mounted in the bundle by its descriptor, before anything runs.

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// runDir is emptied at each boot of a machine, so apps keep there what would mislead their next start.
const runDir = "/run"

// localDirs returns the directories of the root whose changes stay out of its layer.
func (c Config) localDirs() []string {
	if c.Layer.Dir == "" || slices.Contains(c.RootScratch, runDir) {
		return slices.Clone(c.RootScratch)
	}
	return append([]string{runDir}, c.RootScratch...)
}

// local returns where the bundle has one of [Config.localDirs].
func (b bundle) local(i int) string { return b.path("local-" + strconv.Itoa(i)) }

func (b bundle) mountLocalDirs(config Config, u users) error {
	for i, dir := range config.localDirs() {
		if err := b.mountLocalDir(config.Image.Root, dir, b.local(i), u); err != nil {
			return fmt.Errorf("mount the directory %s: %w", dir, err)
		}
	}
	return nil
}

func (b bundle) mountLocalDir(image, dir, target string, u users) error {
	dir, err := resolveIn(image, dir)
	if err != nil {
		return err
	}
	name, layer := "on-disk", b.path("scratch/local")
	if run, err := resolveIn(image, runDir); err == nil && strings.HasPrefix(dir+"/", run+"/") {
		name, layer = "in-memory", b.path("run")
	}
	if err := b.provideOverlay(name, layer, u); err != nil {
		return err
	}
	source, err := openWithoutLinks(b.path(name), "."+dir)
	if err != nil {
		return err
	}
	return errors.Join(bindDescriptor(source, target), source.Close())
}

// provideOverlay mounts one that shows the image and writes to a new layer, unless the bundle has it already.
func (b bundle) provideOverlay(name, layer string, u users) error {
	if exists(string(b), name) {
		return nil
	}
	for _, dir := range []string{b.path(name), layer, layer + "/upper", layer + "/work"} {
		if err := errors.Join(makeDir(dir, 0o755), u.give(dir, 0, 0)); err != nil {
			return err
		}
	}
	err := unix.Mount("overlay", b.path(name), "overlay", rootFlags|unix.MS_NOSYMFOLLOW, b.overlay("", layer))
	return os.NewSyscallError("mount", err)
}

// bindDescriptor mounts a directory or a file at target, which it makes.
func bindDescriptor(source *os.File, target string) error {
	info, err := source.Stat()
	if err != nil {
		return err
	}
	if info.IsDir() {
		err = os.Mkdir(target, 0o700)
	} else {
		err = os.WriteFile(target, nil, 0o600)
	}
	if err != nil {
		return err
	}
	err = unix.Mount(fmt.Sprintf("/proc/self/fd/%d", source.Fd()), target, "", unix.MS_BIND, "")
	return os.NewSyscallError("mount", err)
}
