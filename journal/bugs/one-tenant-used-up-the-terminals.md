# One tenant used up the terminals

**How it showed.** Forty-eight containers with 64 terminals each left none for anybody's `exec --tty`.

**Found by.** A review of the bounds on input, by reading. It was a known limit at 60fc4d91.

**Cause.** The kernel limits each container and the machine, and nothing between.

**Fix.** Terminals have shares like those of sockets, and the watcher stops the container with the most.

**Cost.** A descriptor for each of a tenant's containers. The pool can still be empty until the watcher's next look.

**Tests.** `TestATenantsTerminalsAreCountedTogether`.
