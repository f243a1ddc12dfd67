# A browser whose first requests overlapped missed its own write

**How it showed.** In Chromium, at `session`, a page sent a read and a write before it had any cookie, and its next read lacked the write. Either the write's route had `queue: fallback`, or a slow `eventual` read ended after it.

**Found by.** A tester of clients and connectors, on real processes.

**Cause.** [An earlier fix](a-page-at-another-origin-missed-its-writes.md) gave no cookie to a browser that had sent none, unless the answer was known to cover all that it could have seen. But the overlapping read had meanwhile
set an older cookie, which passed for the whole session. A fallback route's answer, a `Location`'s, a 409 and a weak read all left their version out of it. The weak read also expired the write's cookie, and put nothing in its place.

**Fix.** Every answer sets its cookie again. A browser's cookies pass for its whole session only beside `Driftwell-Session.whole`, which is set by a write or a linearizable read that came without it.
So a path that forgets to say that its answer covers everything now costs a linearizable read, and no wrong one.

**Review.** The first attempt marked a partial session instead. But after `Clear-Site-Data`, a slow answer to an earlier request then left an older cookie that passed for the whole.

**What was left.** That still happened if the slow answer was one of a browser's first, and so set `whole` itself. It is the same answer that an ordinary first visit gets, and nothing that the clearing answer sets outlives the clearing.
So `whole` is gone, and [no browser's cookies pass for its session any more](a-browsers-cookies-passed-for-its-session.md).

**Cost.** One more cookie, and one linearizable read for each browser after the upgrade. A cache that keeps no answer with `Set-Cookie` again keeps no new browser's weak read, as in 5eba9b2.

**Tests.** `TestABrowserWhoseFirstRequestsOverlapMissesNothing`, `TestASlowWeakReadExpiresNoCookieThatItDoesNotReplace`, `TestAWeakReadDoesNotReplaceACookieThatWasCleared`, `TestASlowAnswerDoesNotReplaceACookieThatWasCleared`.
