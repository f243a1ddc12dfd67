package container

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/opencontainers/runtime-spec/specs-go"
	"golang.org/x/sys/unix"

	"github.com/driftwell/driftwell/internal/container/entrance"

	"github.com/driftwell/driftwell/internal/container/outbound"
)

const (
	// bundlesDir is not under the node's own directory, because a container's root
	// is nobody on the host, and must be able to walk the path to its bundle.
	bundlesDir = "/run/driftwell"
	// bytesPerTemporaryFile bounds empty files too, since each takes the kernel's memory.
	bytesPerTemporaryFile = 4 << 10
)

// bundle is the directory in which a container's mounts are put together. It is
// a tmpfs, which also holds what the app writes to a root that is thrown away. So that is bounded,
// counts as the app's own memory, and takes nothing from the node's disk.
type bundle string

func (b bundle) path(name string) string { return filepath.Join(string(b), name) }
func (b bundle) root() string            { return b.path(entrance.RootDir) }
func (b bundle) scratch(i int) string    { return b.path("scratch/" + strconv.Itoa(i)) }

// create makes the bundle, with the container's image and state mounted in it.
func (b bundle) create(config Config, etcFiles map[string]string, u users) error {
	if err := os.Mkdir(string(b), 0o700); err != nil {
		return err
	}
	size := config.Resources.temporaryBytes()
	options := fmt.Sprintf("mode=700,uid=%d,gid=%[1]d,size=%d,nr_inodes=%d", u.onHost(0), size, size/bytesPerTemporaryFile)
	if err := unix.Mount("driftwell", string(b), "tmpfs", unix.MS_NOSUID|unix.MS_NODEV, options); err != nil {
		return fmt.Errorf("mount a tmpfs at %s: %w", b, err)
	}
	for _, name := range []string{entrance.RootDir, entrance.PorchDir, "additions", "upper", "work", "scratch"} {
		if err := errors.Join(makeDir(b.path(name), 0o755), u.give(b.path(name), 0, 0)); err != nil {
			return err
		}
	}
	for name, text := range etcFiles {
		if err := errors.Join(os.WriteFile(b.path(name), []byte(text), 0o644), os.Chmod(b.path(name), 0o644), u.give(b.path(name), 0, 0)); err != nil {
			return err
		}
	}
	if len(config.State) > 0 || config.Layer.Dir != "" {
		// A link on the way to a state directory would lead into the node's files. The mounts that the app sees do follow links.
		if err := u.mountShifted(config.StateSource, b.path("state"), unix.MOUNT_ATTR_NOSYMFOLLOW); err != nil {
			return err
		}
	}
	if len(config.Files) > 0 {
		const flags = unix.MOUNT_ATTR_NOSYMFOLLOW | unix.MOUNT_ATTR_RDONLY
		if err := u.mountShifted(config.FileSource.Root, b.path("files"), flags); err != nil {
			return err
		}
	}
	if err := u.mountShifted(config.Image.Root, b.path("image"), 0); err != nil {
		return err
	}
	added, err := os.OpenRoot(b.path("additions"))
	if err != nil {
		return err
	}
	return errors.Join(additions{added, config.Image.Root, u}.provide(config, etcFiles), added.Close())
}

// etcFiles returns the files that cover the image's own in /etc.
func (c *Container) etcFiles() map[string]string {
	return map[string]string{
		"hosts":       c.hostsFile(),
		"hostname":    c.config.hostname() + "\n",
		"resolv.conf": outbound.ResolvConf, // without an outbound network, each query is refused at once
	}
}

// divideScratch makes the scratch directories, on the disk that has been mounted for them.
func (b bundle) divideScratch(config Config, u users) error {
	user := config.user()
	for i := range config.Scratch {
		// Open to all, since an app that starts as root may become anyone.
		if err := errors.Join(makeDir(b.scratch(i), 0o777), u.give(b.scratch(i), user.UID, user.GID)); err != nil {
			return err
		}
	}
	return nil
}

// makeDir ignores the umask.
func makeDir(path string, mode fs.FileMode) error {
	if err := os.Mkdir(path, mode); err != nil {
		return err
	}
	return os.Chmod(path, mode)
}

func (b bundle) mounts(config Config, etcFiles map[string]string) []specs.Mount {
	special := func(kind, target string, options ...string) specs.Mount {
		return specs.Mount{Type: kind, Source: kind, Destination: target, Options: append(options, "nosuid")}
	}
	bind := func(source, target string) specs.Mount {
		return specs.Mount{Type: "bind", Source: source, Destination: target, Options: []string{"bind", "nosuid", "nodev", "symfollow"}}
	}
	mounts := []specs.Mount{
		special("proc", "/proc", "noexec", "nodev"),
		special("tmpfs", "/dev", "mode=755", "size=1m"),
		special("devpts", "/dev/pts", "noexec", "newinstance", "ptmxmode=0666", "mode=0620", "max=64"),
		special("tmpfs", "/dev/shm", "noexec", "nodev", "mode=1777", "size=256m"),
		special("mqueue", "/dev/mqueue", "noexec", "nodev"),
		special("sysfs", "/sys", "noexec", "nodev", "ro"),
		special("cgroup", "/sys/fs/cgroup", "noexec", "nodev", "ro"), // language runtimes size themselves by it
	}
	for name := range etcFiles {
		mounts = append(mounts, bind(b.path(name), "/etc/"+name))
	}
	var binds []specs.Mount
	bindFrom := func(tree string, dir Directory, readOnly bool) {
		mount := bind(filepath.Join(b.path(tree), dir.Source), dir.Target)
		if readOnly {
			mount.Options = append(mount.Options, "ro")
		}
		binds = append(binds, mount)
	}
	for i, dir := range config.localDirs() {
		binds = append(binds, bind(b.local(i), dir))
	}
	for _, dir := range config.State {
		bindFrom("state", dir, dir.ReadOnly)
	}
	for _, file := range config.Files {
		bindFrom("files", file, true)
	}
	for i, dir := range slices.Sorted(slices.Values(config.Scratch)) {
		binds = append(binds, bind(b.scratch(i), dir))
	}
	parentsFirst := func(x, y specs.Mount) int { return strings.Compare(x.Destination, y.Destination) }
	slices.SortStableFunc(binds, parentsFirst)
	return append(mounts, localFirst(binds, config.localDirs())...)
}

// localFirst puts the root's local directories beneath all other mounts, so that none covers a state directory which a
// link leads into it. One that is named inside another mount keeps its turn.
func localFirst(binds []specs.Mount, local []string) []specs.Mount {
	var first, rest []specs.Mount
	for _, mount := range binds {
		holds := func(other specs.Mount) bool { return strings.HasPrefix(mount.Destination+"/", other.Destination+"/") }
		if slices.Contains(local, mount.Destination) && !slices.ContainsFunc(rest, holds) {
			first = append(first, mount)
		} else {
			rest = append(rest, mount)
		}
	}
	// A link may lead /run into another of them. What it covers in turn is on the same overlay as itself.
	if at := slices.IndexFunc(first, func(mount specs.Mount) bool { return mount.Destination == runDir }); at >= 0 {
		first = slices.Concat(first[:at], first[at+1:], first[at:at+1])
	}
	return append(first, rest...)
}

// remove takes the bundle, with all that is mounted in it, out of the node's
// mount table. A running container keeps its own mounts. It may be repeated.
func (b bundle) remove() error {
	err := detachInChild(string(b))
	if errors.Is(err, unix.ENOENT) {
		return nil
	} else if err != nil && !errors.Is(err, unix.EINVAL) {
		return os.NewSyscallError("unmount", err)
	}
	return os.Remove(string(b))
}
