# A saved response went to another caller

**How it showed.** The app knew its users by `X-Auth-Token`. A second user and a stranger repeated the first one's key and request, and got her response.

**Found by.** A review of the defaults and known issues, and then an independent test at 60fc4d91, on real processes.

**Cause.** Only three headers named a caller by default.

**Fix.** A saved response has a digest of all its request's headers but those known to be harmless, and goes only to a request with the same. The fingerprint is unchanged, so no stored key can run again. Earlier programs skip the digest.
A mismatch gets 409 and not 422, since it may be a true retry, whose client must not take a new key. A queued write's `Location` carries the digest, sealed to the headers whose names suggest a login, because a poll lacks such headers as a webhook's signature.
So whoever is given a `Location` can still read it if the login's header has an unlikely name. Once the response has expired, another caller gets `answer-gone`.

**Tests.** `TestASavedResponseGoesOnlyToItsCallerWhicheverFieldNamesThat`, `TestARecallGetsOnlyItsOwnCallersResponse`, `TestALocationAsksForTheCallerOfItsOwnWrite`, `TestAnotherCallersWriteIsNotTakenForARetryOfOneThatWaits`.

**Cost.** 19 to 43 bytes in each saved response. A client that changes an unknown header at each attempt needs `idempotency.caller`.
