# An app that went on after a hanging write could show half of it, or stay jammed

**Found by.** A review of [the change that spares such an app its restart](../window.md#a-write-that-hangs), by reading.

**Cause.** The restart had covered three things.

- Cuts were kept from readers until the app closed the write's connection. But Driftwell half-closed it first, and many servers close in return while their handler goes on.
  If the app had not taken the whole body, nothing was watched at all. A snapshot could then show half of a write that a lock in memory hid at the primary.
- A jam counted only if no write succeeded. One login that did not need the lock kept a deadlocked app without readers running for good.
- With nobody barred, one address that sent 100 hanging writes a second took each place in the app as it came free. Of another client's 77 writes, 52 were refused, and that had no end.

**Fix.** With readers, the connection stays open until the app answers or closes it by itself. A write that hangs amid its body counts as kept, so it hides cuts for five minutes, and then the app is restarted.
Eight hanging writes in one run are a jam, unless one address sent them all beside other users.
A client that has more than a lane's limit in the app no longer counts against the others, and none of their writes is then refused.

**Cost.** With readers, a handler that ends only when its client leaves now holds them up for five minutes, and then costs a restart. Two addresses can have an app restarted every five minutes.

**What is left.** An app that drops the connection by itself, or whose proxy answers 504, can still be [at work unseen](a-backup-held-half-of-an-unanswered-write.md), as before.

**Tests.** `TestAServerThatOnlyHangsUpInReturnHasNotLetGoOfAWrite`, `TestAWriteThatHangsAmidItsBodyCountsAsKept`, `TestAnAppIsRestartedIfSomeOfItsWritesAreJammed`, `TestAStreamOfOneClientsHangingWritesCostsOthersNothing`.
