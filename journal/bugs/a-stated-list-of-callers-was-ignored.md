# A stated list of callers was taken for the default

**How it showed.** With `idempotency.caller: [Cookie, X-Api-Key]`, a retry with a new signature got 409 `caller-changed`. With the two names in the other order, it got the saved response.

**Found by.** An independent review of the gateway's fixes.

**Cause.** Whether a spec had a list of its own was guessed by comparing it with the default.

**Fix.** A stated list that equals the default is stored in lower case. That needs no new field, and leaves every fingerprint as it was. It takes effect at a service's next deploy.

**Cost.** A spec that spells out the default now vouches, as any other list does, that no other header holds a login.

**Test.** `TestASpecNamesItsCallerEvenByTheHeadersOfTheDefault`.
