# A challenge missed a call that was on its way (open)

**How it showed.** An app sent a call to another service, answered 401, and then read the reply. For 26 of 60 keys the request with credentials
ran too, so the call was made twice. That breaks P24.

**Found by.** An independent test of request IDs, at 73141ac5.

**Cause.** `markChallenge` compares the bytes that the relay has read. Those that still wait in its socket, or on a connection that it has yet to accept, are not counted.

**Test.** `TestAChallengeBesideACallOnItsWayUsesItsKeyUp`, an expected failure.
