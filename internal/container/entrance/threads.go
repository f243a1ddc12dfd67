package entrance

// A container's process has one thing to do until it becomes the app. With more threads the runtime's collector spins
// beside it, and waits for each of them on a busy machine. Libcontainer always passes this variable, so it is replaced
// where the runtime will read it. See journal/storms.md.

/*
#include <stdlib.h>

__attribute__((constructor)) static void use_one_thread(void) {
	static char setting[] = "GOMAXPROCS=1";
	if (getenv("_LIBCONTAINER_INITPIPE")) putenv(setting);
}
*/
import "C"
