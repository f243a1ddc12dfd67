# A restart lost a cut-off site's stamps

**How it showed.** Sites that were cut off from the primary refused all queued writes once all their processes had restarted together.

**Found by.** It was a known limit.

**Cause.** [Stamps](../stamps.md) were kept only in memory.

**Fix.** A node saves them in `queue.stamps`, with their ages on the boot clock. A later process of the same boot uses one once its first question has found nothing better. Earlier programs ignore the file.

**What remains.** After a reboot [nothing gives a stamp's age](../stamps.md#why-a-stamp-does-not-outlast-a-reboot).

**Cost.** A small file is rewritten when a stamp changes, at most once a second.

**Tests.** `TestSitesWhoseProcessesAllRestartWhileCutOffKeepTheirStamps`. Expected to fail: `TestSitesWhoseMachinesAllRestartWhileCutOffTakeWrites`.
