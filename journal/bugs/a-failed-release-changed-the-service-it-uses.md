# A release that never became healthy changed the service that it uses

**How it showed.** A release added a state directory, called the outside, wrote to another service and exited. The other service kept that write.

**Found by.** An independent test at 168e7f81.

**Cause.** The call to the outside made the release current, and calls to `uses` took that for health.

**Fix.** They wait until a run has been healthy, and ask for their cut only then.

**What is left.** A failover in that start ends the trial, and the next primary's calls do not wait.

**Test.** `TestAReleaseThatHasTakenOverCallsNoServiceUntilItIsHealthy`.
