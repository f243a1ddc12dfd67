# A challenge, or a redirect from a read route, uses a key up (open)

**How it showed.** `curl --anyauth` sends a write without credentials, gets the app's 401, and sends it again with them and the same key. That gets 422 `key-reused`, so such a client can make no write with a key.
`curl -L` also gets 422, after its write has run, if redirects lead it through a read route to a write route. Nothing is lost or doubled.

**Found by.** A tester of clients and connectors, on real processes.

**Cause.** [A key goes on](a-redirect-was-taken-for-a-reused-key.md) only to the `Location` of a redirect that the ledger has saved. A 401 is no redirect, and a read leaves no record.

**Fix.** None is plainly safe. These were weighed, and not built.

| Way | Why not |
|---|---|
| Run the request again after a 401, if its credentials have changed | That looks just like a retry with a refreshed token. An app may answer 401 after it has had an effect, as one does that passes on another server's answer, so the write could run twice. |
| Let any `GET` follow a saved redirect | A `GET` can be a write, and a changed retry of one would run again. A key that really is reused would no longer be refused. |
| Make a write of every read that has a key | Some clients put one key on all their requests. Their reads would be replayed, or refused. |

[The documents](../../docs/http.md) now say what such a client must do.

**Cost.** None.

**Tests.** `TestAClientThatAnswersAChallengeMayKeepItsKey` and `TestAChainOfRedirectsKeepsItsKeyThroughARead`, which are expected to fail.
