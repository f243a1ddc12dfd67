
## wal: a log that had filled its disk could not be emptied

Dropping entries takes a record, and there was no room for one, even after reopening. Found by
`TestFullDiskFailsLoudlyAndCanBeEmptied`, which is also its regression test. The WAL now holds a ballast file that
`Open` releases.

## wal: rot in a Reset spliced two histories

When the record of a `Reset` had rotted, the log was rightly marked as damaged, but what it offered for recovery joined
entries from before the reset to entries from after it. Found by `TestDamageIsReportedOrHarmless`
(`-rapid.seed=14981414589664467934`, case 417). Regression test: `TestRotInAResetDoesNotSpliceHistories`.

## mover: a new witness was removed before it could answer, hundreds of times a second

A member counts as down until its first answer, so the step after adding a witness was to remove it as not needed. A
deploy with one node paused never finished, and added and removed the same witness 14,000 times in a minute. Found by
deploying and draining on four real nodes. Regression test: `TestANewWitnessIsGivenTimeToAnswer`.

## gateway: a scout wasted a round trip in a failover

A request that had gone to ask a member for the primary waited for that member's reply even after another had named the
primary. Found by `TestFailoverWastesNoTimeAndRaisesNoStorm`, which is its regression test, with
`TestLoneWriteAsksAllMembersAtOnce`. See [gateway.md](gateway.md).

## Containers left their node's control group on hybrid machines

In the v2 half of a hybrid machine, and in v1's `devices`, containers were put beneath the root and not beneath
their node. `dev pause` therefore did not stop them, and `dev down` left their groups. Found when `dev status`
listed no container processes during a run with faults under load.
Test: `TestContainersShareTheirNodesFate` in `internal/devcluster`.

## A cluster was ready before its nodes had saved each other's addresses

A node saves the catalog's records in the background. One that lost power just after `dev up`, with the catalog
gone too, came back knowing no peer and stayed unhealthy (1 run in 24 had saved one record of three). Listing
nodes now waits for the cache. Found by `TestFaultsOfProcesses`.
Test: `TestNodesKnowTheirPeersAsSoonAsTheClusterIsUp` in `internal/devcluster`, which catches it only on some runs.

## delta: the search read past the end of a window

Looking for a shifted array in the window's own output, near its end, panicked. Found by `TestRoundTrip`
(`-rapid.seed=10744578276115857205`, case 216), which still covers it.

## patch: the self-check trusted the encoder's cache

To save reads, the check decoded against the blocks that the search had cached, so a wrong block fooled both. Found by
`TestAWrongDeltaIsReplacedByPlainBytes`, which is its regression test. The check now reads its sources again.

## patch: the index forgot the cut that it had just been told of

When a table of the index grew, it dropped blocks past the end of their file as committed, which included all that an
uncommitted cut had appended. A copy of a fresh 12 MiB file took 1.9 MB. Found and covered by `TestLargeCuts`.

## volume: a resumed copy kept blocks that were not on the disk

After a failed sync the next attempt read the blocks back from the kernel's cache, found them good, and finished. The next
loss of power left a damaged volume (reported as such, never served). Found by `TestCopyResumes`, on a run in which the
disk failed during a sync. Regression test: `TestRestoreSavesBlocksThatOnlyTheKernelHas`. See [copies.md](copies.md).

## group: a leaving voter committed an entry that one disk could lose

While a change from three voters to two was pending, the leaving voter's acknowledgement still counted. The leader then came
back with an old disk, and the recovery went on without a committed entry. The first fix missed the case in which the leaving
voter is the leader. Both were found by `test/sim`, about once in 1,000 seeds. Regression test:
`TestALeavingVoterCannotCommitItsOwnDeparture`, and the random runs for the leader's case. See [rejoin.md](rejoin.md).

## group: three ways to wait for ever

A recovery took its bar from a learner, which could not stand. A crashed voter waited for a leader that could not commit
without it. A leader committed its own removal and fell silent, and its followers went on believing in it because its node was
alive. All were found by the demand in `test/sim` that a healed group takes writes, and are covered by its random runs only.

## group: a witness that had become the second copy could be dropped

It was not marked as needed until the floor next rose. The group was left with one copy, and lost it. Found by `test/sim`.
Regression test: `TestAWitnessThatBecomesTheSecondCopyIsKept`.

## group: a removed member that missed four notices went on answering

It kept its last leader and a copy that no longer moved. Now every member tells it until it replies. Found by `test/sim`, once
in 12,000 seeds. Regression test: `TestARemovedMemberIsToldUntilItHears`. The first fix skipped nodes that were down, and the
random runs then found a paused one that never noticed that it had been.

## group: one clean stop was proved twice

A run resumed by proof and crashed before its first sync, and the proof's holder came back with an old disk. Nothing was lost,
but a crashed member had its old ID. Found by `test/sim`, once in 12,000 seeds. Regression test:
the script `clean_stop`.

## gateway: a node with an empty disk answered without a session token

Until it has read the catalog, a node has no key to sign with, and handed back only the header that it was sent. A new
client or a browser got no token at all. It now hands back cookies too, or else a token that covers nothing. Found by
the checker in the first soak (4 rounds of 24). Regression tests: `TestAnAnswerForAnUnknownHostAlwaysCarriesAUsableToken`
and `TestADiskIsLostInABlackout`.

## consensus: a damaged log was replaced in silence

The member was rebuilt correctly, but no event told the operator that a disk was rotting. Found while looking for a
sign that flipped bits in the log had bitten. Regression test: `TestEachFaultAlone/rotten_logs`.

## reader: one refusal sent every session read overseas for 100 ms

A reader that was behind did not say which version it had, so the gateway took it to have none, and passed it by with
every read that carried a token. Found by reading the two halves together. Regression test:
`TestARefusalSaysHowFarTheReaderIs`.

## replica: a deposed primary refused bounded-staleness reads at once

As primary it had answered them under its lease and kept no record of that, so once cut off it knew of no moment at
which it had been current. Found by review. Regression test: `TestACutOffSiteServesWithinItsStalenessBound`.

## container: the first two containers of a node raced inside the cgroups library

On cgroup v1 the library finds two file names on first use, and keeps them in a global without a lock. A primary and
a reader that started together both wrote it. The runtime now makes that first use itself. Found by a soak round with
a `-race` binary (seed 13000); those rounds are its only regression test.

## devcluster: a power loss filled a disk that had been freed

Deleting the ballast was not synced, so a power loss brought it back, and the service rightly waited for room for ever.
Found by the soak (seed 14008). Regression test: `TestFillAndFree`.

## replica: a primary that could not start the app kept the lead for ever

An image was checked only when the node started, and nothing but a full disk made a live leader step down. So rot in
the image, or any other trouble on that one node, left the service down beside a sound backup. Found by reading the code
for what a flipped bit in any other file would do. Regression tests: `TestEachFaultAlone/apps` and
`TestAPrimaryThatCannotStartTheAppHandsOver`.

## reader: a store that never unlocks got no reader at all, and nobody was told

With `readers: live` on bbolt every cut had a write lock, so none was shown. Reads went to the primary in silence, and a
site that was cut off could not serve even `eventual`. Found by review. It is now demoted to snapshots after three
seconds, with an event. Regression tests: `TestRule2StoreThatIsAlwaysLockedGetsSnapshots`, `TestRule2LastingWriteLockDemotes`.

## primary: a failover in mid-write could hide the newest version from readers

If the last cut was taken while a write ran, and the next primary's app changed no file, nothing ever said that the
version was quiet. Found by review. Regression test: `TestAnInheritedUnquietVersionIsReportedQuietOnce`.

## primary: a key was replayed to another caller who was known only by a cookie

Found by the independent check. The fingerprint bound `Authorization` and nothing else about the caller. Binding cookies
always would refuse honest retries whenever an app rotates one, so the spec's `idempotency.caller` names further headers,
and the documents state the default's limit. Regression test: `TestAKeyBelongsToOneRequestAndCaller`.

## deploy: the files that an image has in its state directory were hidden

A new state began empty, where a new Docker volume begins as the image has it. Debian's DokuWiki keeps its plugins,
templates and empty data directories there. Found by reading that package while writing its example. Regression test:
`TestANewStateBeginsAsTheImageHasIt`.

## reader: an app that flushes a log on a timer seldom had a reader

PocketBase writes its request log every three seconds or 200 requests, which rightly ends a snapshot reader. Each end
counted as a failure, so the next start soon waited 30 seconds, and a gateway could wait four more before it tried the
new reader. Found by reading, after `make test-examples` could not read 650 notes at a backup in two minutes. That
failure also had a cause that is no bug: see [real-apps.md](real-apps.md). Regression tests:
`TestARefusalSaysThatAReaderIsOnItsWay`, `TestAReaderIsTriedSoonAfterItHasStarted`,
`TestOnlySnapshotsThatTamperBeforeTheyAreOfUseSlowTheNext`.

## gateway: a subscription to server-sent events held a place in the app until its deadline

It would have ended the reader that took it, and then held one of the primary's 256 places for reads. Found by reading,
with PocketBase's realtime API in mind. It got 501 for a time, and is now [a stream](streams.md).

## container: a process that had given up root could not open /dev/stdout

The pipe belonged to the image's user alone. Found by reading, and confirmed by its regression test,
`TestAServerThatGaveUpRootCanOpenItsOutput`.

## cgroup: on v1, a freeze that met an exec never finished

A thread in `exec` waits for its siblings to die, and frozen ones cannot. The app stood still for the two seconds of the
timeout. Found by a rare failure of `TestEachHierarchyAlone`. Regression test:
`TestFreezeCatchesAProcessThatIsReplacingItself`, which failed five times in five on v1.

## capture: on a busy machine, flock refused the lock of a file that was closed

With `readers: live`, a loop of open, `flock(LOCK_NB)` and close was refused 13 times in 160,000. The kernel releases a
file in the background, and the mount waited only 20 ms for that. A second run showed none, so the cause is inferred.
It waits 500 ms now. Regression test: `TestALockEndsWithCloseThoughTheReleaseIsLate`.

That was still a guess. In an emulated guest on a crowded host, `TestALockIsFreeThoughItsReleaseIsQueuedBehindWriteback`
was refused its lock, most likely because the writeback before the release outlasted the 500 ms. The grace now also lasts
until as many requests have been answered as there can be dirty pages.

## group: a transferee that had missed its peers' return could never be handed the lead

Followers hear when another member stops, but do not talk to each other, so one lost message left that mark for good. With
enough such marks a follower reported that it had no quorum, and every handover to it was dropped. Found by `test/sim` with
the real mover, once in 900 seeds. Regression test: `TestAHandoverSucceedsAfterARollingRestart`.

## mover: two copies at one site counted as two

The group counts copies by site and the mover counted nodes. It asked for ever to drop a copy that I7 still needed, and with
`copies` used up by the pair it never replaced one lost elsewhere. Found by `test/sim`, once in 100,000 seeds. Regression
test: `TestTwoCopiesAtOneSiteDoNotStandInForTwoSites`.

## replica: a primary that was deposed in the middle of a large cut failed for want of its log

It replays the committed parts. It read them together with the uncommitted end of the log, which its successor was replacing
(found by review; `TestReplayIsNotUpsetByAChangingTail`), and it tried even after its removal had emptied the log (found by
`test/sim`, 4 times in 100,000 seeds; `TestAPrimaryRemovedInTheMiddleOfACutNeedsNoLog`). Either restarted the member.

## primary: a write with a gateway's key could run again after `recover`

Keys of another incarnation were looked up among clients' keys only, but had been recorded among gateways' own. A client that
retried with the key from its 504 would have run a surviving write twice. Found by review. Regression test:
`TestAGatewaysKeyOutlivesARecovery`.

## replica: `recover` chose the longest log and not the latest

A deposed primary's uncommitted entries could outrank its successor's acknowledged ones, and the warning was silent about
those. Found by review. Regression test: `TestRecoveryPrefersALaterTermToALongerLog`.

## replica: becoming a witness under load could crash the member

The copy could be erased while the driver was in the middle of a batch, whose next entry then ended the stay. Found by
review. Regression test: `TestAnEntryForACopyThatWasGivenUpIsNoFailure`.

## replica: a primary that could not mount its state kept the lead for ever

It tried again five times a second while healthy copies stood by. It now hands over after five restarts in a row. Found by
review. Regression test: `TestAPrimaryThatCannotMountItsStateGivesWay` in `test/e2e`.

## app: one client's odd request made the app refuse everyone else's

After a method that it cannot parse, Webdis keeps the connection and answers 400 to all that follows. The connection
went back into the pool, and as the most recently used it took the next requests, of any client. Found by sending odd
requests to Webdis by hand. A connection is now closed after such a status, and after any error on a request with a
body. Regression test: `TestARejectedRequestDoesNotSpoilTheNext`.

## primary: one write that passed the quota restarted the app 45 times

Found by the independent check. Bytes in the page cache cannot be refused, so a request that took the state past
`resources.disk` failed the cut, and with it the primary. The gateway saw an unknown outcome and sent it again, for 20 s.
If such a write is in no cut it is now refused with 503 `full`, and if not it is in doubt. The app restarts once.
The first fix missed a write that the failing cut itself listed as running, as happens beside other clients; the second
independent check found that. The app still never sees
`ENOSPC`. Regression test: `TestAWriteThatDoesNotFitIsRefusedOnlyIfNoCutHoldsIt`.

## replica: verify waited 30 seconds for a copy that had just been found damaged

It went on waiting for its version from a store that had closed, and then blamed lag. Found by the soak's note of a
slow return to redundancy (seed 50008). Regression test: `TestAVerificationDoesNotWaitForACopyThatHasGone`.

## node: a crowd of clients stopped every member on the node

When writes fell behind, clients' connections took all 20,000 of the node's descriptors, and checkpoints failed with
"too many open files". Found by `BenchmarkBytesQuaystall` on an overloaded machine. The gateway now takes at most half.
Regression test: `TestClientsPastTheLimitWaitTheirTurn`.

## patch: a workspace for every CPU

A primary held over 100 MB of idle workspaces during a VACUUM. Found by `TestBoundsHoldThroughAVacuumAndAnUpload` with
`-full-size`, which is also its regression test. See [bounds.md](bounds.md).

## reader: a live reader that needed a lock to start waited a minute for one long since let go

It held the primary's read locks as they were at its version, and could not move on until it had started. An app that
takes an exclusive lock at start-up, and shared ones for reads, then served nothing at its site, cut off or not. Found
by a black-box check of the promises under load. A starting reader now lets go of what the primary has, and the primary
reports any release even if no file changed. Regression test: `TestRule4LocksThatThePrimaryLetsGoDoNotKeepAReaderFromStarting`.

## mover: a witness that was being given a copy counted as a lost voter

So the planner took the copy for a repair, and the primary stayed in Europe through America's morning until a slow copy
had arrived. Found by the main job on an overloaded machine. Regression test: `TestAPlannedMoveDoesNotWaitForACopy`.

## group: a large cut on a narrow link unseated a healthy primary

A follower with an uncommitted entry gave up on its leader after 3 s without a whole message. At 2 Mbit/s a 1 MiB part
takes 4.2 s, and the leader's pings wait behind it. No promise was broken, but the cut was lost. Found when a reviewer ran
`TestBoundsHoldBackABackgroundFloodOnANarrowLink`, which could also pass by way of that very failover. The wait is now
20 s, which only delays a backstop, since lost nodes and stopped members are noticed otherwise. That test now forbids an
election. Below about 0.5 Mbit/s the fault returned, so the backstop now does not apply while a message from the
leader's node is still arriving (`TestAnEntryThatTakesAMinuteToArriveUnseatsNobody`).

## admin: `move` failed when the node that it watched died

The move itself went on. Found by an audit of the commands under faults. `move`, `copy` and `node drain` now ask again
through another node. Regression test: `TestAMoveSurvivesAFault`, which now demands that the command succeeds.

## placement: a copy was dropped and made again every 12 seconds

At the limit on copies, one was dropped to make room for a better one nearby. That left its own site more than a region
from any copy, and a region's first copy outranked all others. Found by `make placesim` on measured round trips, as 11
copies in 10 minutes. Regression test: `TestRoomGoesToTheCopyThatItWasMadeFor`.

## placement: a swing across one wide continent went unseen

Both ends were near a site in the middle, so the busiest region never changed and copies were not paced: six in 10
minutes. Found by `make placesim` on measured round trips. Regression test: `TestAPrimaryThatSoonReturnsShowsASwing`.

## peer: a busy machine drowned in its own handshakes

While a connection was not up, another TLS handshake began every 200 ms, up to 25 at once for each peer. Short of CPU, none
then finished in time, and nodes never found each other. Found when the admin package's 13 small clusters started at once
under the race detector, at a load average near 100. Attempts now spread out to one a second once the peer has accepted
a connection. Held to four cores, that package then passed where it had failed (one run each). **On two it still fails**,
perhaps because the oldest attempt's 5 s timeout ends the younger ones too. `make unit` now also runs fewer tests at once.
In the same run the bare test apps' kill test timed out under a runaway backlog, which is now capped; running out of
files was possible there, but not observed. Regression test: `TestABusyPeerIsNotFloodedWithHandshakes`.

**The rest of it.** Handshakes that share too little CPU all take longer than any fixed timeout, and each timeout threw their
work away and began more. Spreading attempts further would have slowed every recovery from a partition, because a dialler could
not tell a busy peer from a dead path. Now it can: a server sends one line before TLS, which also carries the protocol's
versions. Every attempt but the first waits for that line, at no cost in cryptography. The one that gets it has a minute, and
the field to itself for 5 s, then 10, then 20. With `go test -race -c ./internal/admin`, and
`taskset -c 0,1 ./admin.test -test.parallel 16`, 13 and 12 of the 13 tests failed in two runs before, and none in one run
after. Regression tests: `TestAPeerThatIsSlowerThanTheTimeoutIsReached`, `TestAHandshakeThatStallsIsOvertaken`.

**And a second cause.** When that package had grown to 19 tests, four failed in two such runs: peers came up, and were then taken
for dead. Beats were counted so that a starved node would not blame its peers, but Go runs a timer's goroutine at once, while the one
that reads the pong waits in the global queue. Once a pong is overdue, each beat now joins that queue and times it, and is excused if
the wait was long, 24 times at most. All then passed, in three runs. A starved node notices a real death that much later. Regression
test: `TestOwnStarvationIsNotHeldAgainstPeers`, which failed 4 times in 4 without the change. The same runs showed a data race in the
admin API's overview.

## gateway: a reset could overtake a 413

A client that had asked for `Connection: close` and was still sending got a broken pipe in place of its refusal. Found by
`TestWhatAClientIsPromised`, which now tries a hundred times. The gateway drops the rest of such a body for half a second.

## archive: an export made a tenant's set-user-ID files

An app's root can make such a file in its state, where it does nothing. `export`, run as root, made it again with its owner and mode,
on the operator's machine. Found by reading. Regression tests: `TestRoundTrip`, `TestBadInputIsRefusedAndTheNeighboursGoOn`.

## image: a digest was enough to run an image

The store threw away the bytes of an image that it had already, so one tenant could have run, and read, another's. Found by reading.
Regression test: `TestPutChecksWhatItIsGiven`.

## ledger: a forged backup could take a node's memory

A restored ledger is a tenant's bytes. Its header and its answers were read whole, at whatever length a sparse file claimed. Found by
reading. Regression test: the seeds of `FuzzForgedLedger`.

## container: the node's first thread stayed in a container's mounts

With a user namespace, libcontainer sends a thread into the container's mounts and lets it die. The first thread cannot, so when it was
picked it held those mounts for good. `main` now keeps that thread. Found by the check for leftovers that ends each of the package's tests.

## replica: a bystander was told that the disk was full

See [tenants](tenants.md#bounding-what-an-app-writes). Found by filling a primary's disk under load. Regression test:
`TestOnlyTheAppThatFillsADiskIsToldThatItIsFull`.

## node: a stopping node closed its port on requests that it was still answering

After `--drain` it closed its listeners and then finished its requests. A load balancer whose health check is refused may take the
machine for dead and drop what it has in flight, as the load generator does. Requests usually take far less than `--drain`, so
`TestARollingRestartFailsNoRequest` showed this only with nodes slowed by the race detector: 146 attempts were dropped. The ports now
stay open, with the health check at 503, until those requests have finished. Regression test:
`TestAStoppingNodeAnswersItsHealthCheckUntilItsRequestsFinish`.

With such nodes, and a second cluster on the same eight cores, that test then passed once and failed once, in another way: 696 attempts
passed their clients' 5 s timeout. Both primaries had come to one node, and both handovers were made, one of them after 2.9 s. The
checker found no broken promise. Overload is the likely cause, as the median read waited a second in an earlier such run; it was not proved.

## primary: an answered write could be recorded as still running

A cut puts results into the ledger while it waits for other writes. One that had handed in its result, and lost the processor before it
left the gate, was then listed as running, which replaced its answer. The client got 200, and a retry 409 `in-doubt`. Found by reading.
Regression test: `TestAWriteThatIsSlowToLeaveTheGateKeepsItsAnswer`.

## primary: a retry across a deploy could be told that nothing had run

A fingerprint depends on `idempotency.caller`. After a deploy that changed it, a retry got 422 `key-reused`, whose advice is to use a new
key, and so to run the write twice. A retry is now also compared by the lists of the releases that the book remembers. A backup that is
restored with another list still has this fault. Found by reading. Regression test: `TestARetryOutlivesAChangeOfWhoTheCallerIs`.

## replica: a deploy and a failing primary could wait for each other

The deploy held the lock for handovers while it waited for a primary to drain. A tenure whose primaries keep failing takes that lock
before it starts another, so the service stayed down for as long as that member led. Found by reading. Regression test:
`TestADeployThatWaitsForAPrimaryHoldsUpNoHandover`.

## group: an unasked vote could be given twice in one term

A ballot for the next term is kept without beginning that term. If its sender then lost its disk, no report showed the term, so it could
resume in that very term and vote for another. It takes a lost disk within a partition, and no seed of the simulation found it. Found by
reading. Regression test: the script `early_vote`.

## primary: a backlog killed a slow app, over and over

The gate let in up to 1,024 writes, whatever the app could do. In one that did fewer than 200 a second, the last of them passed a
`request_timeout` of 5 s while they only waited their turn. So the app was killed, all of them were left in doubt, and their retries
did the same to the next. Found by [the soak](soak.md#the-round-that-was-slow-to-resume). An app now gets what it has lately finished in
a third of the deadline, and after a miss starts from one. The `renames` app with a tenth of a core, offered 360 writes and 240 reads a second for 50 s:

| | Writes | Longest wait for 20 | Kills |
|---|---|---|---|
| before | 41 | 64 s | 12 |
| bounded by its rate | 141 | 10.7 s | 6 |
| and starting from one | 702 | 5.0 s | 4 |

So an app that far past its limit is still killed at times. Regression tests: `TestASlowAppIsGivenNoMoreWritesThanItCanFinishInTime`,
`TestAfterAMissedDeadlineABacklogIsLetInGently`. [The same flaw](handover.md#a-cold-primary-and-a-backlog-that-never-cleared) kept every
cut from being quiet: `TestALongBacklogInASlowAppIsCutQuietly`.

## peer: one lost keepalive probe took a peer down

Probes began after 10 s of silence, and `TCP_USER_TIMEOUT` was 10 s too, so the kernel gave up on an idle connection as soon as the
first went unanswered. Losing the connection for messages ends the session, and an idle service could have changed its primary for that.
With 2% loss at one node it happened 14 times in six minutes. Probes now begin after 5 s, and it happened in none of three minutes.
Regression test: `TestAnIdleConnectionOutlastsSeveralLostProbes`, which checks only the arithmetic.

## status: a dead backup was shown as `copying`

That a member's copy was whole was known only from its own word, until the log's floor next rose. The leader now records it in the configuration
at once. A witness that was being given a copy was also left out of the voters that `Redundant` counts. Regression test: `TestANewCopyIsRememberedAsWhole`.

## primary: a key could be called stale on the word of a cut that was then lost

The ledger forgets old keys in a cut, and a lookup saw that before the cut had committed. Had it been lost in a failover, the next
primary could have run a delayed attempt with a key that had been given up. Found by reading. Regression test:
`TestAKeyIsCalledStaleOnlyOnceThatIsCommitted`.

## operator: an export or a backup failed if it met a handover

A node's refusal of a stream arrives at its first read, which came after the loop that asks the next primary. Found by exporting in a
loop during moves: 1 of 171 failed. Regression test: `TestARefusedDownloadFailsAsItIsOpened`.

## capture: a reader's opens waited behind its own busy poll

Soak seed 645102516, with four clusters on 8 cores: a live reader took over 5 s to read some 3,000 small files. It gave each open
a goroutine, which was queued on the processor where the server was waiting awake for the next request. On a crowded machine each
of that wait's yields also cost a whole time slice. Now an open is answered at once unless the mount is advancing, a hand-off ends
the busy poll, and a slow yield suspends busy polls for 50 ms. A first read of a small file, in a throwaway loop over 1,000:

| | idle | beside 16 busy loops, three runs |
|---|---|---|
| before | 320 µs | 2,800–3,600 µs |
| opens at once, and hand-offs end the busy poll | 136 µs | 290–1,000 µs |
| and a slow yield suspends it (**kept**) | 145 µs | 170–630 µs |

Doing without FLUSH saved a third of a warm read, but `flock` needs it. Regression tests: `TestAHandOffEndsTheBusyPoll`, and
`TestOpensNeverHoldUpAnAdvance` for the deadlock that answering at once must avoid. Nothing tests the suspension.

## primary: overload got the app killed, again and again

In the same round writes kept missing their 5 s deadline inside the app. The first guess, 256 reads ahead of each write, was one
cause of four, and mending it alone did little. Printing the gate's state twice a second showed the others:

- Room for reads now starts at 16, and falls back to that while a write is late (`TestAFloodOfReadsMakesNoWriteMissItsDeadline`).
- A write that another had overtaken took up no room, so an unfair lock let in 546 where there was room for 141
  (`TestAnAppWithAnUnfairLockIsGivenNoMoreWritesThanItCanFinishInTime`).
- The least room was 64 writes whatever the deadline, and the app was finishing 15 a second (the same test).
- A write that was turned back at the gate counted as finished by the app (`TestWritesThatAreTurnedBackEarnTheAppNoRoom`).

`-seed 645102513 -rounds 4 -faults 25`, all at once on 8 cores with `-race-binary`, one run each. Apps killed for a late write in round
645102516, those that the test hung included: 24 before, 17 with only the first change (and capture's), 3 with all. In round
645102513: 13, 13 and 2. One of the last five followed no injected hang, so an app that slows down suddenly can still be killed.
All three runs passed: the failed read itself was seen only once.

## group: a recovery could use a term again

- **What.** A voter whose replacement had committed, unknown to itself, won an election with its own vote and one other. That other
  lost its disk, and all crashed. The recovery asks only the present voters, so it went on in the same term, where a second leader
  could have been elected. No write was at risk, since a leaver's acknowledgements were already not counted. Now its vote is not either.
- **Found by** the simulation, at seed 84398 of 100,000.
- **The first fix** still passed a leaver's ballot on to Raft, where it could stand in for the candidate's own unsynced vote. A review
  found that. The script `leaving_voter_cannot_elect` in the group's `testdata` holds it.
- **Its price,** found by reading: with f of 2 or more, a group with a removal pending, one voter down and another still catching up
  after a recovery waits for the one that is down.
- **A wrong guess:** to heed the term in every report, not only voters'. That seed still failed.
- **Test:** the script `leader_commits_own_removal`, which used to rely on just such an election.

## follow: a leader that never committed dropped a cut that another then finished

- **What.** A new leader may start its app before its first commit, and drops any unfinished cut to do so. If a member with the
  rest of that cut then won the next term, the rest arrived without its beginning. The copy saw that and stopped, so it cost a rebuild.
- **Found by** the simulation, at seed 98347.
- **Test:** `TestALeaderThatNeverCommittedFinishesTheCutThatItSetAside`.

## primary: a key that was reused at another host got the first host's answer

The fingerprint left out `Host`, so the second write never ran. A service with `hosts` now has it in the fingerprint, without the port.
A record that was made without a host, by an earlier program or before the service had `hosts`, still matches a retry at any of them
until it expires: the alternative is to tell an honest retry to use a new key. Regression test: `TestAKeyIsNotReplayedToAnotherHost`.

## primary: one dropped connection every two seconds took a service down

Any write without a whole answer got the container killed, and restarts backed off to 10 s. But I3 needs no death: the write's ID is in
the ledger whatever the app does later. The death only kept effects from appearing after the 409, and an app that has closed the
connection, or has begun its answer, has promised that as much as one that answers and may go on in the background. Now the app is killed
only if no answer has begun by the deadline, or if it no longer answers at all, and a missed deadline does not back off.
Regression test: `TestWritesThatTheAppNeverAnswersCostOtherClientsNothing`.
## capture: a first lookup that raced an advance left a torn file

- **What.** A lookup was answered from the old version, and the kernel made its inode only after the advance had found none to
  invalidate. The old size was then cached for a day, so the reader saw new bytes cut to the old length. An answer to `setattr` could do the
  same, and an open could follow its lookup after the file had been replaced.
- **Fix.** On a reader's mount only answers to `getattr` are cached, because the kernel drops one that a notification has overtaken.
  That costs a round trip for each file that is looked up and not prefetched. A late open gets `ESTALE`, and the kernel looks again.
- **Tests:** `TestCallsInFlightAcrossAnAdvance`, `TestAFileFoundBeforeAnAdvanceIsNotOpenedAfterItIsReplaced`.

## reader: answers came from the reader's own stores through mmap

See [tampering.md](tampering.md). **Tests:** `TestEveryChangeByAReaderIsFound`, `TestReadersShowNoCommitOfTheirOwn`.

**Inputs whose size was bounded and whose cost was not**, and other ways to harm a neighbour, have [a page of their own](abuse.md).
Regression tests: `TestInputThatCostsMoreThanItsSizeIsRefusedAndTheNeighboursGoOn`, and those in `internal/admin/abuse_test.go`.

## node: a hung disk stopped a service for good, and the node stayed healthy

- **What.** Heartbeats need no disk, so a primary or a backup whose disk hung kept its place. See [hung-disks.md](hung-disks.md).
- **Tests:** `TestAPrimaryWhoseDiskHangsWithNothingUncommittedIsReplaced`, `TestAMemberWhoseDiskHangsIsReplaced`.

## diskspace: the log's limit stopped a service that no wait could help

- **What.** A migration larger than the limit could never commit, and a lost backup beside a small witness ended all writes. See
  [bounds.md](bounds.md#when-refusing-writes-does-not-help).
- **Tests:** those in `test/e2e/log_limit_test.go`.

## operator: verify called copies different when one was only unreachable

- **What.** It exited 1, which scripts take for a verdict. It now exits 4 unless copies that were read differ, or one is damaged.
- **Test:** `TestACopyThatCannotBeReachedDoesNotDiffer`.

## reader: after a disk had hung, a snapshot stayed stale for three times as long again

- **What.** The rest between two starts was three times as long as the last start, which had been waiting for the disk. It is now 10 s at most.
- **Found by** `make soak-disks`, in two of its first six rounds (seeds 171191969 and 171191970, with `-faults 8`).
- **Test:** `TestAReaderCatchesUpSoonAfterItsDiskThaws`.
## group: former members formed a second group

See [former-members.md](former-members.md). **Tests:** `TestFormerMembersDoNotReviveTheGroup`, `TestAFormerLoneMemberDoesNotReviveTheGroup`.

## group: a holder's old disk made a used proof of a clean stop good again

- **What.** Two disks were copied while b was stopped. Later the holder a went back to its copy and recovered, which changes no voter and
  needs no hello from b. It was then sound, and held b's proof as unused. So b's old disk alone could resume under its old ID, and
  the two elected a leader without a committed entry. A report now uses up its sender's proof, as a hello does.
- **Found by** reading. The simulation seldom restores two disks that were copied during the same stop.
- **Test:** the script `proof_on_restored_disk`.

## leader: writes that a handover had held ran in the deposed primary

- **What.** The drain was undone when the term ended, a moment before the primary was stopped. The writes never committed there, but the app
  may have called out for them, and their gateways lost a round trip.
- **Found by** tracing the slowest write of a move in virtual time.
- **Test:** `TestAMoveAcrossAnOceanStopsWritesForTwoRoundTripsAtMost`.

## gateway: a 503 for a write that then ran

- **What.** When a client hung up, the gateway stopped waiting for its pending probes and refused the write. A client that had
  closed only its sending half read that 503, while a probe could still run the write. It now gets a 504.
- **Found by** [an independent check](independent-check.md).
- **Test:** `TestNoRefusalForAClientThatHangsUpWhileAProbeIsPending`.

## The race detector crashed in a bubble

`test/inprocess` died once with a segmentation fault inside the race detector, after its checks had passed. Go 1.26 gives all the timers of a `synctest`
bubble one context there, and two goroutines that select on timers which are already due use it at once. Ten lines with no Driftwell in them crashed three times in three
on eight threads, and never on one. `testkit.Bubble` therefore runs on one thread under the race detector, and the linter forbids `synctest.Test`.
The hosts' tests also run a second time, without the detector and on all threads. Regression test: `TestDueTimersMayFireSideBySideInABubble`.

## flusher: a killed node could hang for ever

About once in a thousand kills, the kernel gave the signal that tells of the node's death to the flusher's thread that was waiting for that very node, in `fsync`.
Nothing then aborted the mount, and the node's last threads never ended. Found by `TestKilledNodeLeavesNothingHanging` on a busy machine. Threads that touch a mount now block
the signal. Regression test: `TestTheFlusherHearsOfTheNodesDeathOnAThreadThatCannotHang`.
## port: stalled requests locked everybody out

See [abuse.md](abuse.md). **Tests:** `TestStalledClientsMakeWayAndHonestOnesDoNot`, `TestStalledClientsGetNobodyElseRefused`, `TestStrangersWhoStallInEveryConnectionKeepNoCallerOut`.
## group: former members went on while one node was silent, or on the word of a restored catalog

- **What.** Without the catalog, all nodes but f were enough, though old disks do not know of newer nodes. And nobody corrected a catalog
  that had been restored. [former-members.md](former-members.md#every-node-and-not-all-but-f) has both fixes.
- **Found by** an independent attack.
- **Tests:** `TestOneSilentNodeKeepsFormerMembersWaiting`, and `TestAFormerLoneMemberDoesNotReviveTheGroup` with an old catalog.

## group: a removed member kept its copy for ever

- **What.** It was paused when it was removed, and the only member that had to tell it restarted.
- **Found by** seed 491734126759 of the simulation.
- **Test:** `TestARemovedMemberThatWasNeverToldFindsOut`.

## tamper: a job's first run passed for recovery, and an excuse outlived its evidence

- **What.** A snapshot showed what a job had written at start-up, if the job then rested or had been idle at first. A live reader showed its own
  stores into a file that had been disposable only at earlier versions. [tampering.md](tampering.md) has the rules that replaced these.
- **Found by** two independent attacks.
- **Tests:** `TestAJobThatBeginsAfterSetUpNeverShows`, `TestAJobThatRunsAtStartUpIsNotTakenForRecovery`, `TestAStoreIntoANewPlaceWaitsForANewExperiment`.

## gateway: a node that was cut off kept writes for 20 s

- **What.** Clients go on choosing a gateway for half a second after its node is cut off. It kept their writes until its deadline, so they timed out.
  Those with no key of their own could not retry: about 20 writes, when the cut came at a busy site. It now answers 503, or 504 with the key, a second after its health check first fails.
- **Found by** listing each unanswered request of a [short day](main-job.md#a-short-day-that-seemed-slower).
- **Test:** `TestACutOffNodeLetsGoOfTheWritesThatItWasSentInGoodFaith`.

## A node that was killed together with its flusher could hang

After each answer the node calls `fsync` on a reader's files. Once SQLite's `-shm` was watched too, that often waited for the node's own mount, and about one power loss
in forty under load caught a thread there. The flusher, which would have aborted the mount, was dying too. The flushes just after an advance, which find such stores, are now left to the flusher, and a development
cluster lets a killed node's flusher finish before it clears the control group. Asking `cachestat` whether a file is dirty was exact, but took 90 µs, a tenth of the node's CPU.
## port, fair: memory that nothing weighed, and pools that one tenant could empty

- **What.** Announced trailers, HTTP/2's frame buffer, the heads of apps' answers and the heads of requests being served each took far more memory
  than was counted. A tenant's services, one after another, took a whole pool ([tenants.md](tenants.md#fair-shares)).
- **Found by** an independent review.
- **Tests:** `TestTrailersAreFewAndWeighed`, `TestALongHeadIsRefused`, `TestOneTenantsRequestsAndLongHeadsLeaveRoomForAnother`, and those beside them.
## gateway, admission: three overloads that nothing noticed

- **What.** Nothing was refused, and almost nothing was answered, if the node's own process was out of CPU, if clients left a queue as fast as it grew,
  or if snapshot readers replaced each other, since each began with four seconds' grace. [overload.md](overload.md#overloads-that-nothing-noticed) has the fixes.
- **Found by** `make bench-overload`, with its attempts listed second by second. The third was found by reading.
- **Tests:** `TestANodeThatCannotKeepUpRefusesThoughNoMemberDoes`, `TestAQueueThatOnlyItsClientsLeavingKeepsShortIsAnOverload` and
  `TestAnOverloadIsNoticedThoughSnapshotsKeepReplacingEachOther`.

## reader: a live reader was replaced because it was overloaded

- **What.** Under load some read was always four times as slow as the average, so the reader never paused to advance. After 500 ms it was taken to be
  held up by a long read, and a cold one was started. It now waits for slow reads that follow each other behind a queue.
- **Found by** logging each start: all five in three overloads were of this kind.
- **Test:** `TestALiveReaderWaitsForReadsThatItsLoadMakesSlow`.

## mover: the only backup lost its vote to a copy that had not arrived

- **What.** When a witness beside the primary was given a copy, it counted as the voting backup at once, and a distant real one gave its vote to a nearer witness.
  The group was then not redundant until the copy was whole, so the planner took no step, and a crowd beside the distant copy waited 81 s for the primary.
- **Found by** `BenchmarkFlashCrowd` on separate machines.
- **Test:** `TestABackupKeepsItsVoteUntilANearerCopyIsWhole`.

## group: with f = 0, a crash just after a removal needed an operator

The leader told a node of its removal before its own disk knew that this had committed. The node erased its log, the leader's disk failed a sync, and its next run waited for ever
for that voter's log. Found by one of 80,000 seeds of `TestFormerMembersNeverReviveTheGroup` (1016630243566). The notice now waits for the sync. That changes the seed's schedule, so the regression
test is the script `removal_waits_for_sync.txt`.

## gateway: a queued write could be delivered to a reader, and so lost

- **What.** A holder's delivery and a recall left `Need` at its zero value, which is the weakest. With readers, the gateway sent them to a nearby copy, and the holder took that
  answer for the primary's. Every delivery now makes a write linearizable, and a member gives its reader no write.
- **Found by** the checker, with a continent cut off, minutes after queued writes were written. Their own tests had no readers.
- **Test:** `TestDeliveriesAndRecallsNeverGoToAReader`.
## container: an app that exited before its database had recovered never started again

After a power loss PostgreSQL opens its port at once, and refuses clients until it has replayed its log. Miniflux exits when it is refused. That killed the sidecar too,
so every start met the same recovery, on every member, for ever. Found by the first run of the Miniflux example with a sidecar. An app is now started again alone until it is first
healthy, as Docker would. A readiness command was rejected, because a spec without one would still have failed, and so was a growing head start for the sidecars, because a rehearsal
has only one try. The price is that a release with sidecars whose app can never start is refused only after `limits.start_timeout`. `TestAnAppIsStartedAgainUntilItIsReady` holds it.

## primary: readers showed half of a write that streamed its answer or was taken for a long poll

- **What.** Such a write left the list of running writes, so cuts were marked quiet while it was half done. One with a streamed answer was also recorded as finished at its head.
  After a move had stopped it half way, a retry was told that it had run. Both kinds now keep cuts from being quiet, and a streamed one is in doubt until its answer ends.
- **Found by** an app that writes a debit, flushes a line of text, and writes the credit two seconds later. The load's own writes are all prompt.
- **Rejected:** buffering a write's answer until `limits.request_timeout`, which would hold back news of its progress, and making a move wait for it, which an endless answer would block.
- **Tests:** `TestAWriteLastsUntilItsStreamedAnswerEnds`, `TestAStreamedWriteThatDoesNotEndIsInDoubt` and `TestNoCutIsQuietWhileAWriteIsTakenForALongPoll`.
## catalog: a tombstone could erase another service of the same name

A name was deleted, the catalog was rebuilt, and the name was deployed again while the nodes that had the tombstone were down. Both records then counted from the same start. A node that
returned kept its tombstone, and after a second rebuild wrote it back, so that every mirror took the live service for deleted. Found by an independent attack. A tombstone now gives way to a live
record with another token key. `TestATombstoneSparesAServiceThatTookItsNameAfterALoss` holds it.

## queue: a queued write could run twice, or never

- **What.** Holders judged by their own boot clocks whether the ledger still had a write's key. One that was paused after that check could run the write again, and so could a client's late retry that then
  waited in the queue. Holders whose machines had all restarted knew no age, and delivered nothing. The ledger now [makes the check itself](queued-writes.md#age-without-a-wall-clock).
- **Found by** reading. No storm lasts for a key's lifetime, and a development cluster keeps its boot clock through a power loss.
- **Tests:** `TestAHolderThatIsPausedAsItDeliversDoesNotRunAWriteAgain`, `TestALateRetryThatWaitsDoesNotRunAgain`, `TestAWriteOutlivesThePowerOfAllItsHolders` and `TestAForgottenKeyIsNeverCovered`.

## queue: one stranger could fill a service's queue

The app checks credentials only at delivery, so anybody's writes took room, and all other clients then got 503. Each client now has [a share](queued-writes.md#a-share-for-each-client). Found by reading.
`TestAClientCannotFillTheQueue` holds it.

## container: one tenant could have a neighbour's app killed, or slow every connection of a machine

- **What.** The default terms allowed a tenant 200 GiB of containers and 14 GiB of the node's heap at one node, and any one container could empty the kernel's pool of memory for TCP.
  Each node now holds tenants to [shares](tenants.md#a-tenants-share-of-a-node) of these.
- **Found by** an independent review, with a small control group standing in for the machine.
- **Tests:** `TestATenantWhoseContainersTogetherTakeTooMuchMemoryLosesOneOfItsOwn`, `TestOfSeveralGreedyTenantsTheOneWithTheMostMemoryPays`, `TestATenantWhoseSocketsHoldTooMuchIsStopped`,
  `TestUnacceptedConnectionsCountAgainstATenant` and `TestACopyPastItsTenantsShareOfTheHeapStopsAndSaysWhy`.

## primary: a live reader showed a write that the app's recovery then rolled back

- **What.** When the app died in mid-write, the cut that recorded the write as in doubt was quiet, and the app's locks had died with it. Live readers were already running, so they
  recovered nothing, and showed the half write until the app's next start undid it. With live readers, no cut is now quiet from such a death until the app is healthy again.
  The same holds after an orderly stop or a change of primary that follows an unquiet cut.
- **Found by** [an independent attack](independent-check.md#an-attack-on-readers), with a store that keeps an undo journal. The test apps that allow live readers either need no recovery or, like SQLite, recover in any read.
- **The price.** While an app keeps failing at its start, and changes files at each try, its live readers stay at the last version before the crash, and stop after 10 s.
- **Test:** `TestLiveReadersAreShownNoHalfWriteUntilTheAppHasRecovered`.

## primary, gateway: one client's long polls or hanging writes cost the others their service

Its polls filled the app's limit, all room for polls, and a gateway's room for the service. Each of its hanging writes had the app restarted. Found by reading, and the gateway's part on a cluster.
[The design](abuse.md#one-client-against-the-others) has the options. **Tests:** `TestAStrangersLongPollsCostOnlyThatClient`, `TestOneClientGetsOnlyItsShareOfLongPolls`, `TestALongPollEndsWithItsClientUnlessItIsAWrite`,
`TestOneClientsPollsLeaveRoomForOthersRequests`, `TestAWindowThatOneClientsPollsHaveFilledKeepsNobodyElseOut` and `TestAClientWhoseWritesKeepHangingIsBarred`.

## socket, stream, geodns: stalled clients kept room that nobody was charged for

All were found by reading.

- Unread bytes could empty the kernel's pool for TCP: `TestUnreadBytesCostOnlyTheirClient` and `TestAnAppThatLeavesMuchUnreadLosesItsOwnConnections`.
- The beginning of a stream stayed in the spool until its end: `TestStalledDownloadsLeaveRoomInTheSpool`.
- An idle stream kept the buffers of its last burst: `TestAnIdleStreamKeepsLittleAfterABurst`.
- One address could take all of a name server's TCP connections: `TestAStrangersConnectionsKeepNoResolverOut`.

## tamper: an experiment at one version excused snapshots at all later ones

An app that discarded a mapped file until it was set up, and then used it in turn with another, showed a snapshot's own store. An independent attack built it.
Such a store now needs [an experiment at the snapshot's own version](tampering.md#snapshots). **Test:** `TestASnapshotIsNotExcusedByAnExperimentAtAnotherVersion`.

## catalog: a service could erase an unrelated one of the same name

If a name was deployed again after the catalog had lost its record, both services counted their incarnations from 1. A higher one erased the other's data, and equal ones shared their files and messages. Found by reading.
Incarnations are now [drawn](catalog.md#choices), and what a record does not name is set aside. **Tests:** `TestANameThatIsUsedAgainAfterALossIsAnotherService`, `TestAServiceWhoseNameIsTakenKeepsItsData`.

## catalog: a leader that had missed a forced delete could undo it

In a rebuilt catalog its record could reach a higher revision than the tombstone had. A tombstone now supersedes every revision of its own incarnation. **Test:** `TestALeaderThatMissedADeletionDoesNotUndoIt`.

## group: a second group was never stopped, and could remove the present one

Configurations and records were compared by index, which both groups advance. They are now compared by [their rosters](former-members.md#a-second-group-gives-way).
**Tests:** `TestASecondGroupGivesWayToThePresentOne`, `TestASecondGroupGivesWayAndKeepsItsCopies`, `TestASecondGroupCannotKeepTheRecord`.

## datadir: a node that was killed with its flusher could not be started again

A thread that waits for its own mount outlasts SIGKILL, so the node kept its lock and its ports. A starting node now finds the lock's holder in `/proc/locks`. If that has SIGKILL pending, it aborts
the holder's mounts within the directory. A file of connection numbers was rejected, since the kernel gives those to other mounts. This needs a `/proc` that shows the dead node, which a new container's does not.
**Test:** `TestOnlyTheMountsOfTheDirectorysDeadNodeAreAborted`.

## gateway, primary: one client could still shut the others out, and the rules against it hurt bystanders

An independent review found these. The first three were shown on a cluster.

- **A flood of a small app.** Others passed a full window only if one client had 64 requests in it, and the window of an app that answers 160 a second is smaller than that. Beside one address's 2,000 reads a second,
  131 of another's 280 were answered, and none in the last 7 s. Now over half of a window is enough, and 224 were: `TestOneClientsFloodOfASmallAppKeepsNobodyElseOut`.
- **Polls at a reader.** Each spelling of a path, such as `/%6cive/poll`, is new to a gateway, so 250 polls a second kept a reader's queue full, and 155 of another client's 280 reads took over 2 s.
  Now no read waits at a reader that has answered nothing for a second, and 10 took that long: `TestNoReadWaitsLongBehindLongPolls`.
- **Descriptors.** Polls and streams each fitted in `resources.files`, and together they did not, so the app accepted nobody: `TestOneClientsPollsAndStreamsLeaveTheAppSomeFiles`.
- **Three hanging writes through an unnamed load balancer barred all its clients** for five minutes. A private address is now taken for one: `TestALoadBalancerIsNotBarredForOneOfItsClients`.
- **A barred client's queued writes held up everybody's,** since a holder pauses for up to a second at each refusal. Behind 400 of them, another waited for seven minutes: `TestABarredClientsQueuedWritesAreDelivered`.
- **An address with 10,000 polls had its ordinary reads refused,** even if it was the only one. Its share is now the 12,000 that a service used to have: `TestOneClientGetsOnlyItsShareOfLongPolls`.

## container, member: tenants could take memory and disk that were in no share

- **What.** Unread netlink answers were charged to nobody, and the watcher then stopped a neighbour for the shortage. The node's ends of connections to an app held megabytes each.
  An app could pin its image's pages, which were charged to the node. Scratch disks were sparse, and passed every reserve. A tenant could also fill a disk with many small services.
  [The journal](tenants.md#what-no-control-group-counts) has the choices.
- **Found by** an independent review, which reproduced the first four. The last was found by reading.
- **Tests:** `TestATenantHasOnlyTheSocketsThatAreCounted`, `TestUnreadNetlinkAnswersCountAgainstATenant`, `TestNoTenantPaysForWhatTheKernelTookForSomebodyUnknown`, `TestWhatAnAppLeavesInTheNodesSocketsCostsItThoseConnections`,
  `TestATenantsRelaysAnswerTogetherForTheirUnreadBytes`, `TestATenantPaysForThePagesOfItsImageThatItPins`, `TestCachedFilesStayChargedToATenantThatHasNoContainer`, `TestTheNodeNeverCachesAnImageAgainOnceItHasDroppedIt`,
  `TestTheTenantWithTheMostScratchFilesPaysForThem`, `TestScratchFilesCannotTakeTheDisksReserves` and `TestATenantThatFillsADiskWithSmallServicesGivesWayFirst`.

## roster: one restart could hide a second group

Both groups give out the same IDs after they part. Once they shared a voter's ID, the loser ran on, or was taken for removed members and dropped its copies without a warning. An independent attack found it.
A roster now names the node of each ID, and one ID at two nodes proves a fork. **Tests:** `TestOneIDAtTwoNodesProvesAFork`, and the third case of `TestASecondGroupGivesWayAndKeepsItsCopies`.

## tamper: an old experiment excused what a snapshot stored while it started

A job that ran at start-up showed its own random store, in a file that had ceased to be disposable. A start-up that changes a new place now needs [its own experiment](tampering.md#snapshots).
**Test:** `TestAStartUpThatHasChangedIsNotExcusedByAnEarlierExperiment`.

## group: a lone voter could wait for ever for the log of a member that it had removed

With f = 0, a leader published a removal and crashed before its disk knew that the removal had committed. The former member then returned on an empty disk, and the recovery waited for its log.
One simulated seed in 22,000 found it. A pending configuration that an inquiry names as committed is now adopted. **Test:** `TestTheCatalogProvesThatAPendingRemovalHasCommitted`.

## primary: a live reader showed a write in which a sidecar had died

The app lived to answer 502, so the write had finished, and its cut was quiet before the sidecar's death was known. Live readers showed the half write until the next start rolled it back: 1,462 of 22,587 requests in
[the independent check](independent-check.md#the-second-check), and none after the fix. Before each cut the primary now asks the kernel whether a sidecar has begun to exit, which is so before its connections break.
**Tests:** `TestLiveReadersAreShownNoHalfWriteUntilTheAppHasRecovered`, `TestASidecarIsKnownToBeLostOnceItsConnectionsBreak`.

## queue: a deleted service's writes were kept if its name was deployed again

A holder that was away never saw the tombstone, and took the new service for a recovery. It kept the writes, and the new service listed them with their bodies. A name stays with its tenant, so no stranger saw them.
A record now says with which incarnation its service began. **Test:** `TestAnotherIncarnationListsWritesAndADeletionErasesThem`.

## reconcile: queued writes were refused as too late after a deploy had lengthened `idempotency.keys`

The ledger's age was published only once it had advanced by a step, and the step had grown with the keys. Until then gateways dated writes before keys that the ledger had forgotten under the old spec.
If the ledger stood still while a write waited, its gateway could not make up for that, so a write that had waited 6 s of its 30 minutes was held back, to expire at their end.
The age is now also published whenever the ledger would refuse the last one. **Test:** `TestTheCatalogFollowsTheLedgersAgeOnlyIfARouteHasAQueue`.

## app: one client could get a tenant's app stopped, by sending what it did not read

A long poll with an unread body left 112 KiB in the app's socket, so about 2,300 passed a tenant's share on a node of 16 GiB. WebSockets that the app did not read did the same, with messages too short to block a write.
To weigh each waiting poll by its body was rejected. The kernel keeps those bytes after a hang-up until the app closes its end, so a client that hung up would have had its share back. It would also have refused honest uploads that the app does read.
Now nothing is counted until the kernel says that the tenant's sockets hold a quarter of its share, and from then on each client may add 4 MiB.
The rule for descriptors now covers a client's `POST`s as well, since their answers may be streams.
**Tests:** `TestOneClientCannotFillTheSocketsOfAnAppThatDoesNotRead`, `TestABodyThatIsKeptFromTheAppIsRefusedWithNoEffect`, `TestOneClientsPollsAndStreamsLeaveTheAppSomeFiles`.

## container: a tenant's scratch files and images took the room for its neighbours' writes

Scratch always kept a sixteenth of the disk, which is more than the reserves, so a tenant that had nearly filled a disk could [stop all writes there](independent-check.md#a-review-of-the-last-fixes).
Images left 384 MiB, where a large neighbour needs up to 768 MiB, and did not count towards their tenant's earlier limit. Now they count, and both leave 384 MiB, their tenant's earlier limit and that of the largest service.
Past that line an image is refused, and a tenant whose scratch grows by 32 MiB loses a container. What it gives back it may not take again, or it could fill that room with volumes first.

One line for all tenants was rejected on paper, since whoever filled the disk up to it would get others' apps stopped. So was a fixed reserve of 896 MiB, which would refuse every tenant's image on a small disk.
[Small disks](open.md#security) are still not safe.
**Tests:** `TestScratchFilesAndImagesLeaveALargeNeighbourItsRoom`, `TestOnAShortDiskScratchFilesMayStayButNotGrow`, `TestATenantsImagesAndSmallServicesLeaveALargeNeighbourItsRoom`, `TestATenantsImageLeavesItsHeadroomWhetherItIsSentOrFetched`.

## container: a tenant's group was dropped while it still had cached files

For up to 2 s after a container's control group is removed, its parent's statistics can lack what it left behind: 2 MiB where there were 35, in about one try in twenty on a busy machine.
The tenant's group then looked empty and was removed, so its next container could pin those pages for nothing. The group is now kept for 3 s before it is judged.
**Test:** `TestCachedFilesStayChargedToATenantThatHasNoContainer`, which found it.
