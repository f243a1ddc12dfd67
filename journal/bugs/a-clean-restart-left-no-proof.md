# With one site down, a clean restart could stop the service (partly open)

**How it showed.** With f = 1 and one site down for good, a second node was stopped cleanly and started. The service had no primary until `recover`, which breaks P47 and P48. Nothing was lost. There were three ways:

1. The third node's disk stalled for 2.5 s just as the second stopped.
2. The link between the two was down at the stop, and was then mended.
3. The second node started before its network was up, and was stopped again before it had reached the third.

**Found by.** A tester of the core promises, on real processes.

**Cause.** Without a quorum, a member can return only with [proof of its clean stop](../rejoin.md), which f other voters must have on their disks. It waited a second for them,
and not at all if they were silent. That is the first two. In the third, a run took the claim off the disk at its start, and did not put it back.

**Fix,** in `consensus/group/proof.go`.

- If the other voters are no quorum, a voter waits up to ten seconds for its holders, also for silent ones (`mustAwaitHolders`). That is the default `--disk-timeout`. Once any voter has said that it has stopped,
  it waits only if f others still run, so the last nodes of a cluster stop at once. This replaces a probe of the holders' disks, which missed a stall that began after it.
- A run that is stopped while it still has the claim puts that back (`returnClaim`).
- A change of voters ends a claim also if its member hears of it while it stops. It used to outlive that change, though its holder might be the voter that left. This was found by reading.

**Cost.** A voter whose peers have all crashed, or that is cut off, takes ten seconds longer to stop. A node's members wait together, and the systemd unit allows for it. No message or format has changed.

## Why no old disk can vote

*The longer wait* changes only when a member gives up. It drops its ID first, and writes the claim only once f holders have synced the proof, as before.
A snapshot of its disk from before that has no claim, and one from after it has all that the member ever promised.

*The claim that is put back* is the same one, with the same holders, and no new proof is made. Taking an ID, a denial and a change of voters each end the claim, so a run that still has it has neither voted nor touched its log.
The disk is then as old as it was when that run began, and the next run can do nothing that a copy from that moment could not:

- A snapshot from before the run, or after it, has the claim. One from within it has that or none. All of them compete for one proof, which each holder gives to the first run that it hears from.
- No run has the old ID without having been heard by every holder, since a recovery needs all voters. So a disk that has become old is denied, unless all f holders have gone back as well.
- A run that took its ID has no claim to put back. So a sound disk never names a proof that some run has acted on, and f old holders alone achieve nothing.
- [Former members](../former-members.md) vouch for each other as they could before. Their holders have no IDs, so every run needs an inquiry of its own.

## What remains

**A link that stays down through the whole stop.** If the cut came before the third site was lost, no fix is possible. B cannot know whether A or C will be there when it returns, so its disk would have to do with either one's word.
It could then resume with A and commit a write, go back to that disk, and resume with C. One old disk would lose the write.

If B has seen C go, as in the test, there is a way, which we rejected by reasoning and did not build: B could leave its proof with A at once, while it still runs. But suppose that B is [put back with its memory](a-machine-was-restored-with-its-memory.md),
finds no network, and is restarted. As things are, it must reach A to leave a proof, and A then exposes it. With a proof left in advance it would write a claim on an old disk, which A would vouch for. That trades a wait for a lost write.
To be safe, the claim would have to carry the mesh's count of pongs, which needs new formats in both layers.

**A second stop after a holder has heard the hello, and before its answer has arrived.** The proof is used up, and the holder cannot tell that run from one that resumed. The run could give the proof back only over the link that has just failed it.
We built a new proof for a run that all its holders had vouched for, and took it out again. Such a run waits only for an inquiry, which needs the lost voter in any case.

**A stop within a round trip of a change of voters,** such as the one that replaces the lost voter. No proof is given while a change is pending, since it may have committed without the holder, whom a recovery would then not ask.
To wait until it is settled would not do, since the leader may propose one just as the member stops. Not tried: let a proof outlive a change that keeps both the member and its holders as voters.

**Review.** On real processes, with the third voter down, a backup's disk was copied before, within and after a run that had no network. Each copy was put back once a later run had acknowledged a write,
and was stopped and started again. None voted, also beside nodes of 5eba9b2. With 24 services, nodes stopped in about a second, in turn or together, and in eleven if cut off or the last alive.
A stop amid a change of voters stopped the service in one of six tries, over a round trip of 400 ms.

## Tests

`TestACleanStopWaitsForAStalledDiskWhileOneSiteIsDown`, `TestACleanStopOutlivesAStallThatBeginsWithinItWhileOneSiteIsDown`, `TestACleanStopWaitsForABrokenLinkWhileOneSiteIsDown`,
`TestTwoCleanRestartsInARowSurviveWhileOneSiteIsDown`, `TestTheLastNodesOfAClusterStopAtOnce`, and those in `proof_test.go`. In the simulation, `TestNoOldDiskResumesAmidCleanRestarts` and `TestNoFormerMemberResumesAmidCleanRestarts`
passed seeds 1 to 1,500, in which 1,547 members resumed after two stops and 230 after a long one.

[The memo](../crashes.md) has since covered the broken link, if the machine runs on: `TestACleanStopOutlivesABrokenLinkWhileOneSiteIsDown`. After a reboot, `driftwell node vouch` ends the wait.

**Later.** The last two are fixed. A proof [outlives a change of other voters](a-restart-amid-a-change-of-voters-stopped-a-service.md). And a claim lists the runs that have stopped with it unused, from which a holder passes the proof on
(`TestTwoCleanRestartsSurviveTheLossOfTheHoldersAnswer`). Our first version of that would have let an old disk in after a third run had recovered, so a holder stops once it has heard any other run (`TestAProofIsNotPassedOnOnceAnotherRunHasBeenHeard`).
