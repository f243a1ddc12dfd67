# A write took effect after `in-doubt`

**How it showed.** A client got `in-doubt`, read the state as it was told to, and saw nothing. The write then took effect.

**Found by.** [The first independent check](../independent-check.md#what-it-found-earlier). The black-box check showed it again at 5eba9b2, in `dropped-connection`.

**Cause.** An app that dropped a write's connection, or let a `GET` on a write route outlast its deadline, and lived on, was taken to have finished with it.

**Fix.** Such a write gets 409 `no-answer` for as long as that run of the app lives. The app is not restarted, since any client can make a handler panic.
Each run keeps those keys in memory, which is enough, because nothing of a run commits once its primary has ended. When the run is dead a retry gets `in-doubt`,
but only after a further cut has committed, so that a read at a copy shows the run's last changes too.

**Cost.** A new error code. After 65,536 such writes in one run, a retry of any write without an answer gets `no-answer` until the run ends. A gateway that is not upgraded yet says `in-doubt` for it.

**Tests.** `TestTheStateSettlesAWriteThatIsInDoubt`, `TestAWriteIsInDoubtOnlyOnceAllThatItsRunWroteIsCommitted`.

**Review.** An independent review read the paths through drains, `stop_grace` and failovers, and found one gap: [a key that the ledger had forgotten](errors-advised-a-second-write.md).
