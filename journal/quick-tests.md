# Making the tests quick

**The problem.** `make test` took 27 minutes on 32 cores, and nothing shorter said whether a change was sound. It ran lint,
the unit tests and the cluster tests in series, and each left most cores idle: cluster tests mostly wait for timeouts, and
the unit tests end with one long package.

**What was chosen.** The targets run side by side, with `make --jobs`, one job for each eight cores. No test changed.

| One run each, beside other builds | |
|---|---|
| Unit tests under the race detector, side by side with the cluster tests | 14 min 0 s, of which `test/inprocess` took 750 s |
| The cluster tests in that run, eleven at once | 14 min 36 s |
| `make quick` | 1 min 55 s |

`make quick` leaves out the race detector, and the five packages that take minutes. It runs one cluster under faults.

**Not chosen.** `-short` with fewer seeds and steps would have put a second set of limits into many tests. More clusters at
once would starve the tests that count failed requests: the machine was already 65 to 95% busy.

**What it found.** Two test apps were both called `notes`, and so were built into one file. Side by side, a test started the
other's app. The cluster tests alone used both, so that race had always been there.
