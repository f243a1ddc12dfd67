# Restored memory

## The problem

A guest without a VM generation ID [can be put back with its memory](bugs/a-machine-was-restored-with-its-memory.md), and then votes under an ID whose acknowledgements it has forgotten. Two tests showed harm:

1. Voters a and b commit a write. b is put back, and a is cut off. b and c elect a leader that lacks the write.
2. Two former members are put back, commit in their old term, restart, hear of the group, and [erase those writes](bugs/restored-members-writes-were-erased.md).

## Kept: the group records what its members have acknowledged

From cluster version 5 each configuration says how much committed log each member has acknowledged, and keeps that for the last 32 nodes that have left (`group/departure.go`).
A member whose log falls short of its own record has gone back. Its copy and its log are quarantined, and it starts again as on an empty disk.

- **That ends case 2.** `TestFormerMembersThatGoOnInTheirOldTermAndThenRestartKeepTheirWrites` now passes for 1 to 16 writes. A member that was only down or paused has all that it acknowledged, so it is not quarantined, as it was in the first attempt.
- **It narrows case 1.** c used to expose b only if c's process had heard b's later self. Now c's disk does, if a configuration has committed since the snapshot: `TestAVoterWhoseMemoryIsRestoredElectsNobodyWhoKnowsOfItsLaterLog`.
  No pause or partition can set it off.

The record has a length and the index of a configuration. A revived log can grow exactly as long as the real one, but it cannot hold that configuration.
It is carried from one configuration to the next, since a new leader knows nothing of a member that is down.

**A wrong guess.** We meant to quarantine every former member whose log is short. But an old disk that was restored without memory looks the same, and `former_lone_member` failed.
One restored disk could then leave a copy to purge for each service that had moved away. So that rule is only for voters on machines that do not trust their memory.

**What it costs.** By its encoding, about 10 bytes in a configuration for each member, and 20 for each node that has left. On a machine that does not trust its memory, a former voter's old disk is quarantined until `purge`, where it was erased.
A former voter whose departure is not recorded, because 32 other nodes have left since or because its own configuration is from before the record, is quarantined too (`TestFormerMembersWhoseDepartureIsForgottenKeepTheirWrites` has the first form).
That leaves a sound copy to `purge` if such a node was only down for long. Case 2 remains under a false `--trust-memory`.

## Kept: compare boot clocks

The two designs below failed because a broken session is no evidence: a pause and a partition break one too. A boot clock is evidence. A restore puts this machine's back, and the peers' run on.
So each session begins by asking for the peer's boot clock, in the unused half of an answer that was there already, and asks again every ten seconds. A node that does not trust its memory ends its process, before it has sent a message,
if a peer's clock has gained more than 2 s and a tenth of the time since the last answer (`peer/slip.go`). It compares from before the earlier question to after the later answer, so no delay can set it off. The tenth allows for chrony's fastest slew.

That covers case 1 whenever c's machine has not rebooted since the snapshot, even if its process has restarted or it never heard b's later self. A signal or a partition moves no boot clock, so P47 holds as before.

- **Left:** a hypervisor that sets the clock forward after a restore; peers that have all rebooted; and a partition after the restore that lasts ten times as long as the restore undid, which uses up the allowance.
- **Cost:** on a guest with no generation ID and no `--trust-memory`, a hypervisor's pause that stops the clock for about 3 s counts as a power cut. So does a peer's clock that leaps forward, for a node that has no session with another peer from before the leap.
- **A wrong guess.** The first form believed any one peer, since we took a leap for too rare to matter. An independent test restarted one node with its clock 30 s ahead, and all the others ended. A restore breaks every session, so one that has
  lasted throughout now clears the node (`TestOnePeersClockThatLeapsEndsNoProcess`). Two machines that are restored together with their connection clear each other, which is more than f = 1 allows.
- **Rejected on paper:** to number pongs by the boot clock. That needs no question, but the reading would come a beat after the session had opened, and says nothing of which boot it is from.

`TestABootClockThatSlipsAgainstARestartedPeersEndsTheProcess` shows it with clocks that the test moves. No real machine was restored.

## Not kept: distrust a node that loses most of its peers at once

A restore breaks a node's sessions. So we built two designs that act when a node that does not trust its memory loses most of its sessions within 1.5 s. Both are in the history, up to e046bd65, "group: take back both trials for a node that loses most peers at once".

- **Rejoin as after a power cut:** 0fed41b1, "group: rejoin as after a power cut when most peers are lost at once".
- **Keep the ID, and stay out of elections until all voters are within reach, for 30 s at most:** 16135a1e, "group: only stay out of elections for a while after most peers are lost".

| | Neither | Rejoin | Wait 30 s |
|---|---|---|---|
| Case 1, with a cut off for 10 s | a leader lacks the write | safe | safe |
| Case 1, with a cut off for a minute | the same | safe | a leader lacks the write |
| Simulation: f voters are lost for good, and then come pauses and partitions. Seeds that never wrote again, of 40 | 0 | 10 | 0 |
| In process: one of three sites is lost, and another is cut off for 2 s. From the mending to the next write, for each lost site | 0.04 to 0.19 s | never | 28.7 s |
| Soak on real processes, two rounds of at least six faults | not run | passed | not run |

The simulation was `go test ./test/sim -run TestGroupGoesOnWhile -seed 1000 -seeds 40`, and the times in process are virtual. That soak mends each fault, so it cannot show the harm.

The first design cures case 1, but a pause or a partition beside a lost voter then needs `node vouch`. The second needs nobody. It costs every such partition half a minute, against P47, and only puts the loss off.

No design can have both. If b was only paused and a is lost, b and c have the same memory, disks and messages as in case 1, and P47 says that they go on.
Nor is case 1 within f = 1: of the two voters that had the write, one has lost it and the other is out of reach. But it takes no false word, the cut need only be brief, and the first design cures it.
So it stays a known issue, and `TestAVoterWhoseMemoryIsRestoredUnseenLosesNothing` an expected failure. `TestAnUnannouncedRestoreOfOneMemoryStartsASecondHistoryAndBothStop` shows what follows, and `TestAPartitionBesideALostVoterNeedsNoOperator` guards the other side.

No real machine was restored. The random simulation restores disks and never memory, so it shows only that the new rules quarantine no sound disk.
Its checker first excused any restored node that had ever left. It now keeps its own account of syncs (`test/sim/departure.go`), and allows a quarantine only
where an old disk still votes and lacks a committed entry that its node had stored before it left. 3,363 seeds of 14 kinds passed with these rules and [those for clean stops](clean-stops.md).
