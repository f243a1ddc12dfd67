# Rot waited for the next restart

**How it showed.** A bit flipped in the record of an idle service's state, or in the header of an entry that another service had long dropped. Nothing noticed until the node restarted, and then the idle service's log was lost or damaged.
Nor was rot found under a block that stayed in the kernel's cache. So such faults could gather on more than f disks, and all show after one power cut.

**Found by.** Not recorded. It was already a known limit at 5eba9b2.

**Cause.** The scrub read only live entries and blocks, and read those through the cache.

**Fix.** Once a minute a log reads one of its segments from the disk, all of it. If that is damaged, and every entry can still be read, it writes all that is live anew, and nothing is lost.
A volume's scrub goes past the cache once in ten minutes, and in its first pass. If that finds damage it empties the cache, from which the rebuild would otherwise take the block for sound. The only copy, at f = 0, is left out: it could not be rebuilt, so it is better off with what the cache has.

**Cost.** Up to 16 MiB read each minute for a node's log. A state that is wholly cached is read from its disk once in ten minutes, at the scrub's usual pace.

**Tests.** `TestRotThatNoOwnerReadsIsMended`, `TestAScrubFindsRotBehindTheCache`.

**Review.** An independent review read the direct reads, and found nothing. Any error but `EIO` falls back to the cache, and they cover only blocks that are pinned and frames that are synced.
