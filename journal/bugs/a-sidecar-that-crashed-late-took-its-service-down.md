# A sidecar that first crashed after two seconds was deployed, and took its service down

**Found by** the project's own review, as a known issue.

**Seen:** the deploy succeeded. After two crashes the app never became healthy again.

**Cause:** a rehearsal lasted two seconds. And after two early exits each start waits for the sidecars to outlast those, which one that always crashes never does.

**Fix:** new code or secrets must stay up for ten seconds in the rehearsal. After a start has waited in vain, the next twenty do not wait, so the app serves between crashes. An automatic rollback was rejected, since the new release may have migrated the data.

**Cost:** such a deploy takes eight seconds longer, while the old release serves. No wait can catch every later crash: `TestASidecarThatFirstCrashesAfterAMinuteIsNotDeployed` is an expected failure.

**Test:** `TestNewSidecarsAreOnProbationAndNoFailoverWaitsForThat`, `TestAnAppServesBetweenTheCrashesOfASidecarThatNeverSettles`.

**Tried:** a probation of a minute. The release was then watched for 30 s and the test still failed, since a start may spend only half of `limits.start_timeout` on settling.
It was not kept: each such deploy would take 20 s longer, and a sidecar that crashes later would pass as before.
