# A copy showed an inferred commit that a later read lacked

**How it showed.** In a scripted simulation only. A replica and the witness both suspected the leader. The replica saw from the witness's pre-vote that a quorum held the leader's last entries, and applied them.
Its election then stalled, and the witness went back to the old leader, which confirmed a read without those entries. No acknowledged write was missed, but one read could show less than an earlier one.

**Found by.** Working out why a gateway may confirm a primary.

**Cause.** A confirmed read assumes that no copy has applied more than the leader knows to be committed. `inferCommit` broke that while the old leader could still lead.

**Fix.** A copy applies nothing from an inferred commit until it knows a later leader. The commit is saved with the vote, so a run that starts with its whole log committed, in a later term, waits too.

**Cost.** The winner of an election applies the last entries after the votes have come, and not while they travel.

**Tests.** `TestALeaderConfirmsNoLessThanACopyHasApplied` and `TestAnInferredCommitIsNotAppliedAfterARestart`.
