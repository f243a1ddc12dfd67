package container

/*
#define _GNU_SOURCE
#include <errno.h>
#include <sched.h>
#include <signal.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

static int kill_self(void *unused) { return syscall(SYS_kill, syscall(SYS_getpid), SIGKILL); }

// The child shares our memory, whereas Go would copy the node's whole address space for it.
static int run_killed_child(void) {
	char stack[32768] __attribute__((aligned(16)));
	sigset_t all, usual;
	sigfillset(&all);
	pthread_sigmask(SIG_SETMASK, &all, &usual);
	int pid = clone(kill_self, stack + sizeof stack, CLONE_VM | CLONE_VFORK | CLONE_FILES | SIGCHLD, 0);
	int error = pid < 0 || waitpid(pid, 0, 0) < 0 ? errno : 0;
	pthread_sigmask(SIG_SETMASK, &usual, 0);
	return error;
}
*/
import "C"

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// runKilledChild starts a child of the calling thread that dies of SIGKILL, and waits for it.
// It shows whether the kernel counts such deaths.
func runKilledChild() error {
	if errno := unix.Errno(C.run_killed_child()); errno != 0 {
		return fmt.Errorf("start a child: %w", errno)
	}
	return nil
}
