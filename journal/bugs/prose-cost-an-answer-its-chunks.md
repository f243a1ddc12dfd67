# Prose in a request cost its answer the chunks

**How it showed.** In a review. A body with "post " or "input " in it was sent with `Connection: close`. Jetty 9.4 answers that without chunks, so an answer that it gave up looked whole. At 5eba9b2 it had chunks.

**Found by.** A reviewer.

**Cause.** The search for a request hidden in a body had been widened for servers that take a request line without a protocol. For such a server, prose really can be a request.

**Fix.** That is a property of a server's parser, so it is asked. The first time that a container gets such a body, it is sent `HEAD /.driftwell/parser` without a protocol, then with `x` for one, and then with a real one, for as long as it answers 400 or 505.
A server that refuses only the first two gets `Connection: close` for no more bodies than at 5eba9b2. Any other reply, or none, leaves the wide search in force.

**What remains.** A server that both takes such lines and drops its chunks has to lose one or the other. We know of none.

**Cost.** Up to three requests in each container's log, for which that first body waits, for 3 s at most. A server that is too slow is asked again a minute later.

**Tests.** `TestAStrictServerKeepsItsChunksForProse`, `TestOnlyAServerThatRefusesALineForItsLackOfAProtocolIsStrict`. Debian's Jetty was sent the two questions by hand, and answered 505 and 200.

**Review.** An independent review found two faults. A server that splits the line in three and ignores the last part passed for strict, so a body could hide `DELETE /orders/1 x` from it. Hence the second question.
And an app that dies of a malformed line would have been sent one again after each start. A member now remembers a release whose server was not strict, so that can happen once at each, until its node restarts
(`TestABodyCannotHideARequestFromAServerThatTakesAnyProtocol`, `TestAServerThatDiesOfTheQuestionIsNotAskedAtItsNextStart`).
A second review read both changes. A strict server that hangs up on the question for another reason, such as a restart, keeps the wide search for the rest of its release at that member. One that takes over a second to die of it is asked again.
