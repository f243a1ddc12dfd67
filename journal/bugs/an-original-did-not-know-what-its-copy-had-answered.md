# An original did not know what its copy had answered, and let an old disk in

**How it showed.** In scripted simulations. A copy of the witness's disk ran on another machine, with no link to the primary, and never got an ID.
It only answered the replica, which recovered or proved a clean stop with that answer. The witness's original then resumed by its memo, since the primary had heard no other run.
It still recognised the replica's earlier run, or held its unused proof. An old disk of the replica then took back its ID.

The case with the proof is older than memos, and needs no second machine. The witness stopped cleanly, started, vouched for the replica, and was restored to its clean stop.
It then resumed by a proof of its own, with the replica's unused again.

**Found by.** Asking what a run can do without an ID. 6,800 random storms of copied disks had not found it.

**Cause.** The memo's rules only asked whether a copy had *held the ID*. But answers count too, and only their receiver knows of them.

**Fix.** A run that may recover names, in each hello, the runs that answered its last round. A voter that has heard another run of one of those forgets it.
A recovery needs two rounds with the same runs, so every voter has been told by then. And a run that resumes, by a memo or a proof, drops the proofs that it has not used, as a new ID would.
A member whose proof is dropped so needs its memo, a leader or all voters.

**Rejected.** Having voters forget all runs at any hello of a second round is simpler. But one rebooted node would then cost the killed ones their memos.

**Tests.** `TestAnOriginalDoesNotResumeAfterItsCopyHasReportedToARecovery`, `TestAnOriginalKeepsNoProofThatItsCopyMayHaveUsed` and `TestARestoredHolderKeepsNoProofThatItMayHaveUsed`.
