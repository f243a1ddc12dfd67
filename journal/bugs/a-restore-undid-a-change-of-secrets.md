# A restore undid a change of secrets that ran beside it

**Still open.**

**How it shows.** `secrets set` and a restore in place both exited 0, with no warning, and the app had the value that had been replaced. That happened in every round in which both succeeded, 17 in two runs.

**Promise.** After a restore, secrets keep their latest values (docs/archive.md). In either order the two commands leave the new one.

**Found by.** An independent test of the operator's commands at 60fc4d91, on real processes.

**Steps.**

1. With three sites that are 40 ms apart, deploy a small app with the secret `PW`. Write, and note the time.
2. Begin `restore shop --at TIME --yes`, and 0.2 to 0.45 s later `secrets set shop PW`.
3. Have the app show `PW`.

If `secrets set` ends before the restore begins, the app has the new value: 7 of 7.

**Cause.** `restoration.check` reads the secrets. `restoration.replace` looks for a later release only in the catalog, which learns of one after it serves, and only before `stopOld`.
A release that is pending then, or not yet published, commits before the tombstone and is dropped. By reading, so is one that sets `private`, `sites` or `archive`.

**A possible fix, not tried.** Read the old group's history once it has stopped, and take the secrets and safeguards from that. Or have the tombstone name the release that it expects.

**Tests.** None yet.
