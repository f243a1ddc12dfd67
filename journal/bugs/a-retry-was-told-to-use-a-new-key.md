# A retry of a write that had run was told to use a new key

**How it showed.** A retry got 422 `key-reused`, "Nothing ran. Use a new key", and a client that did so wrote twice. That happened if any cookie had changed,
after a restore if `idempotency.caller` had ever changed, and ten deploys after such a change.

**Found by.** A reviewer of 5eba9b2 built the case of a restore. That of cookies was already a known limit, which the black-box check showed in `cookies`. Who found the third is not recorded.

**Cause.** The ledger kept one sum of the request with its cookies, so other cookies looked like another request. The earlier values of `idempotency.caller` were known
only from the release history, which forgets old releases and is not in a backup.

**Fix.** Three of the eight bytes that the ledger keeps are now of the same request without cookies. If only those match, the answer is 409 `caller-changed`.
The current release carries the last 16 earlier values of `idempotency.caller`, and so does a backup.

**Cost.** A write with cookies is summed twice. Five bytes, and not eight, must match for a replay, so somebody who knows a key and its request needs about 2^40 tries
at other cookies. One reused key in 2^24 gets 409 in place of 422. The new form is written only once every node is upgraded, and a write from before that still gets 422 for other cookies.
A backup of 5eba9b2 knows only its own spec's callers.

**Tests.** `TestARetryThatHasPickedUpACookieIsNotToldToUseANewKey`, `TestOnlyARetryWithOtherCookiesIsToldThatItsCallerChanged`, `TestARestoreKnowsARetryFromBeforeTheCallerChanged`, `TestACallerOutlastsTheReleaseThatHadIt`.

**Review.** An independent review traced both forms of the sum through old and new primaries, gateways and holders, and retried keys across failovers in both directions of an upgrade. It found nothing.

**Review.** An independent review read both forms of the sum, and how they mix during an upgrade, and found nothing.
