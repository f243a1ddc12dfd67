# A challenge, or a redirect from a read route, uses a key up (open)

**How it showed.** `curl --anyauth` sends a write without credentials, gets the app's 401, and sends it again with them and the same key. That gets 422 `key-reused`, so such a client can make no write with a key.
`curl -L` also gets 422, after its write has run, if redirects lead it through a read route to a write route. Nothing is lost or doubled.

**Found by.** A tester of clients and connectors, on real processes.

**Cause.** [A key goes on](a-redirect-was-taken-for-a-reused-key.md) only to the `Location` of a redirect that the ledger has saved. A 401 is no redirect, and a read leaves no record.

**Attempts.** Two were built. Each made its test pass, and was undone, since it turned a refusal into a write that ran twice.

| Attempt | What it broke |
|---|---|
| Run the request again if the first had no `Authorization` and got 401, and this one has it | An app that has had an effect before it answers 401, as one does that passes on another server's answer, had two under one key (P24). The test's own app counted to 2. |
| Let any `GET` follow a saved 301, 302 or 303, unless that answered a `GET` | A retry that had become a `GET`, as after a load balancer's own redirect, ran again. `TestARetryThatHasBecomeAGetDoesNotRunAgain` now guards that. |

The rest is reasoning. **The 401 has no fix** for apps in general: one that had an effect and one that had none can give the same answer. The effect may lie outside the volume, and a cut does not say which request changed what.
The 422 is also what P33 gives to another caller.

For the chain, to make a write of every read that has a key would replay or refuse the reads of clients that put one key on all their requests.
To try: have the primary repeat the read that the saved `Location` names, and run the request only if that redirects to it.

[The documents](../../docs/http.md) now say what such a client must do.

**Cost.** None.

**Tests.** `TestAClientThatAnswersAChallengeMayKeepItsKey` and `TestAChainOfRedirectsKeepsItsKeyThroughARead`, which are expected to fail.
