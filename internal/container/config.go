package container

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"path/filepath"
	"slices"
	"strings"

	"github.com/opencontainers/runc/libcontainer"
	"github.com/opencontainers/runc/libcontainer/configs"
	"github.com/opencontainers/runc/libcontainer/seccomp"
	"github.com/opencontainers/runc/libcontainer/specconv"
	"github.com/opencontainers/runtime-spec/specs-go"

	"github.com/driftwell/driftwell/internal/container/entrance"
	"github.com/driftwell/driftwell/internal/container/image"
	"github.com/driftwell/driftwell/internal/container/outbound"
)

const (
	defaultPath      = "/usr/local/sbin:/usr/local/bin:/usr/sbin:/usr/bin:/sbin:/bin"
	maxHostnameBytes = 63
)

// capabilities returns Docker's default ones, as far as they leave the machine and other tenants safe.
func (c *Container) capabilities() []string {
	granted := []string{
		"CAP_AUDIT_WRITE", "CAP_CHOWN", "CAP_DAC_OVERRIDE", "CAP_FOWNER", "CAP_FSETID", "CAP_KILL",
		"CAP_NET_BIND_SERVICE", "CAP_SETFCAP", "CAP_SETGID", "CAP_SETPCAP", "CAP_SETUID", "CAP_SYS_CHROOT",
	}
	if c.users != 0 { // In a user namespace this makes no device, but a program that asks to keep it does not fail.
		granted = append(granted, "CAP_MKNOD")
	}
	if c.config.Tenant == "" { // Nothing counts what a tenant's raw sockets would hold.
		granted = append(granted, "CAP_NET_RAW")
	}
	return granted
}

// Config says what to run.
type Config struct {
	// Name is the container's host name, unless it has a HostName. Both lead to it. Neither need be unique.
	Name, HostName string
	// MeteredAs, if set, takes the place of Name in its samples.
	MeteredAs string
	// Tenant, if set, is who pays for it. All containers of a tenant are held to its [Shares].
	Tenant string
	Image  *image.Image
	// Command, if set, replaces the image's entry point and command.
	Command []string
	// StopSignal, if set, names the signal that [Container.Stop] sends in place of the image's.
	StopSignal string
	// Env adds to the image's environment and overrides it.
	Env map[string]string
	// User and WorkingDir, if set, replace the image's.
	User       *image.User
	WorkingDir string
	// Init runs the command as the child of a process that passes signals on to it, and waits for orphans.
	Init bool
	// Aliases are more names for it in /etc/hosts, its own and that of the containers in its network.
	Aliases []string
	// NamedAtEth0 has its name lead to eth0, so that calls by that name do not come from the loopback.
	NamedAtEth0 bool
	// NamedAtDetour does the same for other containers' calls, and they still arrive at the loopback.
	NamedAtDetour bool
	// HealthCheck, if it has a command, must pass before the next container starts.
	HealthCheck HealthCheck
	// Files are files and directories of FileSource that the container sees read-only.
	Files      []Directory
	FileSource *image.Image
	// StateSource, if set, is the directory of the node that State is taken from.
	// If it is a FUSE mount, it must allow other users and mapped IDs.
	StateSource string
	State       []Directory
	// Layer is where the container's root keeps what is written to it. Without one, that is thrown away.
	Layer Layer
	// Hidden lists absolute paths that the container finds empty and read-only, if they exist.
	Hidden []string
	// RootScratch lists absolute paths that begin as the image has them. What is written there goes to the disk of
	// Scratch, but for /run, which is in memory.
	RootScratch []string
	// Scratch lists absolute paths that are covered by empty directories on a disk
	// that the container and its sidecars share. Missing mount points are created.
	Scratch []string
	// MadeDirs lists absolute paths in the container's own root. Those that the image lacks are made, open to all.
	MadeDirs []string
	// Sidecars start in this order.
	Sidecars []Sidecar
	// RetryUntilReady starts an app that has sidecars, or any sidecar but the first, again if it exits, and leaves the others running, until [Container.Ready] is called.
	RetryUntilReady bool
	// Resources is for the container and its sidecars together.
	Resources Resources
	// Outbound lets the app reach what the runtime's policy allows.
	Outbound bool
	// FindGate returns what holds all that it sends there. Without it, nothing leaves.
	FindGate outbound.GateFinder
	// Internal lets it reach other services, with or without Outbound.
	Internal outbound.Internal
	// Trapped makes both of those lead nowhere. See [outbound.Trap].
	Trapped bool
	// PrivateProxy has the node's connections come from a private address, as those of a proxy in Docker do.
	PrivateProxy bool
	// Output gets stdout, and stderr too unless Stderr is set. While either blocks, so may the app.
	Output, Stderr io.Writer
	// Notices gets Driftwell's own lines about the container, and what a health check prints as it fails.
	// Each write is of whole lines, and may come from any goroutine. Without it, Driftwell's lines go to Output.
	Notices io.Writer
	// GivesWay has its start preempted by all other work, until [Container.EndStart]. It is for one of a crowd.
	GivesWay bool
	// RealSync lets fsync and its kin reach the filesystem, for state that is not replicated.
	// It is off in every node, since a write is made durable by its cut's commit. Turn it on only for a container on a plain
	// directory, as the comparison with a bare app does. No gain was measured. journal/containers.md, "System calls", mentions the
	// no-op, and no entry covers this switch.
	RealSync bool
	// HoldSyncs makes fsync and its kin wait for the holder that [Container.HoldSyncs] names.
	HoldSyncs bool
}

// Directory is a part of [Config.StateSource] that a container sees.
type Directory struct {
	// Source is relative to the state source. It is resolved outside the container, so no part of it
	// may be a symbolic link. With user namespaces the kernel sees to that, and otherwise only the caller.
	Source string
	// Target is its absolute path in the container.
	Target   string
	ReadOnly bool
}

func (c Config) check() error {
	switch {
	case c.Image == nil:
		return errors.New("no image was given")
	case c.HoldSyncs && !seccomp.Enabled:
		return errors.New("this build has no filter for system calls, and so cannot hold syncs")
	case c.Layer.Dir != "" && !filepath.IsLocal(c.Layer.Dir):
		return errors.New("its layer must come from inside the state's source")
	case len(c.args()) == 0:
		return errors.New("the image has no entry point or command, and none was given")
	}
	isBelowRoot := func(dir string) bool { return filepath.IsAbs(dir) && filepath.Clean(dir) != "/" }
	for _, dir := range c.State {
		if !isBelowRoot(dir.Target) || !filepath.IsLocal(dir.Source) {
			return fmt.Errorf("the state directory %q must be an absolute path below the root, and come from inside its source", dir.Target)
		}
	}
	for _, file := range c.Files {
		if !isBelowRoot(file.Target) || c.FileSource == nil || !existsWithoutLinks(c.FileSource.Root, file.Source) {
			return fmt.Errorf("the release was packed without the file %s; deploy it from the spec that names that", file.Target)
		}
	}
	for _, dir := range slices.Concat(c.Scratch, c.RootScratch) {
		if !isBelowRoot(dir) {
			return fmt.Errorf("the scratch directory %q must be an absolute path below the root", dir)
		}
	}
	for _, sidecar := range c.Sidecars {
		if err := sidecar.check(); err != nil {
			return fmt.Errorf("the sidecar %s: %w", sidecar.Name, err)
		}
	}
	return nil
}

func (c Config) user() image.User { return *cmp.Or(c.User, &c.Image.User) }

func (c Config) workingDir() string {
	return filepath.Join("/", cmp.Or(c.WorkingDir, c.Image.WorkingDir))
}

func (c Config) args() []string {
	if len(c.Command) > 0 {
		return c.Command
	}
	return slices.Concat(c.Image.Entrypoint, c.Image.Cmd)
}

func (c Config) hostname() string { return asHostname(cmp.Or(c.HostName, c.Name)) }

func asHostname(name string) string {
	name = strings.Map(func(r rune) rune {
		if r >= 'a' && r <= 'z' || r >= 'A' && r <= 'Z' || r >= '0' && r <= '9' || r == '_' {
			return r
		}
		return '-'
	}, name)
	if name == "" {
		return "driftwell"
	}
	return name[:min(len(name), maxHostnameBytes)]
}

func (c Config) process() *libcontainer.Process {
	// Where a name is repeated, libcontainer keeps the last.
	env := []string{"PATH=" + defaultPath, "HOME=" + cmp.Or(c.user().Home, "/"), "HOSTNAME=" + c.hostname()}
	env = append(env, c.Image.Env...)
	for _, name := range slices.Sorted(maps.Keys(c.Env)) {
		env = append(env, name+"="+c.Env[name])
	}
	// For an empty HOME, libcontainer would read the container's /etc/passwd, which may be a pipe.
	env = slices.DeleteFunc(env, func(variable string) bool { return variable == "HOME=" })
	return &libcontainer.Process{
		Init:             true,
		Args:             c.args(),
		Env:              env,
		Cwd:              c.workingDir(),
		UID:              c.user().UID,
		GID:              c.user().GID,
		AdditionalGroups: c.user().Groups,
		LogLevel:         "2", // errors, which come back through Start
	}
}

// isolation describes all of the container but its process.
func (c *Container) isolation(config Config) (*configs.Config, error) {
	linux := &specs.Linux{
		CgroupsPath:       filepath.Join(c.runtime.cgroupPath, c.ownGroup),
		RootfsPropagation: "rprivate",
		Resources:         &specs.LinuxResources{},
		Seccomp:           c.runtime.keepingAffinity(syscallFilter(config)),
		Sysctl:            map[string]string{"net.ipv4.ip_unprivileged_port_start": "0", "net.ipv4.tcp_max_tw_buckets": maxTimeWaits},
		Namespaces: []specs.LinuxNamespace{
			{Type: specs.PIDNamespace}, {Type: specs.MountNamespace}, {Type: specs.NetworkNamespace},
			{Type: specs.IPCNamespace}, {Type: specs.UTSNamespace}, {Type: specs.CgroupNamespace},
		},
		MaskedPaths: []string{
			"/proc/acpi", "/proc/asound", "/proc/interrupts", "/proc/kcore", "/proc/keys", "/proc/latency_stats",
			"/proc/sched_debug", "/proc/scsi", "/proc/timer_list", "/sys/devices/virtual/powercap", "/sys/firmware",
		},
		ReadonlyPaths: []string{"/proc/bus", "/proc/fs", "/proc/irq", "/proc/sys", "/proc/sysrq-trigger"},
	}
	linux.MaskedPaths = append(linux.MaskedPaths, config.Hidden...)
	if c.runtime.limits {
		linux.Resources = config.Resources.cgroupLimits(filepath.Dir(c.runtime.cgroup.Dir("memory")))
	}
	score := oomScore
	if config.Tenant != "" {
		score, linux.Sysctl["net.ipv4.tcp_rmem"], linux.Sysctl["net.ipv4.tcp_wmem"] = tenantOOMScore, tenantBuffers, tenantBuffers
	}
	linux.Resources.Devices = []specs.LinuxDeviceCgroup{{Allow: false, Access: "rwm"}} // specconv adds null, zero and the like
	capabilities := c.capabilities()
	granted := &specs.LinuxCapabilities{Bounding: capabilities}
	if config.user().UID == 0 {
		granted.Effective, granted.Permitted = capabilities, capabilities
	}
	converted, err := specconv.CreateLibcontainerConfig(&specconv.CreateOpts{
		CgroupName:   c.name,
		NoNewKeyring: true,
		Spec: &specs.Spec{
			Root:     &specs.Root{Path: c.bundle.path(entrance.PorchDir)},
			Hostname: config.hostname(),
			Process:  &specs.Process{NoNewPrivileges: true, OOMScoreAdj: &score, Capabilities: granted},
			Mounts:   c.bundle.mounts(config, c.etcFiles()),
			Linux:    linux,
		},
	})
	if err != nil {
		return nil, err
	}
	// Given the mappings, specconv would write them into devices that all containers share.
	if c.users != 0 {
		converted.Namespaces.Add(configs.NEWUSER, pathOf(cmp.Or(c.app, c).owner))
		converted.UIDMappings, converted.GIDMappings = c.users.mappings(), c.users.mappings()
		maps.Copy(converted.Sysctl, userLimits())
	}
	if app := cmp.Or(c.app, c); app.network != nil {
		app.shareNetwork(converted)
	}
	if !c.distrusted() { // see confineSelf
		converted.Rlimits, err = config.processLimits()
	}
	return converted, err
}
