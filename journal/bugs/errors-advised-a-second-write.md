# Some errors could be read as advice to write twice

Each of Driftwell's own errors was read for whether a client that follows it can write twice. These could.

| Error | What was wrong | Now |
|---|---|---|
| 422 `key-reused` | "Nothing ran. Use a new key" is also what a retry got whose token had been refreshed, or whose body had been encoded anew. | It says that the first attempt may have run, and what to do then. |
| 503 `unavailable` | "Nothing was changed" is true only of this attempt, which may follow a 504. | It says so, and to keep the key. |
| 404 `unknown-request` | It read as if the queued write did not exist, when only the caller's credentials had changed. | It says that the write may wait or have run. |
| 409 `no-answer`, as a page | A minute may be too short to wait. | It has advice of its own. |
| A queued write that the app did not answer | It was listed as `in-doubt`, which a read settles. | It is listed as `no-answer`, and its `Location` says so even without the primary. |

**Found by.** Not recorded.

The others are sound. A 504 names a key, and one of a gateway's that has been forgotten is refused and not run. `in-doubt`, `answer-gone`, `expired` and `caller-changed` advise a read.
The other 400s, 413, 431 and 501 come before any attempt.

**Cost.** None.

**Tests.** `TestAHolderIsToldThatTheAppGaveNoAnswer`. The wording has none.

**Review.** An independent review read the errors again. A gateway's own key is forgotten after `idempotency.answers`, and a retry then got `in-doubt` even while an app that gave no answer lived on.
It now gets `no-answer`, from an upgraded gateway: `TestAForgottenKeyIsNotInDoubtWhileItsAppMayBeAtWork`.
