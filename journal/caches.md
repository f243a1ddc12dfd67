# A copy that is a cache

**The problem.** A service that did not fit an edge's disk got no near reads there, however little of it was read. Of Quaystall's 8 GiB, reads touch [about 436 MB](partial-copies.md).

## The design

A [partial copy](partial-copies.md) already follows the log without its blocks, and fetches those that are read. A cache is the same thing with a bound, and with no full copy beside it.

| Question | Chosen | Not chosen |
|---|---|---|
| Who holds it? | A witness, which needs no vote. It has a member's sandbox, its place in gateways' lists, the spec's `sites` and the fence of a deletion. It gets the log twice, from the group and in the feed. | A gateway by itself, which would need all of those again. A third kind of member, which the group and its simulation would have to learn. |
| Who decides? | The leader's planner, which keeps the list in its memory, so a move or a failover keeps the caches. It renews a lease of five minutes at each. | Any witness that is offered reads. Voters on small disks would then have given their log's room to caches. |
| What is evicted? | Only blocks of the first version, by a clock's hand, since the source pins that version and can send them again. When later writes fill three quarters of the bound, the cache begins anew. | Moving the first version forward in place. Both ends would have to agree on when no view needs the old one. It would save a few seconds of far reads at each restart. |
| The bound | Three quarters of what the disk could spare if the cache were gone, worked out four times a second. So caches share a disk, and shrink as it fills. | A setting. |
| A read beside a miss | It is used if it succeeds within a quarter of what going elsewhere would cost, and 50 ms at most, and no block has failed. | The partial copy's rule, which refuses every read while any block is awaited. By arithmetic, one miss in a hundred at 1,000 reads/s over 200 ms would refuse nearly all. |
| A file that is read through | Each miss that follows on from the last fetches four times as much, up to 1 MiB. 4 MiB take 8 round trips, where they took 1,024. | The kernel's readahead, which also fetches what lies beside a scattered miss. |

## What it gains

Europe's crowd arrives at a service with 1 GiB, and its disks can spare 128 MiB. That is the ratio of 1 GB to 8. A tenth of the main job's load, on six crowded cores, one run each. Every response was checked.

```sh
go test -tags seccomp ./bench -run '^$' -benchtime 1x -bench NearReads -state-mib 1024 -load 0.1 -length 100s -near-reads-spare-mib 128
```

| | 90% of reads are near after | Near from then on | The cache |
|---|---|---|---|
| Without a cache | never, since no copy fits | | |
| Fed by the nearest replica, and never by the primary | 26 s | 88% | 99 MiB |
| Fed by the nearest copy | 38 s | 99.9% | 98 MiB |

**A wrong guess:** that a replica is always near its primary, so that the primary could be spared the feed. The planner had moved the primary to New York, and the only replica was in Seoul.
Clients then read their own writes sooner than the feed could bring them. A cache now leaves its source for one that is 50 ms nearer.
The 38 s have another cause: the primary moved during the 15 s for which demand must last, and its successor counted anew.

**Another:** that the planner's usual averages would do for keeping a cache. They fade after two silent minutes, so swinging demand made up to 20 changes an hour. Without that fading there are at most 8, in 12 seeds.

## Under many misses

A review read random files of 100 or 600 KiB at an edge 120 ms away, beside a writer, on four cores of a crowded machine. A third to a half of the reads swept a state that did not fit, and the rest asked for a few files.
No byte was wrong or stale, across clean stops of both sources, a handover, deploys and a change of `sites`. On a disk of 590 MiB the cache grew to 83 MiB and stayed there.

But only 15 to 20% of reads were near with the smaller files and a live reader, and 5% with the larger and snapshot readers. The few busy files alone would have given 67 and 50%.
**A wrong guess:** that reads which wait for blocks fill the reader's gate. Letting 16 of them give up their places changed nothing. The cause was not found.
One suspect is that a new reader's mount takes each block in a request of its own, 150 for the larger files, which must all end within the 30 ms that a read gets beside a miss.

## What is left

- No cache is made under `readers: auto`, for linearizable reads, with `placement: manual`, or where a full copy would fit but `copies` allows none.
- The kernel's cache hides the busiest blocks from the clock's hand. They can be evicted from the disk, and are then missed once when the reader restarts.
- A live reader cannot take a new version while one of its reads waits for a block. So a service with many misses and many writes sends its fresh reads elsewhere.
- Each start has the source search its whole copy for blocks that compress, and takes no permit.
