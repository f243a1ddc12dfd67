// This is C because only a process with one thread can fork, and because the image holds no program of ours to run.
#define _GNU_SOURCE
#include <linux/capability.h>
#include <poll.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

// The second of the process's extra files.
enum { report_fd = 4 };

static void must(int succeeded, const char *what) {
	if (!succeeded) {
		perror(what);
		_exit(1);
	}
}

// reap waits for every descendant, and reports how the command ended. It first gives up its privileges, and all
// files but the report, since those who read them wait for their end.
static void reap(pid_t command) {
	struct __user_cap_header_struct header = {.version = _LINUX_CAPABILITY_VERSION_3};
	struct __user_cap_data_struct none[_LINUX_CAPABILITY_U32S_3] = {0};
	must(syscall(SYS_capset, &header, none) == 0, "driftwell: drop capabilities");
	must(prctl(PR_SET_DUMPABLE, 0) == 0 && prctl(PR_SET_NAME, "driftwell-exec") == 0, "driftwell: prctl");
	must(dup2(report_fd, 0) == 0 && syscall(SYS_close_range, 1, ~0U, 0) == 0, "driftwell: close files");
	int status;
	for (pid_t ended; (ended = waitpid(-1, &status, __WALL)) > 0;) {
		if (ended == command && write(0, &status, sizeof status) < 0) {
			continue; // Nobody is listening, and the others must still be waited for.
		}
	}
	_exit(0);
}

// split returns only in the child, which libcontainer goes on to make into the command.
static void split(int config_fd) {
	// Libcontainer sends the configuration once this process is in its control groups, which the child must inherit.
	struct pollfd config = {.fd = config_fd, .events = POLLIN};
	must(poll(&config, 1, -1) == 1, "driftwell: wait for the configuration");
	must(prctl(PR_SET_CHILD_SUBREAPER, 1) == 0, "driftwell: adopt orphans");
	sigset_t all, before;
	sigfillset(&all);
	sigprocmask(SIG_SETMASK, &all, &before);
	pid_t command = fork();
	must(command >= 0, "driftwell: fork");
	if (command > 0) {
		reap(command);
	}
	sigprocmask(SIG_SETMASK, &before, NULL);
	close(report_fd);
	must(setsid() >= 0, "driftwell: setsid"); // only a session's leader can take a terminal
}

// This is libcontainer's, which enters the container's namespaces if the environment asks for that.
// It is weak because cgo first links this package by itself.
void nsexec(void) __attribute__((weak));

// The fork must come after nsexec, and before Go starts its threads. Libcontainer calls nsexec from a constructor,
// and none can be ordered after that one. So this constructor comes first, makes the call itself, and leaves the
// second call nothing to do. Go reads its environment from the stack, which clearenv does not change.
__attribute__((constructor(101))) static void enter(void) {
	const char *kind = getenv("_LIBCONTAINER_INITTYPE"), *config_fd = getenv("_LIBCONTAINER_INITPIPE");
	if (kind != NULL && config_fd != NULL && strcmp(kind, "setns") == 0) {
		nsexec();
		split(atoi(config_fd));
		clearenv();
	}
}
