# A cache trusted the catalog, and crowded its neighbours

**Found by.** A review, before any release had [caches](../caches.md).

| What could happen | Cause | Fix |
|---|---|---|
| After a deploy of `readers: auto`, a cache served reads that nobody had compared with the primary's. That lasted a second, or for as long as its node could not hear the catalog. | A witness has only the catalog's spec. Its cache follows the log, and so has the new release first. | A partial copy answers only for its own release, and only if that allows it. |
| With 1 GiB free, a full cache stopped the writes of a neighbour with 2 GiB. With 2 GiB free, it had tenants rationed. | A cache left only the reserve of a small service. Those writes stop sooner, so they never pushed it back. | It also leaves the largest service's headroom, and what tenants need. |
| A disk that had room for a copy but for a cache was given no copy. | Planners counted the cache's bytes as taken. | They count as room, since the cache shrinks as the copy arrives. |

**Cost.** A node with tenants keeps no cache unless it has over 1 GiB free. The planner does not know that, and may make it a witness in vain.

**Tests.** `TestAPartialCopyAnswersOnlyWhatItsOwnReleaseAllows`, `TestAFullCacheStopsNoNeighbourAndIsRoomForACopy`.
