# Users who shared a password got each other's pages

**How it showed.** Behind a load balancer that nobody had declared, users with the same `Authorization`, or the same harmless cookie, got the response to the previous user's link, if the app answered twice. No release had this.

**Found by.** A review.

**Cause.** Without `keep_alive`, reads with one connection, equal headers and what looked like a login shared a connection to the app.

**Fix.** That is gone, and a connection again carries one request. [No narrower rule was sound](../one-clients-connection.md#why-it-was-taken-out).

**Test.** `TestUsersWhoLookAlikeBehindABalancerGetOnlyTheirOwnResponses`.
