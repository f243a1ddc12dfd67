# A rollback left an instance's reads weak

**How it showed.** After a rollback from `eventual` to `linearizable`, a cut-off copy went on serving stale reads.

**Found by.** An independent test of instances at 60fc4d91.

**Cause.** The gateway compared the service's spec with its record of the instance, and then routed by another spec, which a member had told it.

**Fix.** One function chooses the spec and then judges it.

**Tests.** `TestAnInstancesLevelIsJudgedByTheSpecThatRoutesTheRead`.

**Cost.** Two specs are compared for each request to an instance. That was not timed.
