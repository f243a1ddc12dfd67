package container

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	securejoin "github.com/cyphar/filepath-securejoin"
	"github.com/opencontainers/runtime-spec/specs-go"
	"golang.org/x/sys/unix"
)

// bundle is the directory that holds all of one container's own files.
type bundle string

func (b bundle) path(name string) string { return filepath.Join(string(b), name) }
func (b bundle) root() string            { return b.path("root") }
func (b bundle) scratch(i int) string    { return b.path("scratch" + strconv.Itoa(i)) }

// create makes the bundle and mounts the container's root in it.
func (b bundle) create(config Config) error {
	if err := makeDir(string(b), 0o711); err != nil {
		return err
	}
	for _, dir := range []string{b.root(), b.path("upper"), b.path("work")} {
		if err := makeDir(dir, 0o755); err != nil {
			return err
		}
	}
	user := config.Image.User
	for i := range config.Scratch {
		// Open to all, since an app that starts as root may become anyone.
		if err := errors.Join(makeDir(b.scratch(i), 0o777), os.Chown(b.scratch(i), user.UID, user.GID)); err != nil {
			return err
		}
	}
	hosts := fmt.Sprintf("127.0.0.1\tlocalhost\n::1\tip6-localhost ip6-loopback\n127.0.0.1\t%s\n", config.hostname())
	if err := errors.Join(os.WriteFile(b.path("hosts"), []byte(hosts), 0o644), os.Chmod(b.path("hosts"), 0o644)); err != nil {
		return err
	}
	if err := mountOverlay(config.Image.Root, b.path("upper"), b.path("work"), b.root()); err != nil {
		return err
	}
	return b.provideTmp()
}

// provideTmp serves images built from scratch. It is on disk rather than in
// memory because uploads and database rebuilds put gigabytes there.
func (b bundle) provideTmp() error {
	tmp, err := securejoin.SecureJoin(b.root(), "tmp")
	if err != nil {
		return err
	}
	if err := os.MkdirAll(tmp, 0o755); err != nil {
		return err
	}
	return os.Chmod(tmp, 0o777|fs.ModeSticky)
}

// makeDir ignores the umask.
func makeDir(path string, mode fs.FileMode) error {
	if err := os.Mkdir(path, mode); err != nil {
		return err
	}
	return os.Chmod(path, mode)
}

// mountOverlay names the directories by descriptor, so that their paths may be
// long or hold commas. Without volatile, unmounting would wait for every dirty
// page on the node's disk.
func mountOverlay(lower, upper, work, target string) error {
	var fds []any
	for _, path := range []string{lower, upper, work} {
		dir, err := os.Open(path)
		if err != nil {
			return err
		}
		defer func() { _ = dir.Close() }()
		fds = append(fds, dir.Fd())
	}
	options := fmt.Sprintf("lowerdir=/proc/self/fd/%d,upperdir=/proc/self/fd/%d,workdir=/proc/self/fd/%d,volatile", fds...)
	if err := unix.Mount("overlay", target, "overlay", unix.MS_NODEV, options); err != nil {
		return fmt.Errorf("mount an overlay at %s (it needs a local filesystem such as ext4 or XFS): %w", target, err)
	}
	return nil
}

func (b bundle) mounts(config Config) []specs.Mount {
	special := func(kind, target string, options ...string) specs.Mount {
		return specs.Mount{Type: kind, Source: kind, Destination: target, Options: append(options, "nosuid")}
	}
	bind := func(source, target string) specs.Mount {
		return specs.Mount{Type: "bind", Source: source, Destination: target, Options: []string{"bind", "nosuid", "nodev"}}
	}
	mounts := []specs.Mount{
		special("proc", "/proc", "noexec", "nodev"),
		special("tmpfs", "/dev", "mode=755", "size=1m"),
		special("devpts", "/dev/pts", "noexec", "newinstance", "ptmxmode=0666", "mode=0620"),
		special("tmpfs", "/dev/shm", "noexec", "nodev", "mode=1777", "size=256m"),
		special("mqueue", "/dev/mqueue", "noexec", "nodev"),
		special("sysfs", "/sys", "noexec", "nodev", "ro"),
		special("cgroup", "/sys/fs/cgroup", "noexec", "nodev", "ro"), // language runtimes size themselves by it
		bind(b.path("hosts"), "/etc/hosts"),
	}
	if config.StateSource != "" {
		mounts = append(mounts, bind(config.StateSource, config.StateTarget))
	}
	for i, dir := range slices.Sorted(slices.Values(config.Scratch)) { // parents first
		mounts = append(mounts, bind(b.scratch(i), filepath.Join(config.StateTarget, dir)))
	}
	return mounts
}

// unmount takes the root out of the node's mount table. A running container keeps its own.
func (b bundle) unmount() error {
	err := unix.Unmount(b.root(), unix.MNT_DETACH|unix.UMOUNT_NOFOLLOW)
	if errors.Is(err, unix.EINVAL) || errors.Is(err, unix.ENOENT) || errors.Is(err, unix.ENOTDIR) {
		return nil
	}
	return os.NewSyscallError("unmount", err)
}

func (b bundle) remove() error {
	if err := b.unmount(); err != nil {
		return err
	}
	return os.RemoveAll(string(b))
}
