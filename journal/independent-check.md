# An independent check of the promises

[test/load](../test/load) and [test/check](../test/check) were written beside the product, and could share its blind spots. So
the promises in [docs/guarantees.md](../docs/guarantees.md) and [docs/reference/http.md](../docs/reference/http.md) were also checked with another app, other
clients and another checker. Those are not in this repository. They share only the development cluster with it.
A later check of the same kind is: see [test/promises](../test/promises/README.md).

## Method

The app logs the ID of each **attempt** that takes effect, so a 503 is judged for that attempt and not only for its key. It also audits
its own files in each read. Its stores were a plain log, SQLite with and without WAL, random file operations, and a mapped file beside
renamed ones whose contents follow from the length of the log.

Clients abandon attempts, retry elsewhere, send twins, send no key, reuse others' keys, and close only their sending half. Bodies
reach 12 MiB. Ten clusters of four or six nodes cover f of 1 and 2, all three values of `readers`, and four levels at once.

A fault strikes the primary two times in three, and with f of 2 usually a second node too. It is a kill, a clean stop, a power loss, a pause, isolation,
a cut or flapping link, a hung disk, an empty or old disk, a blackout with old disks, or a crash of the app. Most are
aimed at a handover, a deploy's switch, a surge of writes or a waking service.

**The check can fail.** Each run plants ten faults in its own record, one at a time, and each must be reported. It also found a product whose
standby skipped its last refresh, and one whose lease was ten times too long. It missed that lease at first, when nodes were
only paused or only isolated. It takes both at once, so that the old primary wakes and nobody tells it.

## Result

At the commit "sim: give leaders old mirrors without the catalog, and check that the recorded voters are kept" (4e6c2bb):
1,012,834 attempts, of which 158,089 wrote, met 386 faults, 132 moves, 55 deploys and 54 surges. Primaries started on a standby 334 times,
and copies away from the primary answered 95,704 linearizable reads. The verdicts are for these runs: [open.md](open.md) has defects that they do not reach.

After the last two fixes (5a10eb2) the same ten clusters ran again, more briefly: 356,777 attempts and 141 faults, with the same verdicts.

| Promise | What was judged | Verdict |
|---|---|---|
| Saved | Every answer, at every level, shows a prefix of the final log. The app's files are whole, and the copies are identical. | held |
| Consistent | `linearizable` reads, also at copies; `session` reads; `bounded-staleness` at 1 s; the order of writes. | held |
| At most once | One effect for each key; identical replays; `in-doubt` is final; another caller gets nothing. | held |
| Never wrong | No attempt that got a 503 or a 422 is in the log. A cut-off copy serves the weaker levels, and refuses the others. | held |
| HTTP | Only documented errors; a token on every answer; `Retry-After`; 400, 404, 413 and 501; health fails within a second of isolation. | held |

## What it found earlier

- **A 503 for a write that ran.** A client that closed its sending half was told `client-left` while one of the gateway's attempts was
  pending. This was found by reading, and then seen once in 340,000 attempts. It is fixed, and held by `TestNoRefusalForAClientThatHangsUpWhileAProbeIsPending`.
- **Browsers got errors as JSON.** They now get a page: `TestAClientThatPrefersHTMLGetsErrorsAsAPage`.
- An app that closes a write's connection and goes on working can have an effect after `in-doubt`. That is now among the stated limits.

## Not covered

Each cluster ran on one machine, with tens of megabytes of state, for four to eight minutes. Not tried: f of 0; more than f lost, and `recover`; former
members that return as a group; loss of the catalog; full, failing or rotten disks; clocks; the expiry of keys and a full ledger; backups; HTTPS and HTTP/2; tenants;
and readers of apps that write in the background, which have [a known defect](open.md#promises-and-availability). The six levels that are served as `session` were not run by their own names.

## An attack on readers

A later attack, at 710029b, began from the code of `reader`, `tamper` and `capture`. Its app and clients are not in this repository either.

The app keeps a list of numbers, and has a background job that appends random ones, either every 900 ms or whenever it finds work in the list. Every answer must be a prefix of the final
list, a session must read its writes and never go back, and no write may be lost or run twice. Some writes pause half way, stream their answers, or crash the app half way.
Each of twelve stores ran with both jobs and both kinds of reader, on three nodes, through a move, a power loss of the primary and an isolation.
In all, 9,401 writes were saved and 190,567 reads answered, 98,531 of them away from the primary.

| Store | Wrong answers |
|---|---|
| A mapped file, kept or mapped anew for each request | 0 |
| SQLite with WAL, with WAL and `mmap_size`, with a rollback journal, and in a sidecar | 0 |
| bbolt, and LMDB with a writable map and `disposable: [lock.mdb]` | 0 |
| A log that is appended to, and one that is renamed into place | 0 |
| A file for each number, a mapped count in a second directory, and a trace in `scratch` | 0 |
| A log under `flock`, with an undo journal that the next start rolls back | **39, all from live readers** |

No answer showed a reader's own change. The 39 showed [a write that a crash had cut short](bugs.md#primary-a-live-reader-showed-a-write-that-the-apps-recovery-then-rolled-back), although `driftwell check` recommends
live readers for that store. With a start that takes a second, 162 of 763 answers did. After the fix there were none in either run.

Below the cluster, a process walked a new following mount while it advanced, so that its first lookups raced the move. After each of 885 such advances the mount equalled the volume.

### The two admitted cases

[open.md](assumptions.md) had two cases from reasoning alone. Both were built, and both gave wrong answers on a cluster.

- **A job that runs only at start-up,** and writes the same bytes each time, showed its entry from a snapshot reader. This is the tenant's word being wrong, since a second instance does not answer as the primary
  does, and `driftwell check` said so. Forbidding all writes at start-up would close it, and would end readers for every app with a pid file.
- **An excuse that goes stale** breaks the promise itself, since the tenant's word was true. Both apps format a mapped file at every start until they are set up. One then has a job that publishes a draft by
  copying a word, and a live reader showed its own publication. The other then moves between two files at each start, and a snapshot showed its own random entry. In both the job was set off by a read, so that only the reader ran it.
  Excusing none but declared files is the only simple rule that closes both, and would make every service on SQLite with WAL declare its `-shm`. For snapshots alone, a reader could repeat the experiment
  whenever its start has made the file or changed any other. That would triple the starts of an app with a pid file. A snapshot now [repeats it](tampering.md#snapshots) if it stores after its start-up. The live case is open.

### Read, and not reproduced

Reading `primary/unfinished.go` and `container/retry.go` found no lost write and no second run. The clients above retried streamed writes, but no app of theirs was started again beside a sidecar.
These suspicions remain, all about live readers and an app that recovers only at its start:

- A background job that holds no lock on a regular file under `state` can be shown half done, and so can be rolled back afterwards. A lock on a directory or in `/tmp` is not seen.
- If a job does hold such a lock, a cut can fall between the app's death, which frees it, and the news of that death. So can one at a new primary whose recovery takes no lock.

Spare containers and standbys took part only as the moves and failovers happened to use them.

## An attack on second groups

Somebody who had written none of it attacked rosters, drawn incarnations and the abort of a dead node's mounts, at 25ea2c2. The first question was whether they can harm a group that is the only one.
No schedule was found in which they stop such a group or lose one of its writes. The promise that former members never displace the present group does not hold once they have formed a second group.

In `test/inprocess`, former members formed a second group out of the catalog's reach, and lost power one at a time, from 0 to 10 times. Then all links were mended. The present group and the catalog were sound throughout.

| Power losses in the second group | Outcome, in 22 cases |
|---|---|
| 0 to 5 | The present group went on. But in three cases the second held a present voter's ID, and dropped its copies without a warning. In other runs of that schedule it went on serving. This is [fixed](bugs.md#roster-one-restart-could-hide-a-second-group). |
| 6 to 8 | **The second group took the service and the record** in three cases of six. The present group's copies were set aside. |
| 9 or 10 | It always did. Once the two shared an ID, and the present group's copies were dropped without a warning, which had the same cause as above. |

Rosters cannot prevent that, since a group that has given out more IDs looks like a later one. They were kept, because before them the longer log won and nothing was set aside.

| Also tried | Result |
|---|---|
| A backup is cut off and replaced, and each voter then loses power in turn | Nothing, unless the whole group had restarted earlier. Then the backup set its copy aside and raised a false alarm. The service went on. |
| 20,000 new seeds of `TestFormerMembersNeverReviveTheGroup`, from 757732703293 | All passed, with 3,974 whole groups of former members, and no member gave way. The simulation forms no second group, and would let a member that gave way keep its disk. |
| 2,000 further seeds | Seed 71143198230 left a service with f = 0 waiting for ever. That had nothing to do with rosters, and is [fixed](bugs.md#group-a-lone-voter-could-wait-for-ever-for-the-log-of-a-member-that-it-had-removed). |
| Four deletes, deploys and moves under load, with two of four nodes at ee1446f | No request failed, and the copies were identical. |
| A snapshot whose job stores at start-up into a file that is no longer disposable | It showed its own store. That case is [fixed](bugs.md#tamper-an-old-experiment-excused-what-a-snapshot-stored-while-it-started), and a narrower one is [open](assumptions.md). |

The rest was only read. While a record survives, a name's incarnations grow whatever the clock says. A wrong clock matters only after the record is lost, when it can give the name to the older service.
`recover` and queued writes showed nothing beyond what [open.md](open.md#former-members) lists. Mounts are aborted only if a thread with SIGKILL pending has them within the directory, each node has a mount namespace of its own,
and a mount's number cannot be used again while it is listed there.

## The second check

This began from the code of f6a7cb2, with a third app, clients and checker, which use only the `driftwell` command and HTTP. The app keeps a hash-chained log, and an undo file that its next start rolls back.
Every answer must show a prefix of the final log. Writes whose fate is open are sent again at the end, so an effect that was saved without its ID would run twice. Each run also plants eight breaches in its own record, and must find them.

| Schedule | What happens |
|---|---|
| Live readers | Storms, with impatient clients, reads at four levels, WebSockets, events, queued writes, and an app that crashes in mid-write. |
| f of 2 | The same with snapshot readers and no crashes, two nodes struck at once, and bodies of up to 20 MiB. |
| Abuse | Storms, with floods, one address's abandoned polls on read and write routes, and hanging writes until their client is barred. |
| Sidecars | Storms with snapshot readers. Apart from those, a sidecar dies in mid-write under live readers. |
| Expiry | Keys last 10 s. Holders are paused, cut off and powered off for longer, the catalog is down, and deploys shorten and lengthen the keys. |
| A full ledger; longer keys | Queued writes meet a ledger of 128 KiB. Or they wait briefly after a deploy has raised `keys` from 4 s to an hour. |
| `recover`; a name used again | Two of three members lose power, and return after the recovery. A backup is restored. A service is deleted and deployed again while its holders are away. |

A storm is a kill, a stop, a power loss, a pause, isolation, a cut link, an empty disk, a blackout or the loss of the catalog, often during a move or a deploy.

**It found three defects,** which are fixed: [a live reader showed a write in which a sidecar had died](bugs.md#primary-a-live-reader-showed-a-write-in-which-a-sidecar-had-died),
[a deleted service's queued writes were kept](bugs.md#queue-a-deleted-services-writes-were-kept-if-its-name-was-deployed-again), and
[queued writes were refused as too late after a deploy had lengthened the keys](bugs.md#reconcile-queued-writes-were-refused-as-too-late-after-a-deploy-had-lengthened-idempotencykeys).

With those fixes on top of f3fd74e, one run of all ten clusters broke no rule. It made 174,979 requests and saved 39,262 writes, through 138 faults of a node or a link, 23 moves and 16 deploys.
Primaries started on a standby 25 times. Copies away from the primary answered 25,405 reads, of which 5,111 were linearizable. There were 8,678 answers of 202, and 659 writes expired, all under short keys.
No write ran twice, none was dropped in silence, and none that got only 503s had an effect.

Not tried: a machine whose boot clock starts again, former members, faulty disks, mixed versions, tenants, HTTPS and HTTP/2. A 503 is judged only for a key whose every attempt was refused.

**The tests that 901dfba changed are no easier than its design warrants.** Three that it removed held mechanisms that are gone, and their replacements demand more. The full queue's count is still exact.
But the queue's tests use a stand-in ledger whose age never stands still and whose keys never change, which is how the third defect passed them.

## A review of the last fixes

Somebody who wrote none of them read the fixes from f3fd74e to 3dff542, and the tests that they changed.

**No defect was found in the adoption of a pending configuration, or in rosters that name their nodes.** An inquiry names only committed configurations, and any peer's report could already make a member adopt one.
The simulation seldom gets there, so for this review it cut the power of the leader, and usually of all nodes, right after a third of the catalog's records.
All 2,400 seeds passed, with 4,019 adoptions. Of those, 1,782 changed the voters, and 166 removed the member itself.

The fixes for sidecars, deleted queues, the ledger's age, unread bodies, start-up stores and threads were only read, and showed no lost write or wrong answer.

**One test had become easier:** with 120 connections, the attack on socket buffers tested the bar and no longer the share. It now uses 75, and fails without the share. The bound on an unaccepted connection rose because a sender can no longer shrink its buffer,
and that test still fails if `SO_RCVBUF` is let through. The other changes are warranted.
A second review agreed: ten connections take 3.2 MB, and 37 MB with `SO_RCVBUF`. The bound of 5.2 MB is what their buffers may hold, and the earlier 3.9 MB would now rest on how a kernel tunes them.

**A tenant could still [fill a disk with scratch](bugs.md#container-a-tenants-scratch-files-and-images-took-the-room-for-its-neighbours-writes).** Three nodes had disks of 16 GiB, with a file that left 420 MiB free and stood for that tenant's volumes and images. Its apps then wrote 205 MiB of scratch at each,
and a neighbour's writes got `503 full` for all of 70 s. It was the same when the tenant's members were shown the disk as one with 18 GiB there would be.
An app that looked up missing names without end, beside a working set of 48 MiB in 128 MiB, was not taken to thrash.

## After the fixes since 5eba9b2

`make promises JOBS=10` was run once at b2917a5, with new seeds, and took 8 minutes. Of its 79 scenarios 78 held. `swing` (seed 974565) broke P58, with five moves and new copies where four are allowed. That has since been [fixed](bugs/the-planner-chased-quick-swings.md).

Somebody who wrote none of the product ran those 79 again at 85bcca7, with the same result, and added 18. Three of those broke a promise there: `fork`, `host-moved` and `busy-export`.
All three are fixed. At af9f046 with [the fix for the first](bugs/a-recovery-made-queued-writes-expire.md), all 97 held in one run with new seeds, which took 27 minutes with three at a time.
They all held again at ae36bd65, after the reviews of those fixes, in one run with new seeds on a busy machine.

At 098a227b all 97 held again, in one run with new seeds. Somebody who wrote none of the product then added 23, for the promises that were checked in part, for four that the list lacked, and for operators at work amid faults.
`erasure` found that [a drained node kept a service's entries](bugs/a-drained-node-kept-a-services-entries.md), and 18 held. Three were at fault themselves:

- `hostile-code` took a directory that the image had made for the machine's, and `hostile-network` did not wait for a peer's greeting.
- `restore-struck` made writes between its backup and its delete.

`keys-shortened` was first taken to be at fault too, and was given keys of a minute. A review found that [the system was](bugs/a-write-that-could-not-run-was-said-to-wait.md), and put the scenario back.
It upheld the other three: the first still looks for the secret and for a node's directory, the second still demands that TLS refuse it, and the third lost only the writes of its own probe, made after its backup.

Three bugs were planted in the program, and each failed a scenario: answers that leave before their commit (`means`), a sleep that ignores files outside `state` (`outside-state`), and an app's `Driftwell-Queued` that gets through (`posing`).

The runs in the rest of this section were on work after 098a227b whose commits were later folded into one, so the history lacks the commits that they name.

At 17153671 all 121 held, in one run with new seeds, which took 13 minutes with eight at a time. The examples passed as a tenant's services at 930098d6.

They all held again at 542e8ac6. Four testers then spent an hour each on that commit, with checkers of their own: on the core, on clients and apps, on the operator's tools, and on every promise.
None of their random faults lost or doubled an acknowledged write, but their aimed cases found about twenty bugs, most of which took plain use or one fault. Other testers attacked each batch of fixes, and found about twenty more, many of them in those fixes.
[The entries](bugs/README.md) say who found which. One of the testers added 17 scenarios, with sites of several nodes and faults that overlap.

At bfe61272 all 138 held, in one run with new seeds on a busy machine, and `make upgrade` passed. So did 10,000 new seeds of the service's and the former members' simulations, and 1,000 of each of four others. The soaks and the examples have not been run on that code.

Three new testers then worked on ed1fa672: on the core and the promises, on clients, and on the operator's tools. Again their random faults lost and doubled nothing, and their aimed cases found 24 bugs.
The worst let two groups acknowledge writes after a recovery, and ran a keyed or a queued write twice after members were restored. Seven more testers attacked the fixes, and the fixes of those.
They found eleven bugs, most of them caused by a fix. The last two, and what is left of the others, are in [open.md](open.md).

At a1e8098e, on a busy machine, 137 of the 138 scenarios held. `storm-sites` (seed 390826) broke P47: a site was struck within milliseconds of a promotion there, which is [a known issue](bugs/two-voters-stayed-at-one-site.md). Nothing was lost.
All 138 held at 8d215812, with new seeds. `make upgrade` and `make test-examples` passed at 8060023d. The tutorial and the start of the demo were followed from a clean clone. The soaks and `make moves` have not been run on this code. Five of the simulations passed 1,000 seeds with the change to relays in elections.

That work is 0e817de3 in the history. Three new testers spent up to an hour on it. One ran all 138 scenarios, of which `swing` broke P58 on cores that were fully used, and held when its seed was run again. That was not traced.
Their own storms, with over half a million requests, lost and doubled nothing. Their aimed cases found 13 bugs: four that lost data, five wrong answers and four refusals. Ten more testers attacked the fixes, and those of the known issues.
They found several more, most of them caused or left by a fix. What remains is in [open.md](open.md).

**All 138 scenarios held at 3610d36e, and again at df8a52f8,** each in one run with new seeds on a busy machine. [soak.md](soak.md#the-runs-at-df8a52f8) has the other runs.

One of the simulation's new seeds at 8976e76, 927257969173, never fell silent. A member failed just as it asked to fetch a copy, and the model stopped waiting for that turn, so never gave it back.
The real member always waits. The model now does too, and the seed is kept.

All 138 held again at db7d3388. Four new testers then found 13 more bugs: one that lost data, four wrong answers, and eight outages, refusals or leftovers. Their own storms lost and doubled nothing.
Further testers attacked each batch of fixes, and found that several had caused or left a bug. Those were fixed in turn, or are in [open.md](open.md). At 33547e0b 137 scenarios held, and the other is next.

`queue-clocks` (seed 717578) broke P42, P48 and P60, and the scenario was at fault. By chance a move needed a node's first copy, and so a new connection, while clocks were three years back, before the certificates' life.
[The guarantees](../docs/guarantees.md) except that, as they did at 5eba9b2. The scenario put the clocks right only after the move had waited for 120 s, so queued writes with keys of 30 s expired, as they may.
With that order of moves forced, db7d3388 failed in the same way. With the clocks put right after 4 s, the move ended and nothing expired.
Now the move at three years ahead, the last within the certificates' life, goes to the node that has no copy, if there still is one. No limit or claim has changed, and every run makes a first copy while clocks are stepped.
A review confirmed the cause, and put this in place of a first draft that could make that copy with the clocks right. That seed and three others held.

## A review of checks that had become easier

Somebody who had changed none of these read each against its earlier form.

| Check | Verdict |
|---|---|
| `BenchmarkCost` accepted a run with one write, or one read. | Put back. Only the run of reads alone may have few writes, and the reverse. |
| `TestThePrimaryFollowsACrowdAndSaysWhy` allowed any second copy. | Narrowed. It must be the one for the other western site, whose clients ask from the start. |
| `BenchmarkOverload` fails over at 80% of the capacity that remains. | Warranted. 80% of three nodes is 120% of two, which must be refused, while that row allows no refusal. |
| No test asserts that a restarted reader keeps its cache. | It does not keep it. Since 9b87549 the old reader answers while its successor starts on a mount of its own, and the test that replaced this one checks each of those answers. The cold mount is a missed speed in [open.md](open.md#failovers-and-moves). |
| `BenchmarkMove`'s excuses | Put back by f4314bf: as at ee1446f, no request that is due after the fault is excused. It [misses that row](fixes-cost.md#a-move-and-a-power-loss). |
| The examples' repeated `GET` | Warranted as f4314bf left it. A `GET` that is a write may be in doubt only if its attempt overlapped the power loss, and what it shows when repeated is judged as before. |
| The group's scripts, and the tests of inquiries | As strict. Indexes rose by one for each restart's entry, and each way to go on now needs more. An empty catalog vouches with a whole list of nodes, which is the new rule. |
| The tests of two groups | The one in one process had lost its demands for a warning and an event for each copy that is set aside. Both are back. That of the catalog rightly demands a noticed fork in place of a winner. |
| `make unit` leaves out three tests of forks. | `make e2e` runs them, but nothing did under the race detector. `make soak` now does. Its longer timeout judges nothing. |
| b2917a5, the lock on the list of nodes | It changes no step and no demand. |

## With the write log as the default

Somebody who wrote none of the product ran 87 of the 166 scenarios, with new seeds, those with failovers, moves, copies and readers first. Four of them ran twice.
Of the 91 runs, 90 held and none broke a promise. `queue-expiry` was stopped for lack of time. The 90 made 1,489,907 attempts, with 215,527 saved writes and 449 faults.
They were spread over five builds, from e6a830cf to ef42e8a1, and only about 25 ran on the last. Eight to fourteen ran at once on nine cores, so their waits say nothing.
The 79 that did not run include nine storms, `overlaps*`, `hostile-*`, `lasting-*` and `vouch*`.

| New scenario | What it does | Attempts in each run |
|---|---|---|
| `instances` | Five gateways race to make each of 48 keys, through power losses, isolation and deploys. Every rule judges each key. | 7,580 and 6,382 |
| `storm-port` | A storm, with a port under `hold: output`, on which clients got 8,189 replies and 201 resets. | 71,000 |
| `noisy-hosts` | A stalled voter lends its vote, and a fault follows. The vote passed in all eight rounds. | 29,541 and 24,008 |

Three runs of their drafts are not counted, and each was the scenario's mistake. One spec gave instances queued writes, and was refused.
One run reported P34, because the rule did not know the documented 404 for a read before a key's first write. Such a read must now have begun before the key's first answer.
In the third no vote passed, because another site was as near as the stalled one.

Six older scenarios could pass without meeting their mechanism. Such a run is now inconclusive, and `large-bodies` breaks two downloads on purpose. All six met theirs, and held.

Three promises have been narrowed since they were first written. P129 still runs a job at most once for each time, which is all that was asked of it.
P152 holds once the deploy has succeeded. P154 does give something up, and [open.md](open.md) lists it.

## Syncs, calls, schedules and stops

No scenario had covered these. Their first runs, at 5ac0df34, shared three cores with two or three other clusters, so their waits say nothing.

| Scenario | What the record had | Verdict |
|---|---|---|
| `storm-sync` | 3,981 replies and 207 resets on a port with `hold: sync` | held |
| `sync-isolated` | A primary that is cut off, under each of six means of syncing | held |
| `sync-omitted` | The same without syncs, as a control | 69 of 611 saved writes were lost, as they should be |
| `storm-calls` | 6,220 private calls that arrived, and 423 writes of another tenant's that tried to call | held |
| The same, on a build that holds no call | A control | 16 calls showed lost state, and 13 writes began twice |
| `storm-grpc` | 656 whole calls, 99 that were interrupted, and two that were refused | held |
| `storm-schedule` | 314 runs, of which four were interrupted | held |
| `storm-attributes` | 9,739 writes, each partly in an extended attribute | held |
| `stopped` | 5,496 refusals, through three faults | held |

Two drafts reported breaches that were their own mistakes. The client of `storm-grpc` sent no token with a call, and then took the response's for its session (P17).
The app of `sync-isolated` wrote a file as it started, and so rightly lost its readers (P73).

**`undo-interrupted` found a service that stays down.** The power failed after the restore had begun a new group, and before that had a second voter. [open.md](open.md#the-archive) has the cause.
The documents say to repeat the command with `--force` if it asks for that, which the scenario never did. It now does, in that one case, and `undo-stranded` makes the case certain.
After the forced restore no write ran twice, and all 275 that had been undone were told so.

**The exception for instances was too wide.** They may issue no token because their session reads are linearizable, but no rule checked those reads for that. P16's rule now does.
That a key is never unknown after its first answer was a claim of one scenario's. It is now a rule, with a planted breach.

**The simulation of noisy hosts had stopped demanding a gain.** When [flights became rarer](fleeing.md), its bound of half as many starved writes was dropped, and all the others allowed equality.
Nodes that measure now have 0.71 of the starved writes and 0.87 of the p99, and the test demands 0.75 and 0.9.

## The check of 0.5.0

Somebody who wrote none of the product compared the manual with [the list](../test/promises/promises.md), added P300 to P315, and widened five others.

**`make promises JOBS=5` ran whole at 3d7cef47,** with new seeds. Of its 182 scenarios 181 held, with 2,436,982 attempts, 375,518 saved writes and 945 faults. No write was lost or doubled, and no read was wrong.
It took 69 minutes on ten cores, which up to four more clusters shared. So its waits say nothing, and `seconds.txt` gives only an order.

`overload` (seed 986769) broke P57: it served 518 writes where half of 1,153 are demanded. That bound takes a write to cost only the app's pause of 20 ms, but those cores were so full that a write took 111 ms before the flood began.
The same program served 561 of 894 on three less busy cores, and 04b2055a served 593 of 852 on idle ones. That points to the host, and does not prove it: the app's own time was not recorded.
No bound has changed. The scenario is now played last, when the others are ending.

Nineteen scenarios are new. The table counts their runs on 3d7cef47 and later commits up to 04b2055a, each with a new seed. The 27 that held made 800,661 attempts, with 98,956 saved writes and 314 faults.

| Scenario | Held | What it met |
|---|---|---|
| `storm-layer`, `storm-layer-split`, `layer-to-state` | 2, 1, 2 | A store that is wholly or partly outside `state`, and power losses during the deploys that move it there |
| `storm-outside`, `storm-outside-log` | 2, 1 | 3,308 to 5,185 calls in a run, a third of them by DNS |
| `storm-prompt-live`, `storm-prompt-snapshot` | 1, 1 | At least 22 and 282 commits that did not wait for the running writes |
| `storm-auto` | 2 | 1,991 and 1,240 reads of the log that copies served, and logins that were only in memory |
| `storm-post` | 2 | Thirteen kinds of write in the form of GraphQL or JSON-RPC, each sent twice |
| `cache-copy`, `slow-copy` | 2, 1 | 1,446 and 1,637 reads from a cache. No metric shows whether `slow-copy` met a hedge. |
| `dozing` | 2 | Seven dozes in each, of an app that answers from memory |
| `clean-stops`, `clean-stops-f2` | 1, 1 | Old disks from a clean stop, with and without a reboot |
| `shedding`, `node-moves` | 2, 1 | A power loss during the move. A second run of `node-moves` was stopped for lack of time. |
| `strained` | 1 | Two earlier runs were inconclusive, on cores that were over 65% busy, where no neighbour offers to cover. |
| `request-record` | 1 | An earlier run found that [a deleted service's requests stayed](bugs/a-deleted-services-requests-stayed.md). |
| `storm-migrations` | 1 | An earlier run found that [a job made a bad release last for a minute](bugs/a-job-made-a-bad-release-last-a-minute.md). |

Six runs of drafts failed by their own mistakes:

- `storm-layer` ran as a tenant, and its app used `sendfile` between two files, which tenants are denied. `storm-layer-split` is now the tenant's.
- `storm-layer-split` looked for an export's layer under `app`, and not `_app`. The manual had not said which, and now does.
- `storm-outside` did not give the nodes its name server. So lookups timed out, writes were still open at the bound, and it read the outside's log before those had run.
- `shedding` had one service, and one that is nearly all of its node's CPU is never shed. That holds even if the trouble is the disk, as the manual says. It now has a busy neighbour.
- `request-record` once confined its control to sites that keep no path, and once expected a name to pass to another tenant, which it never does.

**Not run:** `make promises-scale`, and any of the new scenarios on a program with a planted bug. Their rules do find the breaches that are planted in each record, but their claims have no such test.
No scenario sheds for CPU or memory, fails a release that has called out, or interrupts a start that has taken its save into memory. Go tests cover those.

**On the last code.** `make promises JOBS=18` at 8d5db644 took 18 minutes on 32 cores. **All 201 scenarios held,** with new seeds, over 2,874,438 attempts and 1,169 faults. Since then, only the planner's wait for an absent copy has been taken out.
