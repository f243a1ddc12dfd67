# An old disk voted on a former member's word

**How it showed.** One voter came back on an old disk, which is within f, and so did a former member. An acknowledged write was lost.

**Found by.** The simulation, in a seed that broke I8. A reviewer of 5eba9b2 showed that it loses a write.

**Cause.** The former member's old disk still held the proof of the voter's clean stop. Holders drop their proofs when the voters change, but a
holder that has left may be on any disk. The voter took its old ID without comparing logs, and helped to elect a member that lacked the write.

**Fix.** A claim of a clean stop ends as soon as its member learns that the voters have changed, and is not used while an inquiry has named a later configuration.

**Cost.** Such a member rejoins under a new ID.

**Review.** An independent review undid the fix. The first test below failed, but the seed no longer did, so it now has a script beside it.

**Tests.** `TestAFormerMembersProofDoesNotLetAnOldDiskVote`, `TestTheSeedsThatOnceFailed`.
