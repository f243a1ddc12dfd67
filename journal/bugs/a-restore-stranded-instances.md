# A restore in place stranded a service's instances

**How it showed.** A name that now had instances was restored to its time as an ordinary service. The instances ran on,
and no command reached them.

**Found by.** An independent test of instances at 60fc4d91.

**Cause.** The new spec was compared with the moment's, and not with the one that it replaced.

**Fix.** A restore in place is refused if the service would gain or lose `instances`.

**Tests.** `TestARestoreStrandsNoInstanceAndForgetsNoLaterOnesWrites`.

**Cost.** Such a restore needs a `delete` first.
