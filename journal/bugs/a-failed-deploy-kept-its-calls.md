# A failed deploy's calls to another service stay done

**Found by** an independent test of releases at 60fc4d91.

**Seen:** a release marked an order as paid, charged it, and exited. The mark was undone, and the old release charged again.

**Cause:** a trial start's calls leave before anything has committed, [since it may need their replies](../ports.md#calls-between-services).

**Fix:** so far, only that the failure names the services that were called. The cure is to hold those calls unless the spec allows them. Every app that reaches its database through `uses` would need that key, and nodes of 0.3.0 would drop it, so it must wait for the next cluster version.

**Cost:** none so far.

**Test:** `TestAFailedTrialStartNamesTheServicesThatItCalled`. `TestAFailedTrialStartHasToldNoOtherServiceAnything` is expected to fail.
