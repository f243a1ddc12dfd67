# Coming back after a crash

**The problem (I8).** Raft assumes that a disk remembers. Ours may come back old or empty, and a member cannot tell. If it
votes or acknowledges under its old ID, a saved write can be lost: A and B commit an entry, B forgets it, and B and the
witness elect a leader without it. The code is `rejoin.go` and `proof.go` in `internal/consensus/group`.

## The choice

Every run starts with no ID, and says hello to all the nodes that it has heard of. There are three ways in.

1. **A leader gives it a new ID.** One entry removes the old voter and adds a learner, bound to a random number that the run
   drew at its start, so no other run can take that ID. The learner keeps its log and its checkpoint, and Raft replaces
   whatever does not match. The leader promotes it when it has caught up. It never takes the group below 2f voters for this,
   so with f = 2 two crashed members come back one after the other.
2. **It proves a clean stop.** It left a token with f other voters, and the first hello from its node uses the token up.
   A run that is stopped before it has an ID [leaves the claim to the next](bugs/a-clean-restart-left-no-proof.md#why-no-old-disk-can-vote).
3. **The others are no quorum.** When all voters have reported, twice, and at most f of them know their logs to be lost, it
   resumes in a term above all of theirs. It neither stands nor votes with a log worse than the best that it was told of.

Otherwise it waits, and its status names the nodes that are silent or empty. If all members have restarted, the last two ways also need
[an inquiry](former-members.md). The worst log that a member will accept is called its *minimum log* in the code, and its bar below.

## Options thought through, and not built

- *A coordinator that seals all voters and writes a new configuration.* It needs a second protocol for when the coordinator
  crashes. With a bar on each member's own vote, the ordinary election picks the best log and there is nothing to crash.
- *Recovering with 2f of 2f+1 voters.* Unsafe with one old disk: the absent voter may be the only one that remembers.
  `TestAnOldDiskWaitsForTheMemberThatKnowsBetter` is that case. The cost is real: if all nodes lose power and one never
  returns, an operator has to accept the risk.
- *Accepting any one peer's word for a clean stop.* A copy of the stopped disk could then be used once with each peer. So the
  disk names its holders, and needs them all. If one is away, the member rejoins as if it had crashed.
- *Scanning the log for configuration changes.* Each change carries the whole configuration instead. A committed configuration can then be
  learned from anyone, which is how stale members find out that they are stale. A removed member keeps its last configuration for
  the same reason.

A group with f voters or fewer (one that is still being founded) does not recover by itself, because an old copy of the
founder's disk would look exactly like it.

## Wrong guesses

- *"Raft's quorums overlap, so one change of voters at a time is safe."* Not when disks forget. Going from three voters to
  two, the leaving voter's acknowledgement committed an entry that only one remaining voter had. See `countableIndex` in
  `lead.go`, and [bugs.md](bugs.md). The first fix forgot the leader's own acknowledgement.
- *"The bar should include the log of a member that is about to be promoted."* It could be the best log and yet unable to
  stand, and the group waited for ever. Now its acknowledgements do not count until it knows that it is a voter.
- *"A proof may as well require the same configuration at both ends."* The floor moves often, and 8 of 40 clean stops under load
  left no proof. Only the voters have to match.

## Evidence

`go test ./test/sim -seed 1 -seeds 20000`: no failure, in 391 s on 8 cores. Those runs held 357,000 crashes, 51,000 old disks, 30,000
empty ones, 110,000 new IDs, 153,000 recoveries and 38,000 proofs. The same seeds had found the bugs in [bugs.md](bugs.md).

To see whether the simulation can fail, one line at a time was broken, with seeds 1 to 200:

| Planted fault | Seeds that failed | Scripted test that failed |
|---|---|---|
| no bar after a recovery | 13 | |
| a proof can be used twice | 5 | `TestAProofOfACleanStopWorksOnce` |
| acknowledge before the sync | 22 | |
| lead before applying earlier terms | 200 | all |
| count the leaving voter | 0 | `TestALeavingVoterCannotCommitItsOwnDeparture` |
| no new term after a recovery | 0 | none then; the rule is now checked in every run ([simulation.md](simulation.md)) |
