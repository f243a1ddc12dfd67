# Three faults in holding syncs

None was released, and none lost data.

| Fault | Cause | Found by | Fix |
|---|---|---|---|
| On cgroup v1, a freeze beside a held sync timed out | That freezer leaves a thread in a futex or a sleep where it is, and shows it as waiting for a disk. | `TestEachHierarchyAlone`, which had not been run | Those places count as frozen. |
| The node could close a listener while a copier was being started with it | The two shared one descriptor. | The race detector, in `TestATenantsSendfileWorksBesideHeldSyncs` | The copier gets its own. |
| `check` called PostgreSQL with `synchronous_commit = off` untested, and not unsafe | It excuses a difference if the fresh process changed its files as it started, and a database always does. | `TestCheckTellsWhichDatabasesSyncFirst` | Nothing excuses what a command's write has lost. |
