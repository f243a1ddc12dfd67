# In a process that was short of CPU, connections were opened faster than they were closed

**How it showed.** Under the race detector, at load averages of 100 to 350, tests of package `admin` failed with "the catalog is unreachable", and once with "too many open files".

**Found by.** The project's own tests. With 32 of them at once on half a core, the process had 16,700 descriptors after a minute, and some 4,850 goroutines were waiting in `socket.Conn.Close`.

**Cause.** Every close took one mutex of the whole process. A mutex with a long queue is handed to one waiter in each round of the scheduler, while meshes that reach no peer dial five times a second.
A node's gateway closes its clients' connections through the same mutex. The tests' relay also took 0.9 MB for each connection.

**Fix.** The table that the mutex guarded is a `sync.Map`. The relay's buffers begin small.

| One run each, of 32 tests on half a core | Most descriptors | Most memory |
|---|---|---|
| Before, stopped after 70 s | 16,700 and rising | 2.7 GB and rising |
| Without the mutex, for 130 s | 9,700, and then falling | 4.8 GB |
| And with small buffers | 4,700 | 2.4 GB |

**What remains.** Those tests still time out with so little CPU, as do eight on a third of a core. Each runs four nodes and an etcd, and costs about 2 s of CPU under the detector.
The catalog's 12 s for a change are then too few, by inference: these runs failed earlier, as their meshes formed.

**Test.** `TestClosesDoNotQueueForEachOther`.
