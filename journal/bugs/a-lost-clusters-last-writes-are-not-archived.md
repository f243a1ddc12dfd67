# A lost cluster's last writes are not in its archive (open)

**Found by.** The archive's benchmark, which lost 1.8 s of writes when it killed every node at once.

**How it shows.** In a new cluster, `restore --at now` gives the last stored state, and prints its time. Any later time that is given outright is refused.

**No fix is possible** while writes do not wait for the archive. The last writes were only on disks that are gone. The archive is also the same, object for object,
whether or not any followed its last segment. So the command cannot even tell, and to refuse `now` would refuse every restore of a lost cluster.
If each response waited for the store, the store's outage would be every service's.

**Test.** `TestNowGivesALostClustersLastStoredStateAndSaysSo`. It is now [a stated limit](../stated-limits.md).
