# A test of the upgrade cut off sites that had no stamp yet

**Found by** CI at 6258d9af.

**How it showed.** `TestQueuedWritesCrossAnUpgradeInEachDirection` waited two minutes for a 202 from a site that was cut off.

**Cause.** The test restarted both Asian nodes with the old program, and cut them off again 0.3 s after they had reached Europe. A node notices within a second that the primary answers, and only then asks for [a stamp](../stamps.md). Neither had one, and sites that have all restarted take no queued writes until they reach the primary.

**Fix.** Each of those sites must first accept a write, which must be delivered. That shows that it has a stamp, and adds a case to the test.
