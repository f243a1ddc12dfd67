# A release without a layer lost its files in silence

**How it showed.** Before `upgrade finish` of 0.5.0, an app lost what it had written outside `state` at each sleep, and `status` had no warning. A new deploy got no layer either.

**Found by.** An independent test at 168e7f81.

**Cause.** The warning and the layer both waited for cluster version 5.

**Fix.** No cluster now runs below version 5. Every deploy gets a layer, and `status` always warns of a release that has none. We did not give such a release its layer unasked: its logs would begin to count against its quota, and a pid file could keep it from starting, with no deploy to roll back.

**Cost.** None. A service that was last deployed before 0.5.0 still loses those files until it is deployed again, as its `status` says.

**Test.** `TestAServiceGetsItsLayerAtItsFirstDeployAfterAnUpgrade`, which now expects the warning before `upgrade finish`.
