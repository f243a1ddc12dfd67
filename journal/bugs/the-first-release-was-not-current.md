# No instance was current in a service's first release

**Found by** an independent test of instances at 60fc4d91.

**Seen:** `instances` showed `CURRENT no`.

**Cause:** the first record has no origin, and `Publication.Shows` did not compare that, so it was never published.

**Fix:** it does.

**Cost:** one more write to the catalog for each such service.

**Test:** `TestAReleaseAllowsForEveryInstanceThatThereIs`.
