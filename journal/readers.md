# Readers: answering from a copy

The rules are in the comment of `internal/replica/reader`. Figures are from one shared virtual machine whose speed
varied with its other load, so compare them only within a run.

## Locks cannot be served through FUSE

**Problem.** Live readers need to know which locks the primary's app holds and which write locks it took between
cuts. The first version served all locks in the FUSE server. An earlier experiment had put the cost at a quarter of
the write rate. It was far more: each lock is a 90 µs round trip here, and SQLite takes several for each transaction.

**Choice.** fcntl locks stay in the kernel.

- Held locks are listed by the flusher with `F_OFD_GETLK`, at the start of each pass.
- Write locks that come and go are read from the kernel's `posix_lock_inode` tracepoint, through perf rings
  filtered to the mount. A ring that may have overflowed counts as "every range was locked".
- On a reader, the node holds the primary's read locks as its own.
- flock is still served, because the kernel cannot be asked who holds one.

Bookings/s from `go test -tags seccomp -run - -bench Capture ./internal/replica/reader`, with locks reported and
without. The rows were measured at different times:

| | Alone | Beside 4,800 reads/s |
|---|---|---|
| served by FUSE (one run) | 613 against 1,591: 0.39× | 238 against 947: 0.25× |
| traced (medians of three) | 4,263 against 4,126: 1.03× | 3,689 against 3,971: 0.93× |

**Costs.** Tracing takes 7 ms to start and 135 ms to stop, so it stops in the background. On a kernel without event
tracing every report says "every range", and a live reader that holds locks restarts at each change: safe, and no
better than a snapshot reader. The perf rings have since given way to [a program of our own](bugs/locks-on-a-new-cpu-were-not-traced.md).

**Rejected on paper.** Sampling held locks alone misses a lock that is upgraded and downgraded between two cuts.
eBPF would need either a GPL program or one of 64 slots that the whole machine shares.

## Moving a live reader

It moves when a read needs a later version, and otherwise every 20 ms while it is behind. Moving at each of 500 cuts
a second would pause it for a fifth of the time (an estimate, from 0.43 ms a move) even when no read cares.

Changed pages are stored into the kernel's cache, up to 4 MiB a move, so the app needs no round trip to read them.

Draining requests does not stop an app's background jobs, and one that read half of a move could cache it. So the
node write-locks all that the reader does not hold for the length of the move, and opens wait.

New reads wait for a running one for four times the usual read, at least 10 ms. Past that they go ahead at the old
version, and after 500 ms a second container takes over and the first is left to its slow read.

## Refusals that fed an overload

In a run of the main job at `linearizable`, the primary's reader refused a fifth of its reads or more, and they fell on an app
that was already behind. The reader did not say why, so it now counts its refusals by reason. Reading the code gave five causes.

| Cause | Now |
|---|---|
| One read of over 10 ms made every fresh read be refused at once, as if it had to wait for a new container. | It is expected to last as long again, and reads wait. |
| The wait for running reads was capped at 200 ms. Once load made all reads that slow, the reader never advanced, and a cold one was started beside it every half second. | No cap. At most 256 reads run at once, so draining stays short. |
| On the primary's node a read waited only as long as a commit takes, so a few unquiet cuts in a row turned it away. | A read whose version is committed here waits up to 100 ms at a live reader. |
| An app that was slow to unlock after its answer, by 10 ms, was restarted. | 50 ms. |
| With no quiet cut at all, reads without a token were answered from an ever older version. | After 10 s of such commits the reader stops, and they go to the primary. |

## Through a change of primary

A new primary's SQLite takes a write lock where every live reader holds a read lock, so all must be replaced (rule 5).
The check comes before the mount moves, so the old container is still right at its version. Two designs, by
`go test -run - -bench PrimaryRestart -benchtime 8x ./internal/replica/reader`: 2,400 reads a second, a tenth of them fresh, on a
small database and four shared cores, two runs each, alternately.

| | Refused at each restart | Answered after more than 10 ms |
|---|---|---|
| Kill the container, and start the next on the same warm mount (until "reader: keep advancing under load, …") | 154, 365 | 16, 103 |
| **Let it answer while the next starts on a new mount** | 0, 2 | 21, 36 |

The second also has the longer wait described above, and we did not separate the two. It is less code, and does not depend on how fast the
app starts. Its cache is cold, which a small database does not show. A replacement starts only when a read needs a later version, or
a second later, so the readers of quiet services do not all start together. Those of a busy one do, each on its own machine.

### What a restart costs

On separate machines `session` reads still had a p99 excess of 615 ms through a handover. Temporary logs in `BenchmarkMove` showed four causes.

| Cause | Cost | Now |
|---|---|---|
| The successor's mount and container were made when a read first needed them. | 85 to 95 ms of a 125 ms start | They are made when the member's leader changes, which is 120 to 500 ms before the new primary's first commit arrives. The app is started as soon as rule 5 applies. That takes 17 to 27 ms at a backup, and about 60 beside the busy primary. |
| Raft sends a follower nothing after a term's first entry until it has answered. So a distant copy got the first commits a round trip after its clients had their answers. | 160 ms across an ocean, after which those reads crossed it | A new leader presumes that the first entry was taken, and sends on (`sendPresumed` in `consensus/group`). |
| A new copy's first reader started only with the handover, as gateways were staying away for up to 4 s. It then needed its experiment, met the new primary, and rested. | 1.1 s without a usable reader | A standby starts the release's first reader, and a move waits for that. A copy that is nearly complete tells gateways to come back soon. |
| The first version of the spare was made while the old primary was still being unmounted. | once 840 ms, probably because its container was the last to hold that mount, and had to free 8 GiB of cache | That node makes it afterwards. |

**Not restarting at all was rejected on paper.** The new primary could be started under the old one's read locks, as readers are. SQLite would then not take
itself for the first user, would take no write lock, and every reader would live on with its cache. But the app would also skip whatever recovery its first
process does. `readers: live` is only the tenant's word about reads, and saved writes must not come to depend on it.

[handover.md](handover.md#three-moves-and-three-power-losses) has the figures. What is left is the successor's cold cache, which shows where one reader
takes thousands of reads a second.

## Demotion

A demotion lasts 10 s, doubling to an hour. A permanent one would follow most failovers: while the primary's app
restarts it holds no locks, so a new reader is SQLite's first user and truncates the WAL's index. A demotion under
no locks therefore ends as soon as the primary holds one.

## Snapshot readers

After a start the next waits three times as long as that one took, so restarts take at most a quarter of the time.
Containers that are replaced without having answered anything back off further, up to 30 s. [tampering.md](tampering.md)
says what counts as a change to their files.

### A client that outruns its snapshot

**Problem.** With one real app each read advanced the version, although `driftwell check` saw no change, and its client was never answered near.
The hostile app's `GET /locked` does the same: it opens an empty lock file for writing, which changes only that file's time. A reader may do that. But at the primary it
makes a version, the answer's token covers that version, and the next snapshot is out of date before it is ready. We first took this for a matter of side effects. It is
wider: other clients' writes do the same to any client that reads more often than snapshots start.

| Option | |
|---|---|
| Leave a read's own side effects out of its token, if no write request was in the cut. | Unsound. The mount cannot tell them from a background job's writes, which the answer may show. The client would then see those disappear at a copy. |
| Leave out cuts that change only files' times. | Unsound for the same reason, since an answer can show a time, as `Last-Modified` does. It would not help under writes either. |
| Let every read wait for the next snapshot. | Each read after a write would wait for up to four starts of the app. |
| **Let a client earn that wait** (`gateway/allowance.go`). | It changes only where a read waits, so no promise depends on it. A reader's answer does not advance the token, so one wait is enough. |

A client earns a quarter of the time that its reads have spent at the primary since its last write, and a wait in vain spends it. The quarter and the limit of 2 s were not tuned.
In `TestAClientsOwnReadsDoNotOutrunTheSnapshotForEver` the primary is 80 ms away and the app takes 200 ms to start. One run each: without the allowance 697 reads went to the primary in two minutes, and the client never settled near.
With it, 14 reads went to the primary and all later ones were answered near.

`status` had hidden the problem. It gave the readers' share of the reads that they were offered, and gateways stop offering them to a reader that is behind. It now counts the primary's too.

## What a read costs

Quaystall on a new database, 1,200 bookings and 4,800 reads a second, primary and reader on one volume. A fresh
read needs the newest version and will wait 20 ms. Medians of three of
`go test -tags seccomp -run - -bench Reads -benchtime 3s ./internal/replica/reader`:

| Reader | Fresh reads | Answered here | p50 | p99 | Containers started |
|---|---|---|---|---|---|
| live | none | 100% | 0.21 ms | 2.5 ms | 1 |
| live | 10% | 100% | 0.23 ms | 1.6 ms | 1 |
| live | all | 100% | 0.25 ms | 1.4 ms | 1 |
| snapshot | none | 100% | 0.19 ms | 0.5 ms | 4 |
| snapshot | 10% | 90% | 0.23 ms | 1.1 ms | 22 |
| snapshot | all | 0.1% | | | 8 |

Under steady writes a snapshot reader is no use to a read that needs the newest version, and says so at once.

## On three continents

These are the first figures. [read-path.md](read-path.md) has the present ones for live readers, and the end of this section for snapshots.

`make bench-reads BENCHFLAGS='-length 15s'`: Quaystall with 1 GiB, 6,000 requests/s spread evenly over the six
reference sites, the primary in Tokyo and copies in Seoul, Paris and New York. All of it, clients and network included,
ran on one 32-core virtual machine with nothing else on it. **Each row is one run**, and every answer passed the checker.

| Readers, level | On the client's continent | Straight after its own write | Median excess | p99 | Generator late, p99 |
|---|---|---|---|---|---|
| live, session | 100.00% | 100.00% | **2.12 ms** (5.3 after a write) | 26 ms | 1.9 ms |
| live, linearizable | | | **3.04 ms** | 11.5 ms | 1.7 ms |
| snapshot, session | 85.9% | 34.8% | 3.2 ms (204 after a write) | 297 ms | 3.1 ms |
| snapshot, linearizable | | | 54 ms | 94 ms | 2.3 ms |

The target of 99% is met. **The target of 2 ms is missed**, narrowly for session reads and clearly for linearizable ones.
At half the rate, with 128 MiB on 8 cores, session reads took 1.5 ms. The generator was too late in the two snapshot runs
for their small waits to mean much, and snapshot-session ran before the last two changes below. The session figures
include clients that change continent in no time, and then wait for a commit that is still on its way: that is the p99.

With snapshots a linearizable read runs in the primary's container, and waits for a commit, here to Seoul and back. A
snapshot lasted about 0.4 s, so two thirds of the reads that followed a write went to a primary overseas.

**Where the time goes.** Medians from temporary probes, in the first such run of linearizable reads (256 MiB; 3.8 ms):

| | |
|---|---|
| the generator, and HTTP between it and the gateway | 0.85 ms |
| forwarding, beyond the round trip: two nodes, and the relay each way | 1.7 ms |
| the app | 0.87 ms |
| one move of the reader, 172 times a second, after its reads have drained | 1.1 ms, of which 0.7 is two calls to the flusher |

Little of that is work. A forwarded read wakes a sleeping thread about ten times, and an almost empty call to the
flusher, which is two such wakings, took 0.2 ms. We guessed that readers made FUSE requests for each read. They make
almost none: 45 reads and 4 `getattr` a second, beside 800 requests.

| Change | Measured at 3,000 requests/s on 8 cores, one run each |
|---|---|
| The relay counts its own waking as part of the delay, by the kernel's time of arrival. | forwarding 1.2 → 0.9 ms |
| Calls between nodes use bare TLS in place of gRPC. | 0.9 → 0.8 ms |
| A large move stores its pages from several threads. | its p99 3.5 → 3.0 ms, which is within the noise |
| The relay's timer may fire every 100 µs, not 250. | not measured alone |

The second and fourth together took linearizable reads from 3.33 to 3.04 ms at the full rate. The first and fourth
make the test network truer, and do nothing for a real one.

Snapshots again at 7fb9b9e, with 256 MiB for 8 s, one run each. The generator's p99 lateness was under 1.5 ms.

| Level | On the client's continent | Straight after its own write | Median excess | p99 |
|---|---|---|---|---|
| session | 77.6% | 33.0% | 2.8 ms (194 after a write) | 284 ms |
| linearizable | | | 39 ms | 58 ms |

Fewer session reads stay near than before. We did not find out why.

## Which copy, and how fresh

- **On the primary's node** a live reader takes every read. A snapshot takes those that are not linearizable, and only
  while a commit is pending: otherwise the primary answers as soon, and an idle service keeps to one container.
- **Bounded staleness** uses the oldest confirmation that is still within the bound. The first version used the
  newest, which would have outdated a snapshot at every ask. It also waited for the ask, which takes as long as forwarding.
- **A write lock that is never let go** hides every cut from a live reader, so after 3 s snapshots stand in.

## Can the tests fail?

Each of these was taken out in turn:

| Without | What happened |
|---|---|
| refreshing pages | stale answers in `TestSQLiteUnderLoad` |
| the primary's locks on the reader | the reader was demoted in the same test |
| hiding unquiet cuts | answers at versions that were cut in mid-write, in the same test |
| hiding cuts with a write lock | `TestRule2WriteLockHidesACut` |
| noticing the reader's writes | `TestRule6ReaderThatWrites` |
| `stat` after a resize | SIGBUS in `TestAdvanceRefreshesMappings` |
| flushing the reader's mapped pages | the same test; not SQLite's, probably as the primary rewrites that page each time |
| the fence | a torn read in `TestBackgroundJobNeverSeesHalfAnAdvance` |
| the check for a full ring | `TestBurstOfLocksHidesNone` |
| the lease, after a live reader's answer | a stale answer in `TestAPausedLeaseholderAnswersNothingStale` |
| waiting to be admitted | a stale answer in `TestACopyOnAnOldDiskIsSilentUntilItHasCaughtUp` |
| the end of the staleness bound | a stale answer in `TestACutOffSiteServesWhatEachLevelAllows` |

An app that keeps its own cache breaks no rule and answers wrongly from a live reader. Only comparing answers finds that
([trial.md](trial.md)). LMDB with its default options keeps a write lock while it is open, so snapshots stand in
(`TestLMDBIsReadRightlyWhateverTheSpecSays`).
