# A lease outlasted a stopped clock

**How it showed.** In the simulation a leader is paused with a lease, and its clock stands still. Another is elected and commits writes. The first wakes, and confirms a read.
A copy likewise answers beyond its staleness bound.

**Found by.** Not recorded. It was already a known limit at 5eba9b2.

**Cause.** Both were timed on `CLOCK_BOOTTIME`. That runs through a pause of the process and a suspend of the machine, but a hypervisor can stop it.

**The first fix** was `bootclock.Gaps`, which notices that the wall clock has jumped ahead of the boot clock. It does nothing if the wall clock stops too. The guest cannot tell that pause from none, so only a message can help.
A review of it found that [writes rest on that clock too](a-write-ran-again-after-a-clock-had-missed-time.md).

**Fix.** There are no leases. A read, and whatever else of the primary's follows no commit, waits until a quorum has answered an ask that was drawn after it (`group/confirm.go`).
Asks are numbered, so not even their order comes from a clock. The proof that a group has two histories had compared times too, and now uses those numbers.

- The messages are the same, since a follower always sent the ask's number back unread. It still promises not to vote for 500 ms, because a leader of an earlier version relies on that.
  The simulation works out the lease that such a leader would have, and checks that nobody is elected during it.
- Reads share their asks. A voter is asked at once if it owes no answer, and otherwise after 0.5 ms for each that it owes, up to 120 ms. That is about every 2 ms at a round trip of 10 ms, and every 10 ms across an ocean.
  A trial with an ask each millisecond had failed `TestAnEntryThatTakesAMinuteToArriveUnseatsNobody` with "time has stopped": 120,000 asks piled up on two stalled links, and arrived in one instant.
- A piece of a streamed write now usually waits for a quorum while the write's end commits, and a handover straight after that would have cut it off. So a commit also releases the earlier pieces.

The other things that are called leases, of etcd's locks and permits and of standbys, decide no answer.

**What is not fixed.** A primary that still runs an earlier version has its lease. And `bounded-staleness` can be exceeded by as long as all of a copy's clocks were stopped, for the rest of one bound. A jump of the wall clock counts against the bound.

No fix is possible for that. Take a copy that has just been cut off, and a read that reaches it. P50 says that it answers. Now stop its machine with all its clocks for longer than the bound, just before the same read, and let a write be acknowledged meanwhile.
P19 says that it must not answer. But its memory, its clocks and its messages are the same in both. Only asking the primary for every read would be safe, and that is `linearizable`.

**Cost.**

- Every linearizable read, every read that the primary's own container answers, and each piece of a stream or of a command's output waits a round trip to the nearest quorum, unless a commit vouches for it. It waits for no disk, but does wait behind entries on that link.
  [On three continents](../fixes-cost.md#reads-without-leases) the median wait beyond the network's went from 2.3 to 35 ms. With f = 0 there is no trip. The `linearizable` figures in the README and docs/performance.md were measured with leases.
- One whose cut is empty, behind a cut that is still committing, waits for that commit and then for the round trip. A stream carries at most 4 MiB in each such wait.
- A move, a deploy or the pause for a backup holds writes for up to that round trip longer, if a stream has a message on its way.
- Such reads stop as soon as the primary loses its quorum, and not up to 480 ms later.
- A failover under such reads can begin up to 120 ms later, since the followers' last promise is newer.
- After a step ahead of the wall clock, a cut-off copy gives up its staleness bound early, by that step.

**Tests.** `TestALeaseRunsOutWhileAllOfAMachinesClocksAreStopped`, `TestALeaseRunsOutDuringAPause`, `TestALeaderWhoseClockStandsStillConfirmsNothingByItself`, `TestNoLeaseOutlastsAStopOfTheBootClockThatTheWallClockShows`,
`TestEachReadWaitsOneRoundTripAndReadsShareTheirAsks`, `TestALostAskIsRepeated`, `TestTheCommitOfAStreamedWriteReleasesAPieceThatIsStillBeingConfirmed`, `TestAJumpOfTheWallClockCountsAgainstAStalenessBound`.
Expected to fail: `TestAStalenessBoundRunsOutWhileAllOfAMachinesClocksAreStopped`.

**Review.** An independent review ran real processes at f = 0, 1 and 2 through 80 moves, with paused and cut-off primaries, links of 124 ms and of 2 Mbit/s, and a primary of either version among followers of the other.
No read was stale or refused, and 1,800 reads a second took 340 asks a second to each voter. It found that a move dropped a stream's last messages, though their writes had committed:
they began to wait for a quorum at the very commit at which the lead was offered. Ten moves lost 19 events, against 7 at 5eba9b2. A drain now waits for them, for a second at most
(`TestAMessageThatWaitsForAQuorumIsSentBeforeAHandover`, `TestADrainDoesNotWaitLongForAMessageThatIsNotConfirmed`), and ten moves then lost 2. [Those were sent after the last cut had begun](a-move-dropped-a-late-event.md).
The new messages also change what each seed of the simulation does. So those in `TestTheSeedsThatOnceFailed` and `TestALoneVoterOutlivesForgettingThatTheOtherHasLeft` no longer meet their bugs.
The review undid each of those six fixes in turn, and a scripted test failed every time.

**Later.** What remains is an assumption of [the fault model](../../docs/guarantees.md#what-driftwell-survives), and no longer an expected failure.
Plain tests show what Driftwell does then: `TestAStalenessBoundCountsOnlyTimeThatSomeClockOfTheMachineHasSeen`.
