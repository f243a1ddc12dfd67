# From expected failures to assumptions

**The problem.** Seventeen tests were marked as expected failures though each had a proof that no fix exists. Their names
stated what Driftwell does *not* do, they stopped at the first wrong response, and they hid the bugs that can be fixed.

**The options.**

| | |
|---|---|
| Delete them | Nothing would keep [the fault model](../docs/guarantees.md#what-driftwell-survives) true. |
| Negate each assertion | That shows the harm, and nothing of what follows it. |
| Test the harm, and then the containment or the remedy that the page gives | Chosen. It costs two more deploys in the cluster tests. |

| The assumption | The proof | What the test adds to the harm |
|---|---|---|
| The catalog and most machines are not restored while others run | [a second group](bugs/restored-machines-formed-a-second-group.md) | Both histories stop, and keep their entries. |
| One identity runs once | [a machine and its copy](bugs/a-machine-and-its-copy-both-served.md) | The original ends when it hears of the copy. |
| Memory is not restored | [it looks like a pause](bugs/a-machine-was-restored-with-its-memory.md) | With one voter restored, both histories stop. Former members give way. |
| Some disk keeps a revocation | [no record is left](bugs/a-revocation-that-every-disk-forgot.md) | A second revocation holds. |
| A deleted service's log can be read | [the sector has no known owner](bugs/nobody-was-told-of-a-log-that-was-set-aside.md) | The write is in that log only, and never runs. |
| Missing members are off | [they see an outage of the rest](bugs/members-never-heard-of-a-recovery-from-their-peers.md) | Their late write can be salvaged, and every gateway ends on the recovered history. |
| Clocks run | [a cut-off copy cannot tell](bugs/a-lease-outlasted-a-stopped-clock.md) | The bound runs out once they run again. |
| A response shows where it ends | [given up](bugs/what-was-cut-short-looked-whole.md), [relayed](bugs/a-killed-cgi-programs-answer-looked-whole.md), [closed by a child](bugs/a-killed-shells-answer-looked-whole.md), [without tracepoints](bugs/a-workers-crash-was-missed.md), [before Linux 6.3](bugs/a-terminated-workers-answer-looked-whole.md) | `require_framing` refuses it. |
| `readers: live` is true of the app | [a job](bugs/a-live-reader-showed-half-of-a-job.md), [an open transaction](bugs/a-live-reader-answered-from-an-open-transaction.md) | `readers: snapshot` is right for the same app. |
| A crash-consistent backup will do | [a long write](bugs/a-backup-held-part-of-a-write.md), [unseen work](bugs/a-backup-held-half-of-an-unanswered-write.md) | The command says so wherever it can know. |

**A wrong guess.** We expected former members with restored memory to stop beside the present group, as restored disks do.
They have not restarted, so they pass for its past, and their writes [were erased](bugs/restored-members-writes-were-erased.md) when they heard of it.

**A second look, at the tests of restores, cut-off members and clocks.** A test may assert a harm only if two histories leave the nodes in one state, and a promise makes them serve in one of those.
That holds for a second group, a machine and its copy, one restored memory, a [restored memo](bugs/a-restored-memo-let-an-old-disk-vote.md) under `--trust-memory`, a cut-off quorum, and a lone copy that is cut off.
Two proofs had covered too much. Former members must serve, but need not be erased. And a copy that can reach another machine can [read its clock](bugs/a-staleness-bound-stopped-with-its-machine.md). Those now demand the right result, and what remains of each is an expected failure.

**The same look, at what the app hides.** It read the arguments and their tests.

| Assumption | Verdict |
|---|---|
| `readers: live` is true of the app | It holds. A sound app makes the same calls as the misleading one, and must get its live reader. Both tests demand the right answer of a snapshot. |
| A crash-consistent backup will do | It holds. Unseen work looks like finished work, and every version with a later write has the half of one that never ends. That case could be refused, but any long poll would then prevent all backups, so the test demands the warning. |
| Under `hold: sync`, the app syncs before it shows | It holds. A reply beside unsynced bytes may be an acknowledgement, or a read beside another client's open transaction. To hold both is `hold: output`. Its test is the control that shows that the record can find a loss. |
| Under `hold: sync`, a read can be stale | It does not hold. The app has kept its word, and a quorum's confirmation of each reply would cure it. That costs the round trip for each statement which this mode exists to save, so it is a trade and no proof. It has since been [fixed by a lease](bugs/a-replaced-primary-answered-reads-on-a-synced-port.md). |

**The same look, at [the sealed catalog](sealed-catalog.md),** by reading. Each test is an expected failure.

| The argument | Verdict | The test that demands the right result |
|---|---|---|
| A rebuilt catalog waits for a node that is down | It holds for giving out or denying a name or a host: only that node may know its holder. For a deploy that claims nothing new, and for a certificate, it is a trade for one simple rule, and no proof. | `TestARebuiltCatalogTakesADeployWhileANodeIsDown` |
| A restored service stops at its old tombstone | It holds for the two records alone. A deletion that a restore undid, and one that came after a restore and missed a machine, both give a live record beside a tombstone of another history. One must serve, and the other must not. Counting the members' logs told some cases apart, so beyond the records it is a trade. | `TestAServiceThatWasRestoredOutlivesItsOldTombstoneByItself` |
| A catalog that is restored without notice is believed | It holds if a catalog that has only restarted must deploy with a node down, since the reachable disks are the same in both. To seal at every restart cured it at that price. [A roll call of most nodes](bugs/a-catalog-that-is-restored-without-notice.md) has since cured it for less. | `TestACatalogThatIsRestoredWithoutNoticeDeniesNoLaterService` |
| A host that two records claim gets 503 | It does not hold. The records cannot settle it, since an older service can take a host from a newer one. But a peer may have the record that gave the host up, and [is now asked for it](bugs/a-stale-record-held-up-a-host.md). The argument holds where none has. | `TestAHostIsServedThoughAStaleRecordClaimsIt` |

**A third look, at responses without a length and at the queue,** by reading and by the same rule.

| The argument | Verdict | The test that demands the right result |
|---|---|---|
| A response that was given up, relayed, or closed by a living child | It holds. A whole response has the same calls and bytes, and apps such as `php -S` must be served. | |
| A killed worker without BPF | It does not hold. The kernel knows of the death, and three costly attempts are no proof. | `TestAWorkerThatWasNeverSeenAndIsKilledAtOnceCountsWithoutBPF` |
| A write expires early after a stopped clock | It holds for a gateway that is cut off. That sees just what it would after a short cut, in which it must take writes. | |
| It does after a recovery or a restore | It holds only because a write carries one stamp. One that also named an earlier milestone could be worth that, if the recovered ledger has it. That changes three formats. A form without those did not suffice. [It has since been built](stamps.md#a-second-stamp). | `TestAFreshWriteOutlivesARecoveryThatLosesItsStamp` |
| A bad sector keeps a deleted service's writes | It holds only for that sector. Readable records beside it have a known owner. They could be overwritten, but one in the last frame would make a neighbour's records there look torn, and the disk is failing. [An attempt](bugs/nobody-was-told-of-a-log-that-was-set-aside.md) showed that. | `TestADeletionErasesQueuedWritesBesideASectorThatStillFails` |
| It makes every unknown `Location` get 503 | It holds only for services that are older than the damage. A wrong guess would say that a write will never run. [A manifest now records which those are](bugs/nobody-was-told-of-a-log-that-was-set-aside.md). | `TestALogThatWasSetAsideCastsNoDoubtOnALaterService` |

Those four are expected failures. So is `TestSitesThatAreLongCutOffTakeAndDeliverAFreshWrite`, which makes the demand that `queue-expiry` made before [stamps](stamps.md).

**A third look, at four of those proofs.** All hold, so their tests stay as they are.

| Case | The history that looks the same, and must serve or wait | Verdict |
|---|---|---|
| The catalog and most machines are restored, or a machine with f = 0 runs beside its copy | A power cut from which the others have not returned, or a dead original | Holds. The tests cut the two sides off, and demand that a history stops once they meet. |
| A cut-off quorum serves beside its recovery | The catalog and all other nodes are down (P51) | Holds. A lease from the catalog would end it, but would stop every service in such an outage. |
| With a site down, a power cut at another needs an operator | B and C commit a write that A lacks. C is lost, and B is restored to before it | Holds. A cannot know that it missed nothing, since a commit needs only two. It could if B had reached it after C was lost, but C may only have been cut off from A. |
| More than f disks go back together | A power cut at the moment of their snapshots | Holds while no disk that knows better is reached. Where one is, [its copy is quarantined](bugs/restored-members-writes-were-erased.md). |
