# An old disk resumed by a proof that was off during an operator's word (partly open)

**How it showed.** A voter stopped cleanly, and ran again on a word while its proof's holders were off. Before any restart had been committed, it was restored to that stop. The holders returned and vouched for it, which breaks I8.

**Found by.** The simulation at 6258d9af, in seed 7001000342 of `TestNoOldOrCopiedDiskResumesAmidCrashes/service`.

**Cause.** Only a committed restart kept such holders from being believed. In that seed no leader had been elected. But a script showed the same after an election, so the disk had forgotten a vote, and could have given a term a second leader.

**Fix.** No leader is elected without the member or one of its f holders. So if a voter's log has a term that none of those knows, the member gives up its claim, and compares logs.
It waits for the reports of live voters, for up to 2 s after its inquiry.

**Cost.** That wait, if a voter's node is up and its member is not.

**What remains.** The node of the one voter that knows may answer the inquiry while its member's report stays away. By reading, a holder may also have stood in that term by chance.
To require every report was tried. It fails the script `former_members_with_proofs`, in which two of three go on while the third's node runs no member. To try: put each log's last term in the inquiry's replies.

**The checker.** Before an election, no disk need show the word, so nothing can refuse the claim. The checker now passes that case, and no other.

**Tests.** `TestAProofThatWasOffDuringAnElectionOnAWordLetsNoOldDiskIn`. Expected to fail: `TestAnElectionOnAWordLetsNoOldDiskInThoughItsLeaderReportsLate`.
