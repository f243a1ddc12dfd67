// Stopper takes SIGTERM in the way that its argument names, which a Go program cannot. It exits with 42 if it has saved.
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <sys/signalfd.h>
#include <unistd.h>

static void save(int unused) {
	usleep(50000);
	_exit(42);
}

static void die(int number) { raise(number); }

int main(int argc, char **argv) {
	const char *way = argv[1];
	sigset_t term;
	sigemptyset(&term);
	sigaddset(&term, SIGTERM);
	struct sigaction once = {.sa_handler = strcmp(way, "raise") == 0 ? die : save, .sa_flags = SA_RESETHAND};
	if (strcmp(way, "once") == 0 || strcmp(way, "raise") == 0) {
		sigaction(SIGTERM, &once, NULL);
	} else if (strcmp(way, "quit") == 0) {
		sigaction(SIGQUIT, &once, NULL);
	} else if (strcmp(way, "ignore") == 0) {
		signal(SIGTERM, SIG_IGN);
	} else if (strcmp(way, "sigwait") == 0 || strcmp(way, "signalfd") == 0) {
		sigprocmask(SIG_BLOCK, &term, NULL);
	}
	puts("ready");
	fflush(stdout);
	struct signalfd_siginfo info;
	if (strcmp(way, "sigwait") == 0 && sigwaitinfo(&term, NULL) == SIGTERM) {
		save(0);
	} else if (strcmp(way, "signalfd") == 0 && read(signalfd(-1, &term, 0), &info, sizeof info) > 0) {
		save(0);
	}
	for (int spins = strcmp(way, "spin") == 0;;) {
		if (!spins) {
			pause();
		}
	}
}
