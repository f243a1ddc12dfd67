# Load on the node hid a worker's killing, and broke off whole answers

**How it showed.** Two answers without a length waited, while another service of the node served 6,000 plain requests or more.
That of a worker which was killed half way passed for whole, 5 times of 5. A whole one, whose helper was terminated, was broken off 11 times of 12.

**Found by.** A tester who attacked [the fix](a-killed-shells-answer-looked-whole.md), on real processes.

**Cause.** The kernel kept the last readers and writers of 4,096 connections, for all containers together, and closed ones kept their places. Once a connection's were pushed out, its closer stood in for them.

**Fix.** They are kept in each container's own table, and deleted when the app closes the connection. One that its peer resets keeps its place until another socket gets its address:
25,000 resets, with a hundred connections open at a time, left 468 entries.
A connection is now judged only once. Our first version judged it again, with its users forgotten, when a server closed it after a `shutdown`. The tester's script showed that.

**Cost.** None in memory, since two shared tables are gone. A program now looks for the container's table at every change of a TCP socket's state, which has not been timed.

**What remained.** [A container's own open connections](an-apps-own-connections-hid-a-killing.md) could still push them out.

**Test.** `TestOtherConnectionsChangeNothingForASlowAnswer`.
