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

The first whole run, with the upgrade tests beside the rest, took 15 min 27 s and showed three more things.

- `go list ./...` failed while an old release was being unpacked under `build/`, and `make unit` went on with only the
  three packages that it names. Old releases are now built outside the tree, and a failed listing fails the target.
- `TestFailedWritebackFailsEveryLaterCut` failed in 2 of some 400 repeats. Its oversized write was rightly refused in time,
  as a file's first, so no writeback failed. It now commits a first write before, and passed 960 repeats.
- `TestACopyAtTheSameAddressEndsThoughOnlyOthersHearBoth` failed once, in the busiest minute: the copy had not ended after
  12 s. That is not explained. The code that finds a copy has not changed, and 32 repeats under load passed. The test now
  keeps the copy's log, and its limit stands. The upgrade tests now run four at a time, not eleven, to lower that peak.

## Back to taking turns

Side by side, the suite passed on one machine and then failed twice running on another, each time in two different tests. Each stage is sized for the
whole machine, so together they kept the load average near 100 on 32 cores. In the last failure a service at 200 requests/s had a median
write of 200 ms on a 20 ms network, and refused 868 attempts as overload, in a test that allows no refusal. That broke no promise.

`make test` now runs its stages in turn again. No test's limit, load or seed changed. It takes longer, and `make quick` remains for every day.
Starved runs did find real bugs, so they are still worth making by hand: `make -j4 lint unit upgrade e2e`.

## Round trips on the loopback

`TestANodeThatMissedManyDeploysFollowsAgainAfterFewRoundTrips` failed in 14 of 40 runs at 60fc4d91, with sixteen at once under the race detector. Its counter took each
interleaving of 64 parallel calls for a round trip. Its relay now delivers answers in waves, as a long link would. The limit is the same.

## One pool

Taking turns, `make test` took 41 minutes on 32 cores. Most of that was waiting: eleven clusters ran at once, and most used under one core each.

**What was chosen.** [test/suite](../test/suite) runs each cluster test as a process of its own, and each other package as one. It records each job's time, cores and
nodes, starts the longest first, and reserves cores for it. The simulations have virtual clocks, so they run at idle priority on what is left. Each program is built once.
A pool inside `rig.Up` was the other way. It was not built: a test with two clusters would wait for itself, and an expected failure runs in a second process.

**What the whole takes,** from one recorded run on 32 cores of an AMD EPYC, whose host withheld up to 12% of their time once the tests had begun:

| | Jobs | Their seconds | Core-seconds |
|---|---|---|---|
| `e2e` | 390 | 9,426 | 12,353 |
| `unit`, in real time | 136 | 4,223 | 6,499 |
| `unit`, on virtual clocks | 410 | 12,220 | 7,625 |
| `upgrade` | 29 | 1,548 | 2,273 |
| The other four | 306 | 1,382 | 1,299 |

That is 15.6 minutes of all 32 cores, before any build. The run took 22 min 12 s, and every job passed. It had costs for only a quarter of its jobs, so the longest, `state/capture`, began after 12 minutes.

**Wrong guesses.**

- A cluster test was expected to use 0.4 cores. Over all of `e2e` it is 1.3. Tests under load and tests with three clusters make the difference.
- Kernel time was 25 to 42% of the machine, and the nodes' BPF programs were the suspects, since every node's programs run for every socket. A profile put their largest entries under 1% each.
  The two largest of all were wake-ups and context switches, at about 5% each.
- Reserving twice a job's mean use would, by the recorded costs, take 22.5 minutes by itself. The recorded run had in effect reserved about 1.75 times, so the factor is now 1.6.

**The next limit is nodes.** A tracepoint takes 64 programs, so the pool runs at most 58 nodes at once, and the recorded node-seconds come to 15.3 minutes at that. Nodes on one machine could share
one set of those programs, which 70 sites on one machine will need too. [That limit is gone](many-nodes.md).

**One limit changed.** The in-process tests end a child process whose virtual clock has stopped. At idle priority one sound test took 297 s of the 300 s allowed, and on a crowded machine it ran out of them.
That watchdog now allows 15 minutes. No virtual time, seed or load changed.

**With the recorded costs,** `.ci/run` took 20 min 44 s in a fresh clone, with other modules in Go's cache, and an image being built beside its first minutes. That misses the aim of 20 minutes.
The machine is nearly full throughout, so the rest must come from less processor time. One job failed, for [a fault of the product](bugs/a-failed-write-stayed-in-the-cache.md#the-proof-was-taken-out-again).

**A factor of 1.6 may be too tight.** The next run, which was stopped after four fifths of its work, had three failures that the two whole runs had not. None is traced.

| Test | What it said |
|---|---|
| `TestStateKeysAndBackupsFromBeforeAnUpgradeAreWhole`, from 0.4.0 | A restore lost its HTTP/2 connection to the node as the app started. It had exited 4 once before, on a crowded machine, so this may be the product's fault. |
| `TestNodesKnowTheirPeersAsSoonAsTheClusterIsUp` | A node's health never became 200. |
| `TestQueuedWritesAfterADeletionInMidUpgradeAreKeptWhicheverProgramHearsOfIt` | Two voters were at the sites that the test cuts off, so its `delete` found no quorum. |

The factor is 2 again, which by the recorded costs takes about 23 minutes. No whole run has been made with that factor and these costs.
