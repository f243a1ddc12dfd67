package container

import (
	"math"
	"runtime"

	"github.com/opencontainers/runc/libcontainer/seccomp"
	"github.com/opencontainers/runtime-spec/specs-go"
	"golang.org/x/sys/unix"
)

// deniedCalls reach beyond the container's namespaces, or into parts of the
// kernel that servers do not need and attackers do. Many already need a
// capability that containers lack; this is the second lock.
var deniedCalls = []string{
	"mount", "umount", "umount2", "pivot_root", "fsopen", "fsconfig", "fsmount", "fspick", "move_mount",
	"open_tree", "mount_setattr", "setns", "unshare", "open_by_handle_at",
	"init_module", "finit_module", "delete_module", "kexec_load", "kexec_file_load", "reboot",
	"swapon", "swapoff", "acct", "quotactl", "quotactl_fd", "syslog", "vhangup", "iopl", "ioperm",
	"settimeofday", "clock_settime", "stime",
	"add_key", "request_key", "keyctl",
	"bpf", "perf_event_open", "userfaultfd", "fanotify_init", "lookup_dcookie", "uselib", "kcmp", "pidfd_getfd",
	"move_pages", "migrate_pages",
}

// absentCalls claim not to exist, so that programs fall back to older ones.
// The filter cannot see clone3's flags; io_uring's work bypasses it altogether,
// and goes on while the container is frozen.
var absentCalls = []string{"clone3", "io_uring_setup", "io_uring_enter", "io_uring_register"}

// syncCalls succeed without doing anything. What the app has handed to the
// kernel is in the next cut whether it syncs or not (I1). But see [Config.HoldSyncs].
var syncCalls = []string{"fsync", "fdatasync", "sync", "syncfs", "sync_file_range", "sync_file_range2"}

var socketCalls = []string{"socket", "socketpair"}

// lastProtocols has the families of socket that a tenant may use, each with its highest protocol. What
// these hold is charged to its control group or counted by the watcher, which is not known of the others.
var lastProtocols = map[uint64]uint64{
	unix.AF_UNIX: unix.PF_UNIX, unix.AF_INET: unix.IPPROTO_UDP, unix.AF_INET6: unix.IPPROTO_UDP,
	unix.AF_NETLINK: unix.NETLINK_ROUTE, // by which C libraries, Go and Node list their interfaces
}

// tenantRules leave a tenant no way to take what nobody counts. Each error is that of a kernel without the feature.
func tenantRules() []specs.LinuxSyscall {
	rules := []specs.LinuxSyscall{returning(unix.ENOSYS, []string{"io_setup"})} // the whole machine has one fs.aio-max-nr
	// These could keep cached pages from being dropped that a neighbour or the node is charged for. See also package sendfile.
	rules = append(rules,
		returning(unix.EINVAL, []string{"splice", "tee", "vmsplice"}), // Go copies instead after this error, but not after ENOSYS.
		returning(unix.ENOPROTOOPT, []string{"setsockopt"}, argumentIs(1, math.MaxUint32, unix.SOL_SOCKET), argumentIs(2, math.MaxUint32, unix.SO_ZEROCOPY)),
		returning(0, []string{"mlock", "mlock2", "mlockall"}), // Programs lock their keys to keep them out of swap, of which a container has none.
		returning(unix.EAGAIN, []string{"mmap"}, argumentIs(3, unix.MAP_LOCKED|unix.MAP_ANONYMOUS, unix.MAP_LOCKED)))
	for family := range uint64(unix.AF_NETLINK + 1) {
		isFamily := specs.LinuxSeccompArg{Index: 0, Op: specs.OpEqualTo, Value: family}
		if last, allowed := lastProtocols[family]; allowed {
			rules = append(rules, returning(unix.EPROTONOSUPPORT, socketCalls, isFamily, argumentOver(2, last)))
		} else {
			rules = append(rules, returning(unix.EAFNOSUPPORT, socketCalls, isFamily))
		}
		if family == unix.AF_INET || family == unix.AF_INET6 {
			const typeMask = 0xf
			for _, kind := range []uint64{unix.SOCK_SEQPACKET, unix.SOCK_DCCP} { // which choose SCTP and DCCP by themselves
				rules = append(rules, returning(unix.EPROTONOSUPPORT, socketCalls, isFamily, argumentIs(1, typeMask, kind)))
			}
		}
	}
	for _, option := range []uint64{unix.SO_RCVBUF, unix.SO_SNDBUF} { // see BufferBytes and netlinkSocketBytes
		rules = append(rules, returning(0, []string{"setsockopt"}, argumentIs(1, math.MaxUint32, unix.SOL_SOCKET), argumentIs(2, math.MaxUint32, option)))
	}
	return rules
}

func syscallFilter(config Config) *specs.LinuxSeccomp {
	if !seccomp.Enabled {
		return nil
	}
	rules := []specs.LinuxSyscall{
		returning(unix.EPERM, deniedCalls),
		returning(unix.ENOSYS, absentCalls),
		// A user namespace would hand back every capability; the other kinds need one first.
		returning(unix.EPERM, []string{"clone"}, argumentIs(0, unix.CLONE_NEWUSER, unix.CLONE_NEWUSER)),
		// Either would make a thread the node's to wait for. Nothing would, and until then its container could not end.
		returning(unix.EPERM, []string{"ptrace"}, argumentIs(0, math.MaxUint32, unix.PTRACE_TRACEME)),
		returning(unix.EPERM, []string{"clone"}, argumentIs(0, unix.CLONE_PARENT, unix.CLONE_PARENT)),
	}
	// A killed process stops for a tracer that has this option, whatever further signals it gets. Two that trace each other would never end.
	const oldSetOptions = 21
	for _, request := range []uint64{unix.PTRACE_SEIZE, unix.PTRACE_SETOPTIONS, oldSetOptions} {
		rules = append(rules, returning(unix.EPERM, []string{"ptrace"}, argumentIs(0, math.MaxUint32, request), argumentIs(3, unix.PTRACE_O_TRACEEXIT, unix.PTRACE_O_TRACEEXIT)))
	}
	// A listener that defers accepting lets a connection count as made that has no place in its queue, so a write on
	// it could be left in doubt. The option only saves a server a wake-up.
	rules = append(rules, returning(0, []string{"setsockopt"},
		argumentIs(1, math.MaxUint32, unix.IPPROTO_TCP), argumentIs(2, math.MaxUint32, unix.TCP_DEFER_ACCEPT)))
	// A lease can make the flusher wait for 45 s. The error is that of a file system without them.
	const setDelegation = 1040 // F_SETDELEG, of Linux 6.19
	rules = append(rules, returning(unix.EINVAL, []string{"fcntl"}, argumentIs(1, math.MaxUint32, setDelegation)))
	if config.Tenant != "" {
		rules = append(rules, returning(unix.EINVAL, []string{"fcntl"}, argumentIs(1, math.MaxUint32, unix.F_SETLEASE)))
	}
	// The later families are where the kernel's bugs are, and no network namespace confines vsock.
	rules = append(rules, returning(unix.EAFNOSUPPORT, socketCalls, argumentOver(0, unix.AF_NETLINK)))
	if config.Tenant != "" {
		rules = append(rules, tenantRules()...)
	}
	if config.HoldSyncs {
		rules = append(rules, syncHoldingRules()...)
	} else if !config.RealSync {
		rules = append(rules, returning(0, syncCalls),
			returning(0, []string{"msync"}, argumentIs(2, unix.MS_SYNC, unix.MS_SYNC)))
	}
	// Calls made as an architecture that is not listed kill the caller.
	native := map[string][]specs.Arch{"amd64": {specs.ArchX86_64}, "arm64": {specs.ArchAARCH64}}
	return &specs.LinuxSeccomp{DefaultAction: specs.ActAllow, Architectures: native[runtime.GOARCH], Syscalls: rules}
}

func returning(errno unix.Errno, names []string, args ...specs.LinuxSeccompArg) specs.LinuxSyscall {
	return specs.LinuxSyscall{Names: names, Action: specs.ActErrno, ErrnoRet: new(uint(errno)), Args: args}
}

func argumentIs(index uint, mask, value uint64) specs.LinuxSeccompArg {
	return specs.LinuxSeccompArg{Index: index, Op: specs.OpMaskedEqual, Value: mask, ValueTwo: value}
}

func argumentOver(index uint, value uint64) specs.LinuxSeccompArg {
	return specs.LinuxSeccompArg{Index: index, Op: specs.OpGreaterThan, Value: value}
}
