# A slow image could cost a crowd its partial copy

Found by a review. A planned copy's partial one [begins before the image has arrived](../bad-seconds.md#the-first-seconds-of-a-crowd), but applies no entry until then. With 64 MiB of entries waiting, it ends.
A fetch had only one partial copy for each source, so the crowd's reads then stayed far until the full copy was whole. Before that change, it began after the image.

An early one that has ended now makes way for one more, on the usual terms (`TestOnlyAnEarlyPartialCopyThatHasFailedMakesWayForAnother`). The overflow itself was not reproduced on a cluster.
