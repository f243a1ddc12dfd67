# A challenge missed a call that was on its way

**How it showed.** An app sent a call to another service, answered 401, and then read the reply. For 26 of 60 keys the request with credentials
ran too, so the call was made twice. That breaks P24.

**Found by.** An independent test of request IDs, at 73141ac5.

**Cause.** `markChallenge` compares the bytes that the relay has read. Those that still wait in its socket, or on a connection that it has yet to accept, are not counted.

**Fix.** A key no longer outlasts a challenge if the spec has `uses` or `outbound`. The comparison of bytes is gone.

**Cost.** In such a service the second request gets 422, as at 60fc4d91.

**Test.** `TestAChallengeBesideACallOnItsWayUsesItsKeyUp`.
