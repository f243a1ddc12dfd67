# A queued write that was redirected vanished

**How it showed.** Two writes got 202. The app answered 307 and 308 and stored neither, and `queue` listed nothing.

**Found by.** An independent test of HTTP clients at 60fc4d91, on real processes.

**Cause.** Holders forgot a write after any status but a few.

**Fix.** They forget it only after a status that is known to be final: 2xx, 303, or a listed 4xx without `Retry-After`.

**Tests.** `TestOnlyAFinalStatusLetsAHolderForgetAWrite`.

**Cost.** 302 can mean success or a wrong address. It is listed, since a loss is worse. So an app that answers a form with 302 has those writes listed until its owner clears them.
