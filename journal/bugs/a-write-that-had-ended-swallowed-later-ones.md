# A queued write that had ended swallowed later ones like it

**How it showed.** By reading, and then in a unit test. A queued write met a 500 and was listed. Days later, when its key had been forgotten and the app mended, it was sent again. It got 202 and never ran, and so would every later one until the owner cleared the list.

**Found by.** Not recorded.

**Cause.** A holder took any write with the same key and content for a retry of the one that it kept, however old that was.

**Fix.** Unless a holder can tell that the two are within `idempotency.keys` of each other, the write waits anew, and another holder's word on the earlier one does not end it. The ledger decides whether it runs, as for any write.

**Cost.** None in format. The earlier failure leaves the list of the holders that take the later write. After a restart of its machine a holder delivers even an early retry, and may then list `answer-gone` for `app-failed`.

**Tests.** `TestAWriteThatHasEndedRunsIfItIsSentAgainOnceItsKeyIsForgotten`, `TestAWriteThatHasEndedRunsIfItIsSentAgainWithoutTheCatalog`.

**Review.** The first fix went by the ledger's age and by how long the holder had had the write. An independent review showed three ways in which a write still got 202 and never ran, if its gateway had no catalog: its holders' machines had restarted,
a holder of the first told of that one's end, or it was copied to such a holder. Both are now dated by the clocks that the holder has read, and what it cannot date is left to the ledger
(`TestAWriteThatIsSentAgainWithoutTheCatalogIsNotTakenForTheOneThatEnded`, `TestAWriteThatHasEndedStaysSoThroughARetry`).
