package writelog

import (
	"fmt"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// watchedCall is a system call that can put bytes into a file's cached pages, or let the app store them there.
type watchedCall struct {
	name   string // as the kernel's tracepoints have it
	number int32
	// fileArgument is the index of the descriptor that it writes to.
	fileArgument int
}

// The programs copy the bytes of the first two. Of the others they log only the beginning and the end.
var watchedCalls = []watchedCall{
	{"write", unix.SYS_WRITE, 0},
	{"pwrite64", unix.SYS_PWRITE64, 0},
	{"writev", unix.SYS_WRITEV, 0},
	{"pwritev", unix.SYS_PWRITEV, 0},
	{"pwritev2", unix.SYS_PWRITEV2, 0},
	{"sendfile64", unix.SYS_SENDFILE, 0},
	{"splice", unix.SYS_SPLICE, 2},
	{"copy_file_range", unix.SYS_COPY_FILE_RANGE, 2},
	{"mmap", unix.SYS_MMAP, 4},
}

// The log may ignore a call only for one of the following reasons.

// requestCalls change a file only by a request, which the mount answers before the call returns.
const requestCalls = `
	bind chmod chown creat fallocate fchmod fchmodat fchmodat2 fchown fchownat file_setattr fremovexattr fsetxattr
	ftruncate futimesat ioctl lchown link linkat lremovexattr lsetxattr mkdir mkdirat mknod mknodat open openat
	openat2 removexattr removexattrat rename renameat renameat2 rmdir setxattr setxattrat symlink symlinkat
	truncate unlink unlinkat utime utimensat utimes
`

// mappingCalls reach a file's pages only through a shared mapping, whose mmap is in the log.
const mappingCalls = `
	madvise mprotect mremap pkey_mprotect process_madvise process_vm_writev ptrace remap_file_pages
`

// writebackCalls at most send the mount pages that other calls have changed.
const writebackCalls = `
	close close_range dup2 dup3 fadvise64 fdatasync fsync msync munmap sync sync_file_range syncfs
`

// asynchronousCalls write only through io_submit, which asynchronous.go deals with.
const asynchronousCalls = `
	io_cancel io_destroy io_getevents io_pgetevents io_setup io_submit
`

// unrelatedCalls change neither the bytes, the size nor the mtime of a file on the mount.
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

// classified lists every call that the log watches or may ignore.
func classified() []string {
	names := strings.Fields(requestCalls + mappingCalls + writebackCalls + asynchronousCalls + unrelatedCalls)
	for _, call := range watchedCalls {
		names = append(names, call.name)
	}
	return names
}

// checkCalls fails if the app may make a call that could write to a file without the log's knowledge.
func checkCalls(allowed []string) error {
	known := classified()
	unknown := slices.DeleteFunc(slices.Clone(allowed), func(name string) bool { return slices.Contains(known, name) })
	if len(unknown) > 0 {
		return fmt.Errorf("apps may make system calls that the write log does not know: %s", strings.Join(unknown, ", "))
	}
	return nil
}
