# Clean stops

## The problem

All three nodes of a cluster were stopped cleanly, and two were started again. Their services stayed down until the third returned, though after `kill -9` they went on.
It first showed beside a full disk, which only kept the third node's members from starting.

1. Voter a stops first, and so holds no proof of b's stop. b's only holder is c.
2. b's claim is on its disk, where a snapshot or a copy could use it. So b's [memo](crashes.md) counts only with its holders, who would have heard of that.
3. c stays away. a recognises b, and b must ignore it.

[No rule lets a claim on the disk and a memo both do with any voter](bugs/a-clean-restart-needed-its-one-holder.md). So a stopped member may have only one of them at a time.

## Options

| Option | Verdict |
|---|---|
| Leave the proof with every voter that answers, as 0.4.0 did | It fails for a voter that has stopped first, and each stop waits for the farthest voter. |
| Write no claim if a voter has stopped first | A trial passed the case above. But a node that was stopped by hand after another, and rebooted later, had no claim. |
| **Keep the claim in the memo, and move it to the disk when the machine shuts down** | Chosen. Only then is it known which of the two the next run will need. |

`group.PrepareReboot` first takes the ID out of the memo, and then writes the claim. A crash between the two loses both, which is a power cut.
The node calls it if systemd, OpenRC or System V init is stopping the machine. `driftwell-shutdown.service` calls it for a node that had stopped earlier.

A run that resumes used to forget the runs whose proofs it held unused, since a copy might have used one while the original kept its memo.
That cannot happen now, and the rule made a stop worse than a kill in one more way: c is stopped, b restarts, a is lost, and c returns unrecognised.
From cluster version 5 a holder marks such proofs, and keeps the runs.

## Beside 0.4.0

No message has changed. A memo of 0.4.0 that names holders still counts only with those, so each node's first start after the upgrade is as it was.
0.4.0 skips the claim in a newer memo, and returns as after a crash. So that field needs no gate.
`TestMidUpgradeACleanStopCountsForEitherProgramWhileASiteIsDown` takes two nodes forward, back and forward again while the third is off, with and without reboots.

## What it costs

- A power cut after a node was stopped by hand loses the claim, which 0.4.0 had on its disk. That member then needs a leader, all voters or `node vouch`, as after any power cut.
- So does a reboot without the unit, unless one of those init systems stops the node as part of it. Any other supervisor must run `driftwell node prepare-reboot`.
- So does whatever else voids a stopped node's memos: a disk that is moved to another machine, a runtime directory that ends with its container, or a kernel log that overflows on a guest with a generation ID.
- That command reads the node's log once, at shutdown.

**The loss shows only if f other voters did not answer at the stop, and are still down.** After a stop by hand, 0.4.0's claim needed every voter that had answered.
More than f of those are a quorum, which gives the member a new ID without any claim. A rolling upgrade restarts no machine, and loses nothing.

**It cannot be removed.** A member that stops with just f holders may next need its memo with an absent voter, or its claim with those holders. The first is this bug, and the second is its cost.
We thought of moving a claim to the disk even from a memo that may have been restored. But the original may have resumed by that memo and left the proof unused, so an old disk would vote.

A node with no memos writes its claim at the stop, as before. A stop no longer waits for the farthest voter.

## How it was checked

`TestAfterACleanStopOfAllVotersAnyMajorityGoesOn` tries 32 ways to stop, at f = 1 and 2. With the claim put on the disk and only its first f holders named in the memo, 25 of them fail.
With the claim on the disk and no holders named, `TestASnapshotOfAStoppedMembersDiskHasNoClaim` fails. If `PrepareReboot` leaves the ID in the memo, `TestAMemoLeavesNoProofUnused` does.

The random simulation now also stops all processes in turn, cuts the power after a stop, calls off a reboot, and leaves a claim beside a memo as 0.4.0 did.
`systemd-analyze` accepts the unit, but no real init system was shut down.
A review found that the unit could stop after a disk with `nofail` was unmounted, so it now names the node's directory.
