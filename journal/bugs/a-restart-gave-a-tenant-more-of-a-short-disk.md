# A restart gave a tenant more of a short disk

**How it showed.** A tenant that had used up its 32 MiB of a short disk could add as much again after each restart of the node, until neighbours' writes were refused.

**Found by.** Reading the code. It was a known limit at 60fc4d91.

**Cause.** What each tenant had held when the disk became short was only in memory.

**Fix.** The node keeps that in `rations.json`, which it writes within a second of a change, and reads as it starts. A short disk still has hundreds of megabytes free. If the file is lost or damaged, tenants get their 32 MiB again. Other releases ignore it.

**Cost.** A small file, which is written only while the disk is short for some tenant, and once afterwards.

**Tests.** `TestARestartGivesATenantNoMoreOfAShortDisk`.
