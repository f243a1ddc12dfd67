# A challenge, or a redirect from a read route, used a key up

**How it showed.** `curl --anyauth` sends a write without credentials, gets the app's 401, and sends it again with them and the same key. That gets 422 `key-reused`, so such a client can make no write with a key.
`curl -L` also gets 422, after its write has run, if redirects lead it through a read route to a write route. Nothing is lost or doubled.

**Found by.** A tester of clients and connectors, on real processes.

**Cause.** [A key goes on](a-redirect-was-taken-for-a-reused-key.md) only to the `Location` of a redirect that the ledger has saved. A 401 is no redirect, and a read leaves no record.

**Attempts.** Two were built. Each made its test pass, and was undone, since it turned a refusal into a write that ran twice.

| Attempt | What it broke |
|---|---|
| Run the request again if the first had no `Authorization` and got 401, and this one has it | An app that has had an effect before it answers 401, as one does that passes on another server's answer, had two under one key (P24). The test's own app counted to 2. |
| Let any `GET` follow a saved 301, 302 or 303, unless that answered a `GET` | A retry that had become a `GET`, as after a load balancer's own redirect, ran again. `TestARetryThatHasBecomeAGetDoesNotRunAgain` now guards that. |

**Fix.** Each now rests on evidence.

- A key goes on after a 401 that has `WWW-Authenticate`, if its request had no `Authorization` and no file changed while it ran. The next request must be the same but for credentials, cookies and a body that was left out.
- If a `GET` does not follow the saved redirect, the primary repeats the reads that this leads to, and runs the request only if they redirect to it.

The 401 is saved with the mark of a redirect, so a primary of 60fc4d91 finds the second request's record too.

**What remains.** A cut does not say which request changed what, so a challenge beside another write still uses its key up: `TestAChallengeBesideAnotherWriteUsesItsKeyUp`. So does one [beside a call](a-challenge-repeats-a-call.md).
That is now the rule, since at most once outranks convenience, and the 422 says what to do.

**Cost.** Every primary's mount now counts changes. A challenge under a client's key costs a pass over the app's files, and such a chain runs its reads twice.

**Tests.** `TestAClientThatAnswersAChallengeMayKeepItsKey`, `TestAChainOfRedirectsKeepsItsKeyThroughARead`.
