# Faults on real processes

The soak ran on five virtual machines of 8 cores, four clusters at a time on each, so they were often saturated. No
figure here says anything about speed.

## How the faults are chosen

The problem: a random mixture is only a test if the service is *obliged* to survive it, and a mixture that is always
within f is too gentle to reach the code that compares logs after everything has crashed.

The choice: two kinds of harm. Faults that **disable** a node (kill, power loss, pause, partitions, a full or failing
disk) are not limited at all, since no number of them may lose a write. Faults that **destroy** data (an empty, old or
rotten disk) are limited to f nodes between two moments at which `verify` has passed. So the soak is a series of storms
of up to eight overlapping faults. While at most f nodes are harmed it may demand writes. At the end it mends what an
operator would, and demands redundancy and identical copies. It never runs `recover`.

Each fault names the line in a node's log that shows that it bit. The cluster tests demand that line. The soak only
counts it, because a pause of 20 ms or a crash of an app that is not running rightly leaves none: about three faults in
four are seen to bite.

Linux has no namespace for the wall clock, and `LD_PRELOAD` does not reach Go, which calls the vDSO itself. So the
clock fault rewrites the pointer through which Go does that, in the one process, and reads the result from the
gateway's `Date` header. It works on amd64 only.

Wrong guesses:

- Flipping a bit in *every* block of a young service's copy did nothing: all its blocks were still in memory. Services
  now start with a file that no app touches.
- Five load generators in one process ran out of its 20,000 file descriptors during an outage, and took the harness
  down with them. Each is now bounded.

**A round trip that was changed without a word.** Commit 93d609a made the far site of the recovery tests 60 ms away instead of 20, and gave
no reason. The only thing in those tests that depends on it is their set-up, which waits for the backup to be placed at the near site. So it
was probably meant to outweigh the noise in a busy machine's first measurements. It is 20 ms again, and the set-up moves a copy that is misplaced.

## Can the tests fail?

Each of these was put into the program with `go build -overlay`, and one or two of the cluster tests run against it.

| Planted bug | Result |
|---|---|
| The log is never synced | `TestEachFaultAlone/crashes`: the service never came back from the blackout |
| A primary always believes its lease | `TestEachFaultAlone/partitions`: `linearizable` broken 21 times |
| The ledger finds no key | `TestEachFaultAlone/f=0`: `key-is-private` broken |
| Blocks' checksums are not checked | `TestAReadNeverShowsAFlippedBit`: the app met a wrong byte |
| Readers ignore the token | `TestEachFaultAlone/crashes`: `read-your-writes` broken 222 times |
| After a crash a member votes for a log that is not the best | **Passed.** `TestADiskIsLostInABlackout` now makes the backup lag first, and caught it in one run of two. |

## Runs

`go test ./test/soak -v -parallel 4 -rounds 16 -faults 25 -seed N -race-binary …` on each machine. One round in five uses
a binary built with `-race`. What the early runs found is in [bugs.md](bugs.md).

| Commit | Seeds | Rounds passed | Faults | Seen to bite | Writes | Reads |
|---|---|---|---|---|---|---|
| about `3d53560` | 30000, 31000 … 34000 | 80 of 80 | 2,117 | 1,581 | 482,746 | 2,106,945 |
| about `72bc25b` | 40001, 41001 … 44001 | 80 of 80 | 2,126 | 1,589 | 306,686 | 1,271,934 |
| `b5bce49` | 50001, 51001 … 54001 | 80 of 80 | 2,122 | 1,620 | 329,232 | 1,376,135 |
| `def60d9`, 12 rounds each | 60001, 61001 … 64001 | 60 of 60 | 1,589 | 1,231 | 304,482 | 1,280,275 |
| `481bb29`, four machines, 11 rounds each, none under the race detector | 111001, 112001 … 114001 | 44 of 44 | 1,166 | 870 | 198,257 | 869,387 |

Three more runs between those last two rows passed as well: 144 rounds and 3,777 faults, some under the race detector. In
one round, writes took 40 s and 34 s to resume, and why was not looked into then: see [below](#the-round-that-was-slow-to-resume). "Seen to bite" flatters a little, since any restart counts for `vandalism`.

"About" means a working tree with other changes in progress. A run takes 7 to 11 minutes.

`make fuzz` gave each of the 43 fuzz tests 10,000 inputs, and found nothing. It counts inputs, because with a duration
one test failed with nothing but "context deadline exceeded" at the moment its time was up.

## The round that was slow to resume

Its logs were gone, so 92 more rounds ran with any wait for writes of over 12 s made to fail. One round, seed 726010, waited 12 to 19 s
four times, after faults that should have cost nothing. Its logs showed [an app that was killed over and over](bugs.md#primary-a-backlog-killed-a-slow-app-over-and-over)
by its own backlog, on a saturated machine. Forced, that gave a wait of 64 s. It fits the old round, which was also slow twice, but that cannot be proved.
One other wait, of 12 s, was not traced.

**It is only partly fixed.** At 6f3decb, 48 rounds with 1,262 faults passed, that seed's among them. But seed 924003, with the same app, once waited **51 s**
after its app was hung during a drain, and its logs were not kept. Twelve replays, four to a machine, were watched for two minutes and did not repeat that. Six of them
waited 10 to 15 s, and in the three whose logs were read the app had been killed for a missed deadline. The guess is that the 256 reads which may run in it at once
still use up a write's time. They should be bounded by the app's rate too. An app that hangs while it starts is also given all of `start_timeout`, a minute.

**A wrong guess:** uploads on a link of 5 Mbit/s. Tried by itself, that never held writes up for more than 5.6 s.

## The closing audit of many small files

At 856fc17, **two of 40 rounds failed** (seeds 84588044 and 2386459530), four at a time on 8-core machines. In both, the checker passed, and then
the `renames` app's `GET /audit`, which reads every one of its files on a cold mount, got 503 after the spec's 5 s. One had a live reader and
one a snapshot. It is the failure of seed 645102516 again, so [that fix](bugs.md) made a first read of a small file cheaper and not cheap enough. The
other 38 rounds passed, with 1,010 faults, and so had three sets of 40 or more rounds at the commits just before. The test is unchanged.

Such a read has since gone [from four round trips to one](capture.md#round-trips-for-a-small-file). With that alone 47 rounds of 48 passed, and seed 2386459530, whose nodes
run under the race detector, still failed. With the rest of what that page describes, it passed four times in four, beside 12 other rounds.

At 0e2f892, forty rounds with new seeds passed, four at a time on each of ten 8-core machines. So did four rounds each with former members, stalled disks and impatient clients.
Seed 2386459530 last passed at 4e6c2bb.

## Before version 0.2.0

All ran with new seeds on one busy 32-core machine.

| | Commit | Result |
|---|---|---|
| `make soak`: 40 rounds, and 16 with impatient clients | 3dff542 | All passed. |
| Its 100,000 seeds of the service's simulation, run apart | 3dff542 | **One failed:** the group waited for an operator. |
| Its seeds with former members, stopped somewhere past 26,000 | 3dff542 | **One failed:** a former member resumed under its old ID. |
| `make soak-streams`, `soak-queue` and `soak-former`, 16 rounds each | bf51d55 | All passed. |
| `make upgrade`, and the ten scenarios of [the independent check](independent-check.md) again | bf51d55 | All passed. |

[open.md](open.md#former-members) has both seeds.

## After the fixes for correctness

These ran with new seeds on eight cores of a busy machine, at six commits from 098a227b to 930098d6. The last column is processor time at full size, scaled from what ran.

| | Ran | Result | Core-minutes |
|---|---|---|---|
| `TestSoak` | 29 of 40 rounds | Passed | 150 |
| Impatient clients, `soak-streams` | 10 of 16 each | Passed | 21 each |
| `soak-deploys`, `soak-disks`, `soak-queue` | 12, 13 and 15 of 16 | Passed | 37, 27, 29 |
| `soak-former` | 16 | **One failed,** by the test's fault: it chose four voters of six nodes in the middle of a swap, and the last drain was rightly refused. Seed 30500333 passes now. | 54 |
| `soak-lasting`, its real processes | 9 of 15 | Passed | 9 |
| `soak-continent` | All three cases for 150 s, and two for 10 minutes | Passed | 30 |
| `moves`, `soak-placement`, `soak-operations` | In full | Passed | 35, 11, 46 |
| `large-bodies`, `fuzz` | In full | Passed | 1, 35 |
| `upgrade` from 5eba9b2 | In full | Passed | 7 |
| `upgrade` from ee1446f | In full | **Two tests failed,** until [this fix](bugs/an-upgrade-from-before-0.2.0-never-finished.md). | 6 |

### The runs at df8a52f8

These ran with new seeds and at full size, side by side on 32 cores that were often fully used.

| | At | Result |
|---|---|---|
| `TestSoak`, 40 rounds | df8a52f8 | **One failed,** as below. The others held through 1,019 faults, 200,570 writes and 846,386 reads. |
| Impatient clients, `soak-disks`, `soak-streams`, `soak-lasting`, `soak-continent` | df8a52f8 | Passed |
| `soak-queue` | 3610d36e, df8a52f8 | **One round failed,** which [was fixed](bugs/a-node-on-a-full-new-disk-ended.md). Then 16 new ones passed. |
| `soak-deploys` | 3610d36e | Passed |
| `soak-former`, `upgrade` from ee1446f | 46109f62 | Passed |
| `upgrade` from 5eba9b2, `test-examples` | df8a52f8 | Passed |
| The service's and the former members' simulations | 80,000 seeds each at 0e817de3, and 20,000 at df8a52f8 | Passed. `internal/consensus` and `test/sim` are the same in both. |

Seed 1740256700 runs Quaystall with live readers and a log of 1 MiB, on nodes built with the race detector. Twice, on a busy machine, the service was not called redundant within two minutes.
It went on committing, about twice a second, and its primary was refusing requests for want of CPU. Its backup was a few versions behind, which at that pace is over the second that a member may lag.
The seed passed without the detector. With it, 098a227b passed once, on a quieter machine. Three runs of each version side by side were alike in their slowness, and were cut off after 280 s.
So the likely cause is the detector's cost. That is not proved, and the test is as it was.

### After leases were removed

These too had new seeds and a busy machine. Two small changes came after 33547e0b: the clamping of imported times (4f3f8537), and the dates in a cut-off leader's log (dcefef43).

| | At | Result |
|---|---|---|
| `upgrade` from 5eba9b2, `soak-streams`, `soak-queue` | 33547e0b | Passed |
| `soak-deploys` | 4f3f8537 | Passed |
| The service's and the former members' simulations | 60,000 seeds each at 72239215 | Passed. `internal/consensus` and `test/sim` have not changed since. |

The simulation gives its members no sites of their own, so it does not reach `consensus/group/site.go`. The failure of seed 1740256700 has not been traced further.

## Before version 0.3.0

These had new seeds, on six cores of a machine whose load was 80 to 260 on 32. Where there are six rounds of one kind, the later ones ran at 4080f1f9,
except in `TestSoak`. All else ran at 5ac0df34. Counts are of the rounds that passed. Minutes are summed over runs that shared the cores.
Core-minutes are for the whole target, scaled from what ran, and may leave out the containers.

| | Ran | Faults | Writes and reads checked | Minutes | Core-minutes | Failed |
|---|---|---|---|---|---|---|
| `moves` | In full | 90 | 1,014,542 attempts, the failed test's included | 21 | 90 | **The 100 handovers** |
| `soak-limps` | In full | 258 | 383,248 | 16 | 42 | |
| `TestSoak` | 6 of 40 | 153 | 364,223 | 17 | 350 | |
| Impatient clients | 6 of 16 | 93 | 119,318 | 7 | 37 | |
| `soak-deploys` | 4 of 16 | 47 | 198,799 | 12 | 185 | **Seed 3728486659** |
| `soak-disks` | 6 of 16 | 99 | 133,628 | 12 | 62 | |
| `soak-former` | 6 of 16 | 83 | 205,366 | 20 | 113 | |
| `soak-streams` | 6 of 16 | 97 | 60,354 | 9 | 37 | |
| `soak-queue` | 6 of 16 | 94 | 44,018 | 8 | 35 | |
| `soak-archive`, SQLite | 50 of 200 moments | 18 | | 4 | under 20 | |
| `soak-archive`, PostgreSQL | 5 of 200 moments | 18 | | 7 | | **The fifth restore** |
| `soak-lasting`, real processes | 6 of 15 | 6 | 28,203 | 6 | 18 | |
| `soak-lasting`, in one process | 28 of 280 seeds | | | 10 | 27 | |
| `soak-placement` | 40 of 200 seeds | | | 10 | 18 | |
| `soak-instances` | 20 of 300 seeds | | | 7 | under 66 | |
| `soak-operations` | 23 of 40 sweeps, 1673 operations | | | over 21 | | |

**The handovers** shared the cores with four other clusters. The checker passed, but requests were refused or unanswered, and the generator itself sent 33.5 s late at p99.
Alone on those cores at 4080f1f9, it sent 4.4 ms late, and no request failed in 100 handovers and 75,172 attempts.

**The round with deploys** passed the checker, and then failed [the closing audit of small files](#the-closing-audit-of-many-small-files), which took over 5 s.
The cores were saturated, and the round had written files for eight minutes. That is the likely cause, but it is not proved.

**The restore** (`SEED=18255996962625087070`) was to a moment 80 ms before a crashed primary was suspected. It gave the state of 0.77 s earlier, which lacked an acknowledged write.
It reported that time, but counted no version as passed over or undated. This fits the limit that [the manual](../docs/backups.md#restoring) states: the next primary dates
the last cuts by their arrival. But the test allows 100 ms for that, and the round trip was 4 ms. A second run (`SEED=15499563857579821728`) gave a state 0.62 s too old,
for a moment 50 ms before the primary lost power.

Reading the code showed one way to such dates. A replica noted an entry's arrival only when it decoded the entry ahead of its commit, which it does not do
while committed entries wait. So a replica whose copy was behind dated cuts when it applied them. The driver now notes the time of each message as it comes.
**It is not proved that this caused either failure,** since the logs do not say when entries arrived. A replica that gets entries late, while another member makes the quorum,
still dates them late. Only the primary's own time in each entry would remove that, and it needs a new form of entry.
With the change, 70 moments of each store passed, in runs of 6 faults. That says little: 25 of PostgreSQL passed without it, and few moments fall just before a crash.

## The archive with times in its log

`make soak-archive` ran at its full size, on 32 cores whose load was often over 200. Every restore that was checked matched the clients' record.

| | At | Moments | Writes and upsets | Result |
|---|---|---|---|---|
| SQLite | 73141ac5 | 200 | 8,501 and 18 | Passed |
| PostgreSQL | 73141ac5 | 200 | 27,988 and 18 | Passed |
| PostgreSQL, `SEED=18255996962625087070` | 73141ac5 | 50 | 28,868 and 18 | Passed |
| PostgreSQL, `SEED=15499563857579821728` | 73141ac5 | 50 | 30,096 and 18 | Passed |
| SQLite with slow writes, `SEED=9374395568965422142` | 73141ac5 | | | **Failed,** by the test's fault |
| The same seed, and a new one | With the test mended | 50 and 4 more each | 2,903 and 2,635, with 6 each | Passed. 44 and 47 restores were amid a write. |
| PostgreSQL | a546e1cb | 40 and 8 more | 16,109 and 12 | Passed |

**The failure.** The test retried a slow client's write without that client's `Linger` header, and the restored service rightly answered 409 `caller-changed`. The retry now has the header.

A quarter of the moments fall in the second before a crash of the primary. The further ones are new: the instant of a crash, and 50 ms before it.
The two seeds are those that failed [before version 0.3.0](#before-version-030), and the target now runs them. A seed fixes the faults and the draws, and not the timing, so they do not repeat those very moments.
Only the runs with slow writes restored any state that was cut amid a write.

## Before version 0.4.0

These had new seeds, on 32 cores whose load was often over 100.

| | At | Ran | Result |
|---|---|---|---|
| `TestSoak`, with `DRIFTWELL_WRITE_LOG=compare` | 73141ac5 | 40 of 40 rounds: 1,063 faults, 372,928 writes and 1,552,128 reads | Passed |
| Impatient clients, likewise | 73141ac5 | 16 of 16: 264 faults, 61,219 writes and 251,863 reads | Passed |
| `soak-deploys`, `soak-disks`, `soak-streams` | 86fb9a08 | 16 of 16 rounds each: 792 faults, 213,773 writes and 892,842 reads | Passed |
| `soak-instances` | 86fb9a08 | In full | Passed |
| `test-examples` | 9f3baf04 | In full | Passed |
| `promises` | 2672a4a6 | All 182 scenarios | Held |
| The service's simulation | 81d42868 | 100,000 seeds | Passed |
| The former members' | 81d42868 | 27,500 of 100,000 | Passed |
| Old and copied disks | 81d42868 | 5,000 of 20,000 | Passed |
| The other simulations of `make soak` | 81d42868 | 1,500 of 10,000 | Passed |

The code of `internal/consensus` has not changed since 81d42868.
Not run at these commits: `soak-former`, `soak-limps`, `soak-lasting`, `soak-queue`, `soak-continent`, `moves` and `stock-kernels`.

## Before version 0.5.0

These ran on seven cores of a machine whose load was mostly 150 to 260 on 32. A storm's cluster took over a core there. "Later" is 8d7ea4ad with the fix of d8f898d1 and the change to `DrainQueue` below.

| | At | Ran | Minutes | Result |
|---|---|---|---|---|
| `soak-queue` | 3d7cef47 | 16 of 16 rounds. Those that passed had 235 faults, 168,014 writes and 305,149 reads. | 34 | **Two failed,** by [a stall that is fixed](bugs/an-overload-stopped-all-deliveries.md). |
| The same | Later | 4 rounds: 65 faults, 13,042 writes and 23,302 reads | 7 | Passed |
| `soak-continent`, beside six other clusters | 3d7cef47 | In full | 17 | **Two of three failed.** |
| The same, beside one to three | 3d7cef47 | In full: 56,794 accepted writes | 13 | Passed |
| `soak-lasting`, real processes | 3d7cef47 | 15 of 15: 14,645 writes and 59,710 reads | 6 | Passed |
| `soak-lasting`, in one process | 3d7cef47 | About 195 of 280 seeds, and then it was stopped | 25 | None had failed. |
| `soak-limps` | Later | 8 of 16. Those that passed had 120 faults, 108,052 writes and 438,932 reads. | 21 | **Seed 2271099167 failed,** and failed in another way when replayed. |
| `soak-former` | Later | 4 of 16: 59 faults, 34,867 writes and 141,127 reads | 16 | Passed |
| `moves`, beside four other clusters | Later | Stopped after three cases | 3 | **One failed.** |
| `moves`, in parts | Later | 90 of 90 cases: 92,319 writes and 374,322 reads. No request failed in the 100 handovers. | 28 | Passed |
| `upgrade`: node by node under load; state, keys and backups of five programs; archives and instances of the last two | Later | 6 tests | 6 | Passed |

Not run: `soak`, `soak-placement`, `soak-deploys`, `soak-disks` and the other soaks. The tests that upgrade archives and instances are new.

**The queue.** A replay of seed 3177069264 that listed each holder showed no delivery for 40 s. With the fix, its backlog kept shrinking, but by only about four copies a second,
since the live load alone overloaded the app. That replay was stopped after 11 minutes, in its second storm's backlog, so neither failed seed had passed whole.
Both then passed at 8d5db644, in 160 s each, with five cores to a cluster. Their apps were presumably not overloaded there, so only the fix's own test covers the stall.
The first guess blamed the test alone: clients that were still retrying got up to 150 more 202s after it had taken its first count. That is true too, and would outweigh so slow a delivery.
So `DrainQueue` now demands that the queue shrinks from the last 202 on.

**The continent.** The checker passed, but 44 and 5 writes were in doubt, where the test allows none. Nine clusters were too many for the cores: the generators sent 6 to 8 s late at the median,
and round trips of 10 ms took up to 1.4 s. In the run whose log was read, the primary lost its quorum by that, and its app was started again more than ten times.

**The move.** The starved test took its first count of a link's bytes when the copy was nearly over, and then waited for more. The move itself ended in 10 s.

**The limping round** has the `renames` app, which took about 40 of the 60 writes a second that it was sent. At its end, 32 closing reads of 200 stalls each ran at once, and outlasted the client's 5 s for 30 s.
Each took 2.5 s in the app once fewer were left. So the checker did not run. This is like [the closing audit](#the-closing-audit-of-many-small-files).
In the replay the checker ran, and objected only to two 409 `no-answer`. Those writes had run out of time in the app, and were `in-doubt` once it had been killed, as the contract says.
The checker does not know that code. It is unchanged.

## Separate machines

Three machines of 4 cores ran one node and one member of the catalog each, set up as in
[operating.md](../docs/operating.md). Round trips were 80, 150 and 220 ms, with 5 ms of jitter and 0.1% loss. A fourth ran
`driftload`. Power losses dropped what was not synced, and clocks were stepped with `date -s`. All were virtual, and their
traffic went through tunnels.

At `b5bce49`, Quaystall (`linearizable`, live readers) took 2,000 requests/s for 290 s through: a power loss; a node cut
off; a one-way partition; two clocks stepped by two hours in opposite directions, with a pause meanwhile; all three losing
power; a power loss behind a partition; one link cut; a power loss and an empty disk; all three cut off from each other;
and a clean restart. **Every promise held** over 110,927 writes and 449,753 reads, and the copies were identical.

The longest gaps between writes came when all three had no power (8.3 s, of which 6 were the fault), when all
were cut off (7.5 s, of which 6), and at the one gateway that had lost its link to the primary (10.8 s, of which 10).
That last is a real limit: a gateway does not relay through a third node. At the other two sites no further gap reached
two seconds.

An earlier run had three services (also `session` and `bounded-staleness`, on two of the test apps), six generators and
4,400 requests/s in all, through much the same faults. Every promise held there too, over 210,683 writes. But a third of
its requests to Quaystall or more got no answer, and throughput stayed low long after the faults. The generators were
sending up to 17 s late, so their one machine was overloaded. With one generator, each backlog was gone within the next
five-second sample. Whether the nodes would have kept up with the larger load is not known.
