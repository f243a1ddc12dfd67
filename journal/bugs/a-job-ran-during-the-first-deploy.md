# A job ran for a time within the first deploy

**Found by** an independent test of releases at 60fc4d91.

**Seen:** it ran for a time 8 s before the deploy ended.

**Cause:** a first release counted from the start of its founding.

**Fix:** no job runs while the service is being made, and the first epoch begins when that ends.

**Cost:** none. The end is noticed to within a second.

**Test:** `TestATimeDuringTheFirstDeployDoesNotCount`.
