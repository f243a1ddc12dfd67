# A search by pages, or better anchors

**Problem.** The encoder is a sixth to a quarter of the primary's node. And with small cuts Quaystall missed the limit on bytes: at 0.56 to 0.70 cuts a write, a replica got 1/38.7 to 1/43.5 of what the app wrote.
A prototype of another search promised to help with both. It divides a cut into the pages that the app wrote, names one source for each, and keeps the last 2,048 pages in a cache of its own.

Recorded cuts were played into real volumes, on shared AMD EPYC cores. The test for that is the commit "patch: play recorded cuts again, to time two ways of choosing anchors".

## The search by pages lost

The searches took turns on each cut. The prototype checks a delta against its own cache, which cannot notice a stale page. So the last column also decodes it against the volume.

| Bytes, µs for a cut | The present search | By pages | By pages, safely checked |
|---|---|---|---|
| Quaystall, 1.6 writes to a cut | 1,580, 349 | 1,414, 195 | 1,414, 238 |
| Rollback journal | 879, 229 | 941, 164 | 941, 188 |
| bbolt | 437, 113 | 489, 93 | 489, 99 |
| PostgreSQL, pgbench | 508, 151 | 642, 153 | **642, 166** |

It would save SQLite's log a third of the encoder, which is 5% of the node. But it sends more for the other three stores, is slower for PostgreSQL, and takes 9 MiB for each service.
Closing those gaps was not tried. It was not adopted, and is the commit "delta: try a search by pages".

## What it showed

Why did it send less for SQLite's log? A listing of the present search's copies showed a table's last page being encoded against a version from several writes ago, at 1,000 bytes too many.
In a log, a block holds the end of one page and the start of the next. The four anchors with the largest hashes mostly fell in the fuller page, so a page with few records was never indexed.
The prototype takes one anchor from each quarter. The present search now does too, and keeps them distinct, so that a string which every record has cannot take all four.

| Bytes for a cut | Before | By quarters | With three other hashes |
|---|---|---|---|
| Quaystall | 1,540 | **1,385** | 1,371 to 1,385 |
| Rollback journal | 846 | 834 | 834 to 846 |
| bbolt | 407 | **435** | 410 to 447 |
| PostgreSQL | 517 | 506 | 493 to 498 |

The second player changes no file's times, so its first column differs from the one above. **bbolt sends 7% more,** from between 1/51 and 1/59 at 0.74 cuts a write.
On the running system Quaystall sends 1/49.5 at 0.56 cuts a write, with [fewer commit notices](wake-ups.md) too. At 8 GiB it was not measured.

Marks are now found by one pass of AVX2, or as before on other processors, with the same result. A sketch takes 0.9 µs, where it took 1.9 (`go test ./internal/state/delta -bench Sketch`).
That should be 5% of encoding and of following. In the replay it was lost in the noise, so **the encoder is not measurably cheaper.**

## No setting makes it much cheaper

Counts do not depend on the machine's load. These are for one of Quaystall's cuts, which has 27 blocks.

| | Bytes | Blocks read | Glances | Fragments hashed |
|---|---|---|---|---|
| As it is | 1,385 | 45.0 | 857 | 10,926 |
| One lead, not two | 1,445 | 43.1 | 803 | 12,554 |
| One of the next block's leads, not three | 1,423 | 42.4 | 746 | 11,802 |
| Four anchors looked up, not six | 1,431 | 44.3 | 862 | 10,040 |
| No neighbours' fragments | 1,455 | 44.5 | 875 | 6,709 |

Reading those blocks is 17% of the time, and is mostly misses in the processor's cache. The prototype reads 2.6, but pays for the rest once it is safely checked.
