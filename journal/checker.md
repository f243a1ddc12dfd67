# The load generator, the checker and the test apps

All figures are from one shared 32-core virtual machine that was busy with other work.

## Checking without searching

The problem: a 30-minute day is ten million requests, and linearizability has to hold across keys. A general
checker searches for an order, which is exponential in the number of concurrent requests, and a failover makes
thousands of them concurrent. That was not tried at this size; the reasoning was enough.

The choice: let the apps show the order. Each booking gets a service-wide ticket, and each read says which ticket
was the last, from the same transaction. Both are things that a real booking app would have. The closing listing is
then the one history, the content of every read is verified against its prefix (so a wrong ticket cannot hide
anything), and each promise is a bound on a ticket:

| Promise | Test |
|---|---|
| saved; never rolled back | each answer's booking, and each read's counts and latest bookings, are in the final history |
| linearizable | a read's ticket is at least, and a write's is above, every ticket shown before it was sent |
| bounded staleness | the same for reads, against what was shown a bound earlier |
| the four session guarantees | the same, against the client's own earlier writes or reads; all four for `session`, `causal`, `sequential` |
| eventual | every healthy gateway shows the closing write in the end |
| 503 has no effect | a refused request is absent; and a retried one's ticket is above all that was shown before its first attempt that was *not* refused |
| in doubt, never later | if it has a ticket, that is below the ticket of every write sent after the 409 |

A client that always retries hides a 503 that did take effect, because the retry is replayed. Hence the second half
of that test, and a few "reckless" requests that are never retried. Those also ignore the health check, or nothing
would ever read from an isolated node.

Porcupine checks the counts of up to 64 busy stalls as a second opinion that uses no tickets. Its model lets the
count rise only when all reads of that count have been placed, which removes no valid order and all backtracking.

`go test -run xx -bench Three ./test/check`: three million attempts in 12 s, under a profiler. A record takes 41
bytes an attempt (gob and zstd, so no format of our own).

## Showing that it can fail

`test/check` has a fake service that is as stale and unreliable as each of the ten levels allows, and 24 bugs to
plant in it. Each level must pass its own check and fail a stronger one, and each bug must break the rule meant for it.

- **The generator hardly tested monotonic reads.** Under the race detector, a service that kept only
  read-your-writes passed as `monotonic-reads`. Clients take turns, so at a low rate one client's reads were seconds
  apart, longer than the fake's lag. Now some reads are repeated at once at any site (`Mix.Rereads`), and the fake
  lags by tickets rather than by time.
- **An open loop can bury its own test.** One run of these tests never ended. Stopping the process for 6 s reproduced
  such a hang: the backlog used up the open files, and retries kept it from draining. `MaxInFlight` now follows the
  limit on open files, the tests set it low, and the same pause passes.
- Go's transport resends a request with an `Idempotency-Key` when a reused connection breaks, which would leave an
  attempt out of the record. It does not if the body cannot be rewound (`TestEverySendIsAnAttempt`).

## Sending on time

The pacer sleeps with `nanosleep`, because Go's timers round up to a millisecond. Against bare Quaystall
(`driftload run --bare --rate R --for 6s`), it sent late at p99 by 0.5 ms at 6,000 requests/s and 1.2 ms at 12,000. At 20,000,
where the app was saturated, it was 43 ms. Clients back off from 20 to 250 ms instead of obeying `Retry-After`,
whose whole seconds would hide how soon a failover ends.

## Quaystall by itself

The first version looked fine under four closed-loop clients, and collapsed under the open loop at 6,000 requests/s.
`perf` showed why. All rows are with syncs off and a database of 1 GiB, one run each:

| | Read p99 | CPU for 36,000 requests |
|---|---|---|
| first version (under `perf`) | 1,149 ms | 40 s |
| without SQLite's memory statistics, which take a global lock | 6.7 ms | 33 s |
| and a lazier garbage collector | 2.3 ms | 22 s |
| and no new query plan for each value of a parameter (under `perf`) | 2.1 ms | 19 s |

Wrong guesses: SQLite's sorter, and glibc trimming its heap. Neither made a clear difference. With real fsync it holds
6,000 requests/s with a write p99 of 231 ms, so that is near its limit. It writes 48 to 52 KB a booking (`wchar`, less
an estimate for HTTP). Seeding took 19 s for 1 GiB and 83 s for 3 GiB; 8 GiB is estimated at four minutes. `gzip -1`
shrinks the first 300 MiB by 2.4%.

## The hostile apps

Four of them (`cached`, `mmap`, `renames`, `slow`) share one protocol: write a checksummed record, then raise a
counter in another file, with the stall's head in a third following one booking later. It needs no repair at
start-up, so a reader writes nothing, and a copy that takes one of those files two bookings early is reported as torn.
Each app, Quaystall too, passes the checker through 40 kills under load (`go test ./test/apps`).

## Streams

The clients and rules for streams and for queued writes were written from the promises alone, before the code that they judge.

The test apps announce each booking on every stream, from memory, the moment that it is in their files. They number the
messages of each stream, and take bookings over the WebSocket too. One message in 128 is 80 KiB in three frames, so that a
stream can end within it. A booking sent over a socket is recorded as an ordinary write without a key, so the old rules apply
to it. A separate record and checker would have had to state them again.

| Promise | Test |
|---|---|
| no message shows what is rolled back | each message's booking is in the final history |
| none is doubled or out of order, and nothing reconnects in silence | the app's numbers come as 1, 2, 3, … |
| a reply means saved; a client's bytes arrive at most once | the rules for writes; and what ran of a socket's bookings is a prefix of what was sent, in order |
| 1012, between frames | the WebSocket library saw that close frame, unless the gateway itself died |
| a failover closes a stream | at the end, every stream that is still open shows the closing write |
| a read reflects a message | at any site, with the token from the stream's head, while the stream is open and after it has ended |

A killed gateway can send no close frame, so the checker has to know whether it lived. The health probe cannot say, since a node
may restart between two probes. Each stream therefore keeps a second, idle connection to its gateway. If that still answers afterwards,
the process is the same. Clients do not abandon a silent stream, because a paused primary that wakes is the one most likely to send what it should not.

## Queued writes

A queued write, its retries and the inquiries at its `Location` share one number in the record. A run ends by waiting
for `driftwell queue` to empty, asking at every `Location`, and saving what is listed. Listings are matched by their bodies, which tests that those are kept.

| Promise | Test |
|---|---|
| every 202 ends as one run, or is listed | it is in the final history once, or its `Location` gives the app's refusal, or it is listed |
| a 503 has no effect | a write that was only ever refused has not run, is not listed, and has cost no other request its key; a fifth are never retried |
| `Location` is true | an answer there matches the history, a 409 matches the listing, and it is never 404, nor 202 at the end |
| it tells another caller nothing | strangers, with another `Authorization` or none, get one and the same refusal whatever the write's state |
| a reused key runs once | one keyed write in twenty has a rival with its key, sent at the same moment to any site; at most one runs, and the other is listed |

A service that listed everything as in doubt would satisfy the first rule. So a run needs a least number of writes that ran, and
the test of a cut-off continent, whose primary meets no fault, allows none in doubt.

`TestPlantedBugsInStreams` and `TestPlantedBugsInQueuedWrites` make 17 and 22 changes to two short records, each of which must break its rule.

## What those rules found

**Bugs planted in the real program,** with `go build -overlay`, one run each. The first three met
`TestStreamsKeepTheirPromisesThroughAMoveAndAFailover`, and the others a continent that was cut off for 10 s.

| Bug | Rules broken |
|---|---|
| a stream's bytes do not wait for their commit | `saved`, `never-rolled-back`, `write-order`, `reads-follow-stream` |
| a gateway ignores that the client has a stream | `reads-follow-stream` |
| a WebSocket closes with 1001 | `closes-cleanly` |
| the second holder confirms a write and does not keep it | `runs-or-is-listed` |
| a holder delivers with an altered key, and drops what the ledger turns down | `runs-or-is-listed` |
| a `Location` is not bound to its caller | `location-is-private` |

**One real bug,** in the first minute: [queued writes were delivered to readers, and lost](bugs.md#gateway-a-queued-write-could-be-delivered-to-a-reader-and-so-lost).

**Two mistakes of the tests' own.** Each failed two runs.

- A write was reported as lost. Drawing the workload again from its seed showed, both times, that it was one that the app turns down, and that only its twin
  had got the 202. Nobody asked at a twin's `Location`. Now its client does.
- Between storms the test waited two minutes for the older writes to be delivered, while new ones kept coming. With the `renames` app on a machine whose CPU was
  fully used, delivery yielded to the live load and the queue grew to about 3,000. Nothing promises otherwise. The test now makes no new queued writes while it waits, and
  demands that the queue keeps shrinking until it is empty. The first of those seeds then passed, but took seven minutes.

**The runs,** on several commits, since the code was still changing. Those with queued writes are the ones after both corrections.

| | Runs | Faults | Result |
|---|---|---|---|
| `make soak-streams`, in rounds of at least 3 to 15 faults | 78 rounds | 1,016 | no violation |
| `make soak-queue`, likewise | 44 rounds | 540 | no violation; in the 28 longest, 58 of 52,899 accepted writes were listed as in doubt, and none expired |
| `make soak-continent`, ten minutes | 2 of each of its 3 cases | | no violation; Asia took about 4,900 writes in the first half, and then 4,500 with a spare node and none without; none ended in doubt |

**Waits,** as medians of one run each, on a quiet machine of 8 cores that ran all three nodes and the clients:

| | Beyond the floor | The bare app | Target |
|---|---|---|---|
| `make bench-streams`: 10 of 1,000 streams hear each of 400 bookings a second | 4.9, 6.5 and 5.1 ms | 0.8 ms | 10 ms |
| all 1,000 hear each of 10 | **29 ms, and then 19.2, 16.8 and 17.0** ([why](streams.md#what-it-costs)) | 5.1 ms | 10 ms |
| `make bench-queue`: a 202, at 2,000 a second | 2.9 and 1.9 ms | | 5 ms |

The second shape was first reported as far below zero. The closing retries of old writes had been taken for their first sending.

## What the checker cannot see

- Bookings from before the run are not listed. Reads must only agree about them, and a read from before the run's
  opening write is checked for order but not for content.
- An effect that comes after the closing listing.
- One run has one level and one clock. Runs on several machines may share a service, but each is checked alone.
- Whether a slow client stalls others, and how a stream treats bad frames: all of these clients are quick and well behaved.
- A queued write whose gateway's machine has restarted, or whose key is forgotten. The nodes of a development cluster share one kernel, so after a power loss they still have its boot clock,
  and no storm lasts for a key's lifetime. Tests on a fake clock cover [both](queued-writes.md#age-without-a-wall-clock).
- A queued write's 503 that took effect, if a retry of it was then accepted.
- How long IDs are remembered, beyond the length of the run; and whether weak levels *keep serving* in a partition,
  which shows in the reported waits but is not a rule.
