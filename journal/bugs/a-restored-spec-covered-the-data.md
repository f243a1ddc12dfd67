# A restore's `state` covered the data

**Found by.** An independent test at 168e7f81.

**How it showed.** A backup or an export was taken before `state: /data` was added. With the present spec, the restore and the import exited 0, and the app served an empty `/data`.

**Cause.** Only a deploy moves files from a layer into `state`, and a backup's restore accepted further directories.

**Fix.** Both kinds of restore require the same mounts, by one function. For an import or an older command, the node refuses a layer that has anything under a mount point.

**Cost.** A new directory takes a deploy after the restore.

**Tests.** `TestAnImportShowsAllThatItsLayersHaveOrIsRefused`, `TestEveryWayBackHasTheFilesAndTheHostName`.
