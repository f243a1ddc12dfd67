package container

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"golang.org/x/sys/unix"
)

// additions is a directory that an overlay lays over the image. It has what the runtime adds to every root, such as
// mount points. So setting a container up writes nothing to its [Layer].
type additions struct {
	// dir is opened as a root, since it has a link of its own that leads to the node's /proc.
	dir   *os.Root
	image string
	users users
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
	return errors.Join(a.addParent("/etc"), a.dir.Symlink("/proc/mounts", "etc/mtab"), a.give("/etc/mtab", 0, 0))
}

// add makes a directory or an empty file for the container's root, where a path leads, unless something is there.
func (a additions) add(name string, mode fs.FileMode) error {
	name, err := resolveIn(a.image, name)
	if err != nil || exists(a.image, name) {
		return err
	}
	if err := a.addParent(filepath.Dir(name)); err != nil {
		return err
	}
	if _, err := a.dir.Lstat("." + name); err == nil {
		return nil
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
	if own, err := a.dir.Lstat("." + name); err == nil && own.IsDir() {
		return nil
	}
	switch hidden, err := os.Lstat(filepath.Join(a.image, name)); {
	case err != nil:
		return a.make(name, fs.ModeDir|0o755)
	case !hidden.IsDir():
		return unix.ENOTDIR
	default:
		owner := hidden.Sys().(*syscall.Stat_t)
		return a.makeFor(name, hidden.Mode(), int(owner.Uid), int(owner.Gid))
	}
}

func (a additions) make(name string, mode fs.FileMode) error { return a.makeFor(name, mode, 0, 0) }

func (a additions) makeFor(name string, mode fs.FileMode, uid, gid int) (err error) {
	if mode.IsDir() {
		err = a.dir.Mkdir("."+name, 0o700)
	} else {
		err = a.dir.WriteFile("."+name, nil, 0o600)
	}
	if err != nil {
		return err
	}
	return errors.Join(a.give(name, uid, gid), a.dir.Chmod("."+name, mode))
}

func (a additions) give(name string, uid, gid int) error {
	return a.dir.Lchown("."+name, a.users.onHost(uid), a.users.onHost(gid))
}

func exists(root, name string) bool {
	_, err := os.Lstat(filepath.Join(root, name))
	return err == nil
}
