package container

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/driftwell/driftwell/internal/testkit"
)

// allowedCalls lists the system calls that a container whose syncs are held may make, with some arguments.
// The names are those of the kernel's tracepoints.
func allowedCalls() (allowed []string, err error) {
	filter := syscallFilter(Config{HoldSyncs: true})
	if filter == nil {
		return nil, errors.New("this build has no filter for system calls")
	}
	root, err := mountNowhere("tracefs", unix.MOUNT_ATTR_RDONLY)
	if err != nil {
		return nil, fmt.Errorf("mount tracefs: %w", err)
	}
	defer func() { _ = unix.Close(root) }()
	tracepoints, err := os.ReadDir(fmt.Sprintf("/proc/self/fd/%d/events/syscalls", root))
	if err != nil {
		return nil, fmt.Errorf("list the kernel's system calls: %w", err)
	}
	var refused []string
	for _, rule := range filter.Syscalls {
		if len(rule.Args) == 0 && *rule.ErrnoRet != 0 {
			refused = append(refused, rule.Names...)
		}
	}
	for _, tracepoint := range tracepoints {
		if name, ok := strings.CutPrefix(tracepoint.Name(), "sys_enter_"); ok && !slices.Contains(refused, name) {
			allowed = append(allowed, name)
		}
	}
	return allowed, nil
}

func TestEveryCallThatCouldSyncIsClassified(t *testing.T) {
	const (
		// These sync only if the file was opened so, or by a flag of pwritev2. The mount reports that.
		writes = "write pwrite64 writev pwritev pwritev2 sendfile64 splice copy_file_range "
		// None works without io_setup, which is refused.
		asynchronous = "io_submit io_cancel io_destroy io_getevents io_pgetevents "
		// The mount has no flags to set, such as that of `chattr +S`, and no MAP_SYNC.
		unsupported = "ioctl file_setattr mmap "
		// These promise nothing about a power loss.
		unsynced = `bind chmod chown creat fallocate fchmod fchmodat fchmodat2 fchown fchownat fremovexattr fsetxattr
			ftruncate futimesat lchown link linkat lremovexattr lsetxattr mkdir mkdirat mknod mknodat open openat openat2
			removexattr removexattrat rename renameat renameat2 rmdir setxattr setxattrat symlink symlinkat truncate
			unlink unlinkat utime utimensat utimes madvise mprotect mremap pkey_mprotect process_madvise
			process_vm_writev ptrace remap_file_pages close close_range dup2 dup3 fadvise64 munmap`
	)
	known := append(strings.Fields(writes+asynchronous+unsupported+unsynced+unrelatedCalls), waitingCalls...)
	allowed := testkit.Must(allowedCalls())
	if !slices.Contains(allowed, "fsync") {
		t.Fatalf("the allowed calls lack fsync: %v", allowed)
	}
	for _, name := range allowed {
		if !slices.Contains(known, name) {
			t.Errorf("apps may call %s; if it can sync, `hold: sync` must cover it", name)
		}
	}
}

// unrelatedCalls neither change a file nor write one back.
const unrelatedCalls = `
	accept accept4 access adjtimex alarm arch_prctl brk cachestat capget capset chdir chroot clock_adjtime
	clock_getres clock_gettime clock_nanosleep clone connect dup epoll_create epoll_create1 epoll_ctl epoll_pwait
	epoll_pwait2 epoll_wait eventfd eventfd2 execve execveat exit exit_group faccessat faccessat2 fanotify_mark
	fchdir fcntl fgetxattr file_getattr flistxattr flock fork fstatfs futex futex_requeue futex_wait futex_waitv
	futex_wake get_mempolicy get_robust_list getcpu getcwd getdents getdents64 getegid geteuid getgid getgroups
	getitimer getpeername getpgid getpgrp getpid getppid getpriority getrandom getresgid getresuid getrlimit
	getrusage getsid getsockname getsockopt gettid gettimeofday getuid getxattr getxattrat inotify_add_watch
	inotify_init inotify_init1 inotify_rm_watch ioprio_get ioprio_set kill landlock_add_rule
	landlock_create_ruleset landlock_restrict_self lgetxattr listen listmount listns listxattr listxattrat
	llistxattr lseek lsm_get_self_attr lsm_list_modules lsm_set_self_attr map_shadow_stack mbind membarrier
	memfd_create memfd_secret mincore mlock mlock2 mlockall modify_ldt mq_getsetattr mq_notify mq_open
	mq_timedreceive mq_timedsend mq_unlink mseal msgctl msgget msgrcv msgsnd munlock munlockall name_to_handle_at
	nanosleep newfstat newfstatat newlstat newstat newuname open_tree_attr pause personality pidfd_open
	pidfd_send_signal pipe pipe2 pkey_alloc pkey_free poll ppoll prctl pread64 preadv preadv2 prlimit64
	process_mrelease process_vm_readv pselect6 read readahead readlink readlinkat readv recvfrom recvmmsg recvmsg
	restart_syscall rseq rseq_slice_yield rt_sigaction rt_sigpending rt_sigprocmask rt_sigqueueinfo rt_sigreturn
	rt_sigsuspend rt_sigtimedwait rt_tgsigqueueinfo sched_get_priority_max sched_get_priority_min
	sched_getaffinity sched_getattr sched_getparam sched_getscheduler sched_rr_get_interval sched_setaffinity
	sched_setattr sched_setparam sched_setscheduler sched_yield seccomp select semctl semget semop semtimedop
	sendmmsg sendmsg sendto set_mempolicy set_mempolicy_home_node set_robust_list set_tid_address setdomainname
	setfsgid setfsuid setgid setgroups sethostname setitimer setpgid setpriority setregid setresgid setresuid
	setreuid setrlimit setsid setsockopt setuid shmat shmctl shmdt shmget shutdown sigaltstack signalfd signalfd4
	socket socketpair statfs statmount statx sysfs sysinfo tee tgkill time timer_create timer_delete
	timer_getoverrun timer_gettime timer_settime timerfd_create timerfd_gettime timerfd_settime times tkill umask
	uprobe uretprobe ustat vfork vmsplice wait4 waitid
`
