# A write was called `in-doubt` because its key was ahead of a primary

**How it showed.** A primary was paused, and another took over. A write there got 504, with a gateway's key. Its retry reached the old primary as that resumed, and got 409 `in-doubt`, though its answer was saved.
And after a restore of all members, a write got `in-doubt`, a read showed nothing of it, and the same request later ran (P31).

**Found by.** A tester of [the fix that brought it](a-key-from-a-lost-version-ran-again.md), on real processes.

**Cause.** The refusal of a key whose version the primary lacks waited for a cut. An idle primary's cut is empty, and does not show that it still leads.
The gateway also took that refusal for a last word, though it lasts only until the group has reached the version.

**Fix.** The primary has its group confirm it first. The gateway answers 504 if an attempt's fate is unknown, and 503 to a client's retry.

**Cost.** After a restore of all members, such a retry gets 503 until other writes have brought the group to its key's version, which an idle service never reaches. The answer says why.
The same goes for a queued route, where such a write is [no longer queued](a-queued-write-with-a-key-that-was-ahead-ran-after-in-doubt.md).

**Tests.** `TestADeposedPrimaryDoesNotSayThatAKeyIsAhead` and `TestOutcomes`.
