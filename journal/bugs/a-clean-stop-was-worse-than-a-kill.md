# With f sites down, a clean stop was worse than a kill

**How it showed.** In simulated storms with f voters off for good. When the other processes were only killed, all 400 storms ended with writes.
When half of the kills were clean stops, 149 of 400 ended with the service waiting for an operator. There were two main ways:

- A node stopped cleanly, and crashed during its next start. It had taken its claim off the disk, and had no memo.
- Both remaining nodes stopped cleanly together. Each held the other's proof, and a proof needs an inquiry that all voters answer.

**Cause.** Leaving a proof ended the memo, because a copy of the disk could resume by that proof unheard by the other voters.

**Fix.** The memo stays, and names the proof's holders. All of them must recognise the next run. A copy that had used the proof would have been heard by each,
and each uses up the proof as it answers, so no copy can use it later. One holder would not do at f = 2, since its disk may go back too.
All 400 storms now end with writes.

**Tests.** `TestACrashJustAfterACleanRestartNeedsNoOperator` and `TestCleanRestartsOfAllThatAreLeftNeedNoOperator`. Without the rule about holders,
`TestAMemoLeavesNoProofUnused` and `TestAnOriginalDoesNotResumeAfterItsCopyHasProvedACleanStop` fail.
