# A restore undid a change of secrets that ran beside it

**How it showed.** `secrets set` began 0.2 to 0.45 s after a restore in place. Both exited 0, and the app had the value
that had been replaced, in all 17 such rounds.

**Found by.** An independent test of the operator's commands at 60fc4d91.

**Cause.** The restore read the secrets at its start, and looked for a later release only in the catalog, which learns
of one after it serves.

**Fix.** Once the old group has committed its tombstone, the restore reads its history again, and takes the secrets and
safeguards of its last release.

**Tests.** No test can yet hold a restore between its last look and the stop. The race was run again on real processes,
and all four confirmed changes held.

**Cost.** One more call to the old primary while the service is stopped.
