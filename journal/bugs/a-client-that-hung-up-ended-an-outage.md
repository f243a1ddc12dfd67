# A client that hung up made others wait for a primary that was out of reach

**How it showed.** In `queue-expiry`, a site that was long cut off refused writes, as it should. But a client with 1.5 s of
patience never saw that refusal, in 30 s of trying.

**Found by.** The black-box check, when refusals without [a fresh stamp](../stamps.md) were added.

**Cause.** While the primary is out of reach, one request in 2 s looks for it, and the others skip the wait. Any outcome but a
miss counted as having reached the primary, and that included a client's hanging up. So each of that client's attempts made the
next one wait in full. Writes with `queue: fallback` had always been delayed in the same way.

**Fix.** A request whose client has left changes nothing in what the gateway knows of the primary.

**Test.** `TestAClientThatHangsUpDoesNotMakeOthersWaitForAPrimaryThatIsOutOfReach`.
