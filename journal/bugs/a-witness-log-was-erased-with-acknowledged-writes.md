# A witness's log was erased with acknowledged writes in it

**How it showed.** A service lost its name, or its history was not chosen, after its last primary's disk was lost. The copy that was set aside lacked writes that the witness had, and the witness's log was erased.
A copy whose directory could not be listed just then, as when the node is out of descriptors, was erased and not set aside.

**Found by.** A reviewer of the fix for [`recover`](recover-lost-writes-that-had-survived.md).

**Cause.** Only copies were kept, each with its own log applied. That could also be a deposed primary's, whose last entries never committed. Any error in listing a directory was taken for its absence.

**Fix.** Every member sets its log aside as a file, and leaves its copy as it is. `salvage` applies the logs that it is given, by the rules of a recovery (`replica/tail`), and checkpoints nothing.
An entry that cannot be read is waited for until the log gives it up, and only a directory that is known to be absent counts as absent.

**Cost.** A file as large as the log at each member, and one more warning for each witness. If a member returns only after a recovery has gone on from the last copy,
its log is kept but may have no copy to be applied to. That is the loss which the operator accepted.

**Tests.** `TestWritesThatOnlyAWitnessHadCanBeSalvaged`, `TestACopyIsNotErasedBecauseItsDirectoryCouldNotBeListed`, `TestACopyThatIsSetAsideKeepsTheLogsTail`.

**Review.** An independent review read how a log is saved and moved, and failed each disk operation of setting a copy aside in turn, in four ways. Nothing was lost.
Most of the failing reads in `TestACopyThatIsSetAsideKeepsTheLogsTail` came after the last read and never happened, so it now fails each read in turn.
