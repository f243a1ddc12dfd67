# Queued writes yielded to live requests until they expired

**How it showed.** At a primary where requests always wait for 200 ms, a holder delivered five writes a second of the fifty that it took.

**Found by.** A storm on shared cores, in which a backlog grew to 2,900.

**Cause.** Deliveries put up with a wait of at most 100 ms. Beyond that their window fell to one, however old they were.

**Fix.** Once writes have used an eighth of their lifetime and are still falling behind, they put up with any wait.

**Cost.** Live requests then share the primary with them, and may be refused. A refusal by the primary still pauses deliveries.

**Test.** `TestWritesDoNotExpireForYieldingToLiveRequests`.
