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
// kernel is in the next cut whether it syncs or not (I1).
var syncCalls = []string{"fsync", "fdatasync", "sync", "syncfs", "sync_file_range", "sync_file_range2"}

func syscallFilter(config Config) *specs.LinuxSeccomp {
	if !seccomp.Enabled {
		return nil
	}
	rules := []specs.LinuxSyscall{
		returning(unix.EPERM, deniedCalls),
		returning(unix.ENOSYS, absentCalls),
		// A user namespace would hand back every capability; the other kinds need one first.
		returning(unix.EPERM, []string{"clone"}, argumentIs(0, unix.CLONE_NEWUSER, unix.CLONE_NEWUSER)),
	}
	// The later families are where the kernel's bugs are, and no network namespace confines vsock.
	rules = append(rules, returning(unix.EAFNOSUPPORT, []string{"socket", "socketpair"},
		specs.LinuxSeccompArg{Index: 0, Op: specs.OpGreaterThan, Value: unix.AF_NETLINK}))
	if config.Tenant != "" { // see receiveBufferBytes
		rules = append(rules, returning(0, []string{"setsockopt"},
			argumentIs(1, math.MaxUint32, unix.SOL_SOCKET), argumentIs(2, math.MaxUint32, unix.SO_RCVBUF)))
	}
	if !config.RealSync {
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
