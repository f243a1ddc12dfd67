package container

// To mount an overlay on a FUSE mount, or to unmount it, makes requests of that mount's server. If a thread of the
// server's own process waited for those, a kill of that process could never finish. So a child makes these calls.

/*
#define _GNU_SOURCE
#include <errno.h>
#include <linux/close_range.h>
#include <linux/securebits.h>
#include <sched.h>
#include <signal.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mount.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <sys/statvfs.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

// Without options it is to unmount. Each of dirs ends with a zero, and so does the list.
struct mount_job { const char *target, *options, *dirs; unsigned long flags; uid_t owner; int error; };

// An overlay makes its own files with the IDs of whoever mounted it, and the host's root has none on a shifted mount.
static int mount_overlay(struct mount_job *job) {
	if (prctl(PR_SET_SECUREBITS, SECBIT_NO_SETUID_FIXUP)) return errno;
	syscall(SYS_setfsuid, job->owner);
	syscall(SYS_setfsgid, job->owner);
	for (const char *dir = job->dirs; *dir; dir += strlen(dir) + 1) {
		if (mkdir(dir, 0755)) {
			if (errno != EEXIST) return errno;
		} else if (lchown(dir, job->owner, job->owner) || chmod(dir, 0755)) { // whatever it has inherited
			return errno;
		}
	}
	struct statfs mounted;
	if (mount("overlay", job->target, "overlay", job->flags, job->options)) return errno;
	if (statfs(job->target, &mounted)) return errno;
	return mounted.f_flags & ST_RDONLY ? EROFS : 0;
}

// It first lets go of the node's descriptors, or it would keep the server's connection open.
static int do_mount_job(void *arg) {
	struct mount_job *job = arg;
	if (syscall(SYS_close_range, 0, ~0U, CLOSE_RANGE_UNSHARE)) job->error = errno;
	else if (job->options) job->error = mount_overlay(job);
	else job->error = umount2(job->target, job->flags) ? errno : 0;
	return 0;
}

// The child shares our memory, which saves the start of another copy of this program.
static int mount_in_child(const char *target, const char *options, const char *dirs, unsigned long flags, uid_t owner) {
	char stack[32768] __attribute__((aligned(16)));
	struct mount_job job = {target, options, dirs, flags, owner, ESRCH};
	sigset_t all, usual;
	sigfillset(&all);
	pthread_sigmask(SIG_SETMASK, &all, &usual);
	int pid = clone(do_mount_job, stack + sizeof stack, CLONE_VM | CLONE_VFORK | CLONE_FILES | SIGCHLD, &job);
	if (pid < 0) job.error = errno;
	else waitpid(pid, 0, 0);
	pthread_sigmask(SIG_SETMASK, &usual, 0);
	return job.error;
}
*/
import "C"

import (
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"
)

// childMount is the mount of an overlay, with the file IDs of owner.
type childMount struct {
	target, options string
	flags           uint64
	owner           int
	// dirs are made first, in order, if they are missing.
	dirs []string
}

// run fails with [unix.EROFS] if the kernel has made the overlay read-only.
func (m childMount) run() error {
	target, options, dirs := C.CString(m.target), C.CString(m.options), C.CString(strings.Join(m.dirs, "\x00")+"\x00")
	defer C.free(unsafe.Pointer(target))
	defer C.free(unsafe.Pointer(options))
	defer C.free(unsafe.Pointer(dirs))
	return errorOf(C.mount_in_child(target, options, dirs, C.ulong(m.flags), C.uid_t(m.owner)))
}

// detachInChild unmounts a directory, with all that is mounted in it.
func detachInChild(dir string) error {
	target := C.CString(dir)
	defer C.free(unsafe.Pointer(target))
	return errorOf(C.mount_in_child(target, nil, nil, unix.MNT_DETACH|unix.UMOUNT_NOFOLLOW, 0))
}

func errorOf(errno C.int) error {
	if errno == 0 {
		return nil
	}
	return unix.Errno(errno)
}
