# A repair waited behind a move

**How it showed.** A voter was lost while a move waited for a client's long write, and was not replaced until that ended. Nor could the move be called off, and `plan` did not answer. The same held while a transferee built its index.

**Found by.** Not recorded.

**Cause.** One goroutine takes the steps, and the handover held it. And no vote moved before a handover could follow, even in place of a lost one.

**Fix.** The wait for long writes gives way to a repair, to an operator's request, and to the loss of the transferee. `plan` and orders to the planner are served during it. Votes are held back only while 2f+1 voters are up.

**Cost.** The handover begins again afterwards, and may then have newer long writes to wait for.

**Tests.** `TestARepairDoesNotWaitBehindAMoveThatALongWriteDelays`, `TestAMoveThatALongWriteDelaysCanBeCalledOff`, `TestALostVoterIsReplacedWhileAHandoverWaitsForItsTransferee`.
