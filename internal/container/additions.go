package container

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	securejoin "github.com/cyphar/filepath-securejoin"
	"golang.org/x/sys/unix"
)

// additions is a directory that an overlay lays over the image. It has what the runtime adds to every root, such as
// mount points. So setting a container up writes nothing to its [Layer].
type additions struct {
	dir, image string
	users      users
}

func (a additions) provide(config Config, etcFiles map[string]string) error {
	if err := errors.Join(a.provideTmp(), a.provideMtab()); err != nil {
		return err
	}
	for _, dir := range slices.Concat(config.MadeDirs, config.RootScratch) {
		if err := a.add(dir, fs.ModeDir|fs.ModeSticky|0o777); err != nil {
			return fmt.Errorf("make the directory %s: %w", dir, err)
		}
	}
	a.provideMountPoints(config, etcFiles)
	return nil
}

// provideMountPoints passes over any that cannot be made. Libcontainer tries again, and says what is in the way.
func (a additions) provideMountPoints(config Config, etcFiles map[string]string) {
	const dirMode, fileMode = fs.ModeDir | 0o755, 0o644
	dirs := append(config.localDirs(), "/proc", "/dev", "/sys")
	for _, dir := range config.State {
		dirs = append(dirs, dir.Target)
	}
	for name := range etcFiles {
		_ = a.add("/etc/"+name, fileMode)
	}
	for _, file := range config.Files {
		info, err := os.Lstat(filepath.Join(config.FileSource.Root, file.Source))
		if err == nil && info.IsDir() {
			dirs = append(dirs, file.Target)
		} else {
			_ = a.add(file.Target, fileMode)
		}
	}
	for _, dir := range append(dirs, config.workingDir()) {
		_ = a.add(dir, dirMode)
	}
}

// provideTmp serves images built from scratch, and those that lost /tmp's mode.
func (a additions) provideTmp() error {
	if info, err := os.Lstat(filepath.Join(a.image, "tmp")); err == nil && info.Mode()&fs.ModeSymlink != 0 {
		return nil
	}
	return a.make("/tmp", fs.ModeDir|fs.ModeSticky|0o777)
}

// provideMtab makes the link by which df and mount find what is mounted, unless the image has its own.
func (a additions) provideMtab() error {
	etc, err := os.Lstat(filepath.Join(a.image, "etc"))
	if hasEtc := err == nil && etc.IsDir(); !hasEtc || exists(a.image, "/etc/mtab") {
		return nil
	}
	link := filepath.Join(a.dir, "etc/mtab")
	return errors.Join(a.addParent("/etc"), os.Symlink("/proc/mounts", link), a.users.give(link, 0, 0))
}

// add makes a directory or an empty file for the container's root, where a path leads, unless something is there.
func (a additions) add(name string, mode fs.FileMode) error {
	name = resolveIn(a.image, name)
	if exists(a.image, name) {
		return nil
	}
	if err := a.addParent(filepath.Dir(name)); err != nil || exists(a.dir, name) {
		return err
	}
	return a.make(name, mode)
}

// addParent makes a directory and those above it. Each that hides one of the image's gets that one's attributes.
func (a additions) addParent(name string) error {
	if name == "/" {
		return nil
	}
	if err := a.addParent(filepath.Dir(name)); err != nil {
		return err
	}
	at := filepath.Join(a.dir, name)
	if own, err := os.Lstat(at); err == nil && own.IsDir() {
		return nil
	}
	var hidden unix.Stat_t
	switch err := unix.Lstat(filepath.Join(a.image, name), &hidden); {
	case err != nil:
		return a.make(name, fs.ModeDir|0o755)
	case hidden.Mode&unix.S_IFMT != unix.S_IFDIR:
		return unix.ENOTDIR
	}
	if err := os.Mkdir(at, 0o700); err != nil {
		return err
	}
	return errors.Join(a.users.give(at, int(hidden.Uid), int(hidden.Gid)), unix.Chmod(at, hidden.Mode&0o7777))
}

func (a additions) make(name string, mode fs.FileMode) (err error) {
	at := filepath.Join(a.dir, name)
	if mode.IsDir() {
		err = makeDir(at, mode)
	} else {
		err = os.WriteFile(at, nil, mode)
	}
	if err != nil {
		return err
	}
	return a.users.give(at, 0, 0)
}

func exists(root, name string) bool {
	_, err := os.Lstat(filepath.Join(root, name))
	return err == nil
}

// resolveIn returns the absolute path to which the links of an image lead another. A loop leads to no file.
func resolveIn(root, name string) string {
	resolved, err := securejoin.SecureJoin(root, name)
	if err != nil {
		return "/proc/self/unresolved"
	}
	return filepath.Join("/", strings.TrimPrefix(resolved, filepath.Clean(root)))
}
