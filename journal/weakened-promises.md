# Limits that weakened a promise at 5eba9b2

The numbers with a P are those of [the list of promises](../test/promises/promises.md). This is how the limits stood at eb61d048.

The last column says where each stands, as judged by somebody who wrote none of the fixes. The commit is the first in which `git log -S` finds the words in README.md or `docs/`. **After a finding** means that the limit was written down
because a failing run, an attack or a review had shown the defect, and in place of a fix. The design itself allows only these limits: data outside `state`,
repeated calls to the outside, side effects of reads, the tenant's word on readers, and the stated lives of IDs and answers.

| | The limit | Weakens | Written in | After a finding? | Shown by | Now |
|---|---|---|---|---|---|---|
| L1 | An app that closes a write's connection and goes on can have its effect after `in-doubt`, and readers can show it half done. | P3, P4, P31 | 1403fbe | **Yes:** the first independent check. It came in a commit about HTML error pages. | `dropped-connection` | **Fixed** ([how](bugs/a-write-took-effect-after-in-doubt.md)): `TestTheStateSettlesAWriteThatIsInDoubt`, `TestAReaderShowsNoHalfOfAWriteWhoseConnectionTheAppDropped`. |
| L2 | What follows the head of an event stream or a WebSocket is "background work", which readers can show half done. | P3, P4 | bbba0f9, 56da4ea | **Yes:** left over from the fix for streamed writes. | `event-writes` | **Fixed** for events, and for a WebSocket of an app that is seen to take no lock ([how](bugs/a-live-reader-showed-half-of-a-write.md)): `TestAReaderShowsNoHalfOfAWriteThatIsAnsweredWithEvents`, `socket-halves`. Work that goes on after a message is a job, as in L5. |
| L3 | A move may stop a write halfway if its answer is a stream, or it is a slow `GET`. A retry of one with events gets `answer-gone` all the same. | P32, P54 | c39285b | **Yes:** the same fix. | `event-writes-moved`, `chunked-writes-moved` | **Fixed up to `request_timeout`** ([how](bugs/a-move-killed-a-write-that-had-been-told-200.md)): `TestEveryPlannedStopWaitsForStreamedWrites`, `TestAMoveWaitsForASlowGetOnAWriteRoute`. Past its deadline a write is stopped, visibly, and is in doubt. To refuse the move would let any client forbid all moves. |
| L4 | With live readers, a server that recovers at its start must be its container's first process. | P3, P4, P7 | b8e9b4f | **Yes:** the second independent check. | `supervised-proxy`, `supervised-locked` | **Fixed** ([how](bugs/a-live-reader-showed-half-of-work-that-was-killed.md)): `TestAReaderShowsNoHalfOfAWriteWhoseServerDiedBehindASupervisor`. A worker that dies while `health` stays good is the tenant's word, which the design allows. |
| L5 | Readers can show half of a background job or of an `exec`, unless it holds a file lock. | P3, P4 | 89039fa (`exec`); jobs were only in journal/open.md | **Yes** for jobs: the attack on readers. guarantees.md did not list it. | `background-job` | **Fixed** for `exec` and for a job that is seen: `TestAReaderShowsNoHalfOfACommandThatWasKilled`, `TestAReaderShowsNoHalfOfAJobThatHoldsNoLock`. **No fix** for one that begins during a write, short of no live readers for such apps ([why](bugs/a-live-reader-showed-half-of-a-job.md)). That is the tenant's word, which the design allows. |
| L6 | An app that discards a mapped file at some starts only can mislead a reader, and a job at start-up counts as recovery. | P20 | 0ec7283 | **Yes:** attacks on `tamper`. | | **Fixed** ([how](bugs/a-reader-showed-its-own-changes.md)): `TestASnapshotDoesNotShowItsOwnStoreIntoAFileThatWasOnceDisposable`, `TestASnapshotDoesNotShowTheFirstRunOfItsOwnHourlyJob`. |
| L7 | Former members serve if the catalog, or every node that they know, is restored with them. Writes that they acknowledge are not in the service. | P1, P13, P16 | 3dced35, 5a10eb2 | **Yes:** "former members formed a second group" in journal/bugs.md, and reviews of that fix. | `former-catalog` | **Fixed** unless the catalog *and* most nodes are restored: `TestFormerMembersAcknowledgeNothingWithoutTheCatalog`. **No fix** then ([proof](bugs/restored-machines-formed-a-second-group.md)), given that P48 demands a restart with no operator. |
| L8 | A second group that has used more member IDs displaces the present one, even if the catalog was never harmed. | P1, P13, P14 | 9ed3032 | **Yes:** reviews, and the attack on second groups. | `former-usurp` | **Fixed** ([how](bugs/a-group-that-kept-restarting-displaced-another.md)): `TestASecondGroupDoesNotDisplaceThePresentOne`, `TestASecondGroupThatKeepsRestartingDoesNotDisplaceOneThatIsDown`. |
| L9 | A second group with no leader and the shorter log has its copies dropped. A member of the only group may set its copy aside. | P14, P60 | 9ed3032 | **Yes:** the same. | | **Fixed:** `TestTwoGroupsBothStopAndKeepTheirWrites`, `fork`. A member that has missed 32 restarts still sets its copy aside, which loses nothing. |
| L10 | A machine that is restored with its memory asks nobody. | P13 | 34036d7 | **Yes:** it came in with a fix, among other open findings on former members. | | It also broke P1, with one machine. **Fixed** where the hypervisor announces the restore ([how](bugs/a-machine-was-restored-with-its-memory.md)): `TestANodeEndsWhenTheKernelAnnouncesARestore`, `TestMembersThatAreToldOfARestoreOfTheirMemoryLoseNothing`; and where a peer has heard from it since the snapshot: `TestAProcessThatIsPutBackLearnsOfItFromAPeerAndSendsNothing`. **Open** otherwise, with no fix until something outside tells the machine: `TestAnUnannouncedRestoreOfOneMemoryStartsASecondHistoryAndBothStop`, `TestFormerMembersWhoseMemoryIsRestoredUnannouncedServeUntilTheyHearOfTheGroup`. |
| L11 | If a name is deployed again while its record is lost, the nodes' clocks decide which service stops. | P1, P23 | 9ed3032 | **Yes:** "a service could erase an unrelated one". | | **Fixed** ([how](bugs/wall-clocks-chose-between-two-services.md)): `TestANameThatIsDeployedTwiceWaitsForAnOperator`, `name-twice`. |
| L12 | A retry whose cookies have changed gets 422 "nothing ran, use a new key", though its first attempt may have run. | P25, P33 | 12c5449 | **Yes:** the price of fixing "a key was replayed to another caller who was known only by a cookie". | `cookies` | **Fixed** ([how](bugs/a-retry-was-told-to-use-a-new-key.md)): `TestARetryThatHasPickedUpACookieIsNotToldToUseANewKey`. |
| L13 | Answers are dropped before their 15 minutes if the ledger fills. | P25, P27 | 48d841c | **Yes:** one client could fill the ledger. | | **Fixed** ([how](bugs/a-write-had-no-room-for-its-answer.md)): `TestEveryWriteThatWasAdmittedHasRoomForItsAnswer`, `ledger-full`. |
| L14 | A queued write's time counts from an old reading if the node that took it is lost, so one crash can keep it from ever being delivered. | P42, P45 | 901dfba | **Yes:** left over from "a queued write could run twice, or never". | `queue-expiry` | **Fixed:** `TestAQueuedWriteOutlivesTheNodeThatAcceptedIt`. **No fix** if every machine has restarted ([proof](bugs/a-fresh-queued-write-expired-with-its-gateway.md)). **To try,** if some have restarted only their nodes: keep the clocks' readings on disk. |
| L15 | After a crash a member needs a quorum or *all* the voters. With f = 2 a group may wait for one member that is down. | P47, P48 | 72bc25b; 05d689c | The first is by design. **Yes** for the second: the price, found by reading, of the fix for a failing seed. | | **No fix** for the first ([why](rejoin.md#options-thought-through-and-not-built)): the absent voter may be the only one that remembers. The second is [open, after an attempt](bugs/a-recovery-amid-a-removal-waits-for-one-voter.md). It refuses, and loses nothing. |
| L16 | Without the catalog a group replaces at most f voters, and one that restarts waits for *every* node of the cluster. | P48, P51 | 3dced35 | **Yes:** the price of the fix for former members. | | **Stands, and is wider:** a whole group waits for the catalog and most nodes, which is the price of L7. So is the bound of f voters ([why](former-members.md#the-choice)). A restarted primary now [replaces those](bugs/a-restarted-primary-replaced-no-voter.md). |
| L17 | A disk whose writes take under 10 s each keeps its members. A hung one stops writes for 10 to 13 s. | P47, P52 | 813ba24 | **Yes:** left over from "a hung disk stopped a service for good". | `disk-slow` tries it, and holds | **Fixed** for slow disks and single files ([how](bugs/a-bad-disk-was-never-replaced.md)): `TestAVerySlowDiskIsReplaced`, `TestAPrimaryWithOneFileThatHangsIsReplaced`. The 10 to 13 s stand. They are **no breach:** P47 and P52 allow a failover, and `--disk-timeout` sets how long it takes to notice. Nothing is lost or answered wrongly. |
| L18 | A damaged disk is one of the f from when the damage happens. The scrub sees only what is not cached. | P1, P12 | 72bc25b, 185d287 | No. | | The cache is [fixed](bugs/rot-waited-for-the-next-restart.md): `TestAScrubFindsRotBehindTheCache`. The first is what f means. |
| L19 | If more than f disks go back in time together, writes are lost in silence. With f = 0 that is one disk. | P11 | 72bc25b | No: by design. | `beyond-f` | **No fix:** those disks are just as after a power cut at that moment, as in L7. |
| L20 | After `recover`, writes are acknowledged on fewer than f+1 disks, and a quorum that was cut off serves the old history and is then erased. So can one after `delete --force`. | P1, P2, P16 | 72bc25b, 0c601b2 | No. | | Writes and erasing are [fixed](bugs/recover-lost-writes-that-had-survived.md): `TestARecoveredServiceAcknowledgesNothingOnOneDisk`. It **stands** for a quorum that is cut off, which cannot be told, and must serve (P51): `TestAQuorumThatIsCutOffServesBesideItsRecoveryAndThenSetsItsWritesAside`. After `delete --force` its writes are [set aside too](bugs/a-write-after-a-forced-deletion-was-erased.md) (`TestAQuorumThatIsCutOffLosesNoWriteThatItTakesAfterAForcedDeletion`), whatever the wall clocks say (`TestAWriteAfterAForcedDeletionIsKeptThoughTheClocksPutItBefore`), unless a primary of 5eba9b2 took them: `TestAnUndatedWriteAfterAForcedDeletionIsKeptOnceTheUpgradeHasFinished`. Reads [wait too](bugs/a-recovered-service-showed-what-one-disk-held.md), unless fewer than 2f sites are up. Only another `recover` can then drop what one has shown. |
| L21 | A hypervisor that stops a guest's clock can make a linearizable read stale. | P16 | 72bc25b | No. | | **Fixed** ([how](bugs/a-lease-outlasted-a-stopped-clock.md)): `TestALeaseRunsOutWhileAllOfAMachinesClocksAreStopped`. Each such read now waits for a quorum. **No fix** for a staleness bound (P19) if every clock stops, given that a cut-off copy serves (P50): `TestAStalenessBoundCountsOnlyTimeThatSomeClockOfTheMachineHasSeen`. |
| L22 | A raised level holds at a cut-off site only once `deploy` has succeeded. A host that was given up is still served there. | P22 | 9af368a, b4d3b20 | No. | | **Fixed** as far as a cut-off site allows (P50): no `deploy` succeeds until it has heard of [a level](bugs/a-raised-level-did-not-hold-at-a-cut-off-site.md) or [a host](bugs/a-host-that-was-given-up-was-still-served.md). `raised-level`, `host-moved`. |
| L23 | A copy that has restarted answers nothing until it has caught up, even at `eventual`. Without `readers` no level is served locally. | P50 | 3d7c779 | No. | | **No breach.** P50 is of a copy that may answer, and I8 forbids one that has restarted to trust its disk: it may be old, or a former member's (P13). The second is what `readers` declares. Both forward or refuse, and never answer wrongly. |
| L24 | A backup may hold part of a write, and holds nothing that is queued. | P62 | 603abf1, 19f4fa4 | **Yes** for the first: left over from its fix. | | The first is [fixed](bugs/a-backup-held-part-of-a-write.md) for writes that end within a drain: `TestABackupHoldsNoPartOfWritesThatOverlap`, `busy-export`. It **stands** for one that outlasts two drains and 25 seconds, when no whole version exists: `TestASnapshotBesideAWriteThatNeverEndsHasAllThatCommittedAndSaysSo`, and for [work whose end nothing shows](bugs/a-backup-held-half-of-an-unanswered-write.md). The second is **no breach:** P62 is of one committed version, and a 202 promises delivery through f crashes (P42). A backup and a restore leave the original's queue as it is. Only `delete` erases it (P64), and the guide now says to let it empty first. |
| L25 | A hostile tenant can get a neighbour's app killed, and strangers with many addresses can fill a service's queue. | P66, P68 | 91998cd | **Yes:** attacks on the shares. | | One way to kill is [fixed](bugs/a-tenant-pinned-its-neighbours-pages.md): `TestATenantCannotPinItsNeighboursPages`. Both stand otherwise, with [fixes **to try**](open.md#security). |
| L26 | A gateway that dies sends no close frame. | P39 | 3d3d197 | No: it cannot. | | **No fix:** a dead process sends nothing. |

Two defects that break P13 and P48 were only in journal/open.md, and in no document: a former member can resume under its old ID, and a group can wait for `recover` with only one disk lost. Both are fixed, and are in `TestTheSeedsThatOnceFailed`.
Two more limits were missing from this table: `recover` made every queued write expire, which is [fixed](bugs/a-recovery-made-queued-writes-expire.md), and [an answer with neither a length nor chunks](bugs/what-was-cut-short-looked-whole.md) can look whole.

## What the check found at 5eba9b2

These are scenarios of [the black-box check](../test/promises/README.md).

| Scenario | Breaks | Because |
|---|---|---|
| `former-catalog`, `former-usurp` | P1, P3, P13, P16; the second also P14 | Former members form a second group, and can displace the first. |
| `supervised-proxy`, `supervised-locked` | P3, P4, P16, P17 | Live readers show a write in which the server died. |
| `event-writes`, `background-job` | P4, and P3 after a failover | Live readers show work that is half done. |
| `dropped-connection` | P3, P4, P31 | The same, and the write takes effect after `in-doubt`. |
| `event-writes-moved`, `chunked-writes-moved` | P54; the first also P32 | A move stops a streamed write half way, and a retry of one with events is told that it ran. |
| `cookies` | P25, P33 | A retry is told to use a new key, though the write has run. |
| `queue-expiry` | P42 | Writes expire because the node that took them is lost. |
| `recover-witness` | P1, P3, P16 | `recover` throws away the writes that only a witness has. |
| `recover-alone` | P80 | It then answers writes that are on one disk. |
| `name-twice` | P77 | The later of two services takes the name, and the earlier one's clients get its answers. |
| `queue-refused`, `queue-restored` | P43 | A write is dropped unlisted if the app answers 503, or if a cut-off site took it after a restore. |
| `quota`, `restore-awkward` | P78, P79; the first also P48 | Past its quota an app can neither start nor take a `DELETE`, its backup cannot be restored, and `move` never ends. |
| `stop-grace` | P10 | A stop with no successor gives no grace. |
| `sloppy-server` | P74, and so P1 | Clients get each other's answers. |
| `spellings` | P16, P24 | Another spelling of a path gets a weaker level, or runs twice for one key. |
| `raised-level` | P16 | The second deploy succeeds while a cut-off site still answers at the old level. |
| `slow-client` | P75 | Over HTTP/1.0, a stream that a move cuts short ends cleanly. |
| `lasting-outage` | P47 | With one site down, a clean restart on a slow network stops the service. |
| `hostile-tenant` | P69 | After the catalog is restored, a node on a new disk admits a revoked token. |
| `greedy-tenant` | P68 | Small services grow past the point at which a larger neighbour is refused. |
| `socket-halves` | P4 | Live readers show half of what a WebSocket's message does. |
| `broken-answers` | P75 | Over HTTP/1.0, an answer that the app gives up ends cleanly. |
| `ledger-full` | P86 | Answers are dropped to make room. |
| `quota-queued` | P78 | As in `quota`. |

Three were added later, and tried at 85bcca7: `fork` broke P45, since a recovery made queued writes expire, `host-moved` P22, and `busy-export` P62.
The rest of `edges.go` and `mixes.go` held there, and most of it has not been tried at 5eba9b2.
`fleets.go`, `advice.go` and `unqueued.go` were first tried at 542e8ac. `unqueued-cut-off` broke P22, `sites-narrowed` P15 and `extra-voter` P60. `storm-sites` broke P47 in one run, when a site failed just as it had two voters.

All others held. Among them is `memory-limit`, though that commit can lose an append under memory pressure: it takes a rare race.
