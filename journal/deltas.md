# Deltas

**Problem.** Quaystall writes about 50 KB for a booking of 200 bytes, and at most 1/40 of that may cross a link, with
all overheads. The encoder may know no file format, and has 10 ms of CPU for each MB written and 25 MB of index for each GB.

The search and the coding of instructions have since been [replaced](cheaper-deltas.md).

## On the running system

`make bench-bytes`: three sites 10–14 ms apart, 1,200 bookings/s, every answer checked. Unless it says otherwise, each
figure is one run on an 8-core AMD EPYC virtual machine that ran nothing else, with all three nodes and the clients on it.

**Written** is what the app passed to `write` calls, from `/proc`, less *all* bytes on its network in both directions. So it is a
lower bound, and the ledger is not in it. **Sent** is all that the relay carried from the primary's site to a backup's, plus 52
bytes for each packet and for an acknowledgement of each packet the other way. Bookings are made at the primary's site, so their
bodies are not on the link. **CPU** is every profile sample under `patch`, with the volume's reads and the self-check.

This table and the misses below it are the first runs. The encoder has changed since: see [A cheaper search](#a-cheaper-search).

| `-state-mib 7680 -third-copy=false` | Bookings/s | Written, B a booking | Sent | Ratio (target 40) | CPU, ms a MB (10) | Index, MB a GB (25) |
|---|---|---|---|---|---|---|
| Quaystall, 6,000 requests/s, live reader | 1,200 | 49,733 | 882 | 56 | **10.8** | 15.7 |
| the same over 20 Mbit/s | 1,202 | 49,844 | 881 | 57 | 10.0 | |
| Quaystall, rollback journal | **816** | 65,606 | 632 | 104 | 4.6 | 16.1 |
| bbolt | 1,204 | 32,618 | 354 | 92 | 5.9 | 16.1 |

Of Quaystall's 882 bytes, 797 are log entries, 26 are framing, TLS and all other messages, and 59 are packet headers. So
nothing outside the codec was worth tuning. Random files of 64 KiB, 1 MiB and 64 MiB grew by 0.90%, 0.26% and 0.20%
with TLS (target 2%). With packet headers that is 4.9%, 4.0% and 3.9%, of which any TCP stream pays 3.6.

In the 30-minute run the backup lost power for 10 minutes. It caught up from the log in 6 min 17 s over 20 Mbit/s,
with no copy, and bookings stayed at 1,200/s. Peak disk was 10.58 GB against a limit of 12.52. Write waits were 21 ms at p50
and 78 ms at p99 over the whole run, SQLite's checkpoints included. The run's last step, `verify`, was not reached, because of
a mistake in the benchmark: the checker refused a record that had reads and no writes.

**Missed.**

- **CPU for SQLite in WAL mode.** It is 8.4–9.8 ms on states of 256–512 MiB, and 10.0–10.8 on 8 GB. On a quiet 32-core machine
  it was 17.0 (1 GiB), where the whole node took twice the CPU for the same load; why was not found. That run, and the 30-minute
  one, came before workspaces stopped being pooled for each CPU ([bounds.md](bounds.md)). Reading source blocks is 28% of it.
  That change was no cure: a later 90-second run on 256 MiB, with three copies sharing the 8 cores, took 12.2.
- **Flat memory**, by the benchmark's rule of 1.10× from the second sixth of the run to the last. The primary's node took
  610, 612, 612, 619, 711 and 721 MB (1.18×) while its state and ledger grew 1.15×. The step looks like the index's tables all growing at
  about the same time, but no heap profile was taken. The witness took 16, 20, 24, 30, 31 and 31 MB, levelling off about when its log must have been full.
- **The rate with a rollback journal.** The app tops out near 800 bookings/s, whatever the codec. Each one creates, syncs and
  removes a file, and the guess is that those round trips to the mount are the limit.

### A cheaper search

Commit f3506bf reads fewer sources. The index recalls the anchors of the last few thousand blocks written, so the old bytes
under a recycled log are neither read nor sketched. The search stops at a long match, tries two leads instead of four, and
looks up six anchors instead of eight. The format, the decoder and the self-check are as they were.

`-bench BytesWriteAheadLog -state-mib 7680 -third-copy=false -length 30s`, old and new in turn on one machine:

| | CPU, ms a MB (target 10) | Ratio (40) | The app's CPU, cores |
|---|---|---|---|
| before | 10.9, 12.8, 12.5, 12.3 | 55.6, 55.4, 54.6, 54.7 | 0.67, 0.79, 0.80, 0.78 |
| after | **10.4, 10.2,** 9.9, **10.8** | 51.8, 51.6, 50.8, 51.8 | 0.77, 0.76, 0.78, 0.81 |

The median fell by 17%, where the aim was 20%, and **the target is still missed in three runs of four**. The app's CPU shows
how the machine's speed drifted. Only the last two "after" runs had the commit exactly; the first two lacked the guard in the
last point below, and the very first the staggered tables too. The other stores, at the same size:

| After | Bookings/s | Ratio | CPU, ms a MB |
|---|---|---|---|
| Rollback journal | **655, 657** (675 before, on this machine) | 103, 102 | 5.5, 4.9 (6.1 before) |
| bbolt | 1,198 | 89 | 5.2 |

Random files grow by just what they did. The index takes 16.9 MB a GB, up from 16.1.

- **Wrong guess: that bytes buy CPU.** On a recorded trace, going from 739 bytes a booking to 836 took reads from 4.65 a block
  to 3.46 and CPU down by 18%. Going on to 1,013 bytes saved no more, because a worse parse has more instructions to code and check.
- **Not kept.** Picking candidates without a branch made no measurable difference.
- **What is left** is flat: volume reads are 24%, the arithmetic coder 20% (both ways), and the index and sketches about 15%.
- **Nearly a regression.** The first version never tried old bytes that shared no anchor with the new, so a page with an edit in
  every 16 bytes went whole. They now give way only to another source (`TestEditsThatSpareNoAnchorAreStillMadeInPlace`).

### The half hour again

`-heap-profiles` keeps profiles and metrics after each phase. The first rerun had the workspace fix, the old encoder and Go's default collector.

| Memory in MB, by sixths | Primary | Last against second (1.10) | Witness | |
|---|---|---|---|---|
| before f3506bf | 693, 735, 719, 729, 833, 843 | **1.15** | 17, 19, 23, 27, 27, 27 | **1.42** |
| f3506bf less its last guard, `GOGC=70` | 647, 641, 627, 644, 729, 745 | **1.16** | 15, 16, 20, 23, 24, 23 | **1.44** |

The first passed the checker (2.1 million writes, 6.6 million reads) and `verify`, and caught up in 6 min 29 s with no copy. Encoding took
11.5 and 12.1 ms a MB. Its waits were worse than the first run's, for no reason that was found: 31 ms at p50 and 996 ms at p99 for
writes, with 1,351 writes and 3,389 reads unanswered.

**We took the primary's step for the index.** `driftwell_index_bytes` was 130 MB at 330 s and at 630 s, 163 at 1,626 s and 170 at the end:
31% more, for 8% more state and ledger. Doubled by the collector, that is 80 of the 104 MB by which the heap's goal rose. The sampled heap
profiles also put the index first, but show only 7 MB of its growth, and nothing else above 4 MB. Its 1,024 tables fill at one pace and
grew by one factor, so they all grew together. Since f3506bf the factors differ (`TestIndexGrowsInStepWithTheState`).

A second rerun had those factors, the cheaper search without its guard, and `GOGC=70`. At about the same four moments its index was 138, 141,
151 and 152 MB, and the heap's goal 561, 565, 649 and 616. It held only **1,167 bookings/s** in its first five minutes (1/49, 10.9 ms a MB), with writes
waiting 0.6 s on average; why was not found. In the next five it held 1,200 over 20 Mbit/s (1/52).

**That was at best part of it.** In the second run the index grew smoothly, from 138 to 152 MB, and the step came all the same, in the
fifth sixth again. Its cause is still open. That run caught up in 7 min 42 s with no copy, and encoded at 10.9 and 8.3 ms a MB. But it held
only 1,167 bookings/s in its first five minutes, and left **25,269 writes and 64,307 reads unanswered**, about 1% of each. Neither is
explained; the generator shared the 8 cores, and was 7.5 ms late at p99.

**The witness** grows until its log reaches `limits.log`, and is then level. The largest growth in its profile is the log's table of
entries. By the benchmark's rule that is a miss, of 8 MB, and the rule was left alone.

### Both causes, found

A fourth run of that code, with the record's outcomes printed and a heap profile every 80 s, was worse yet: 702,443 requests unanswered.

- **All but one had never been sent.** On 8 busy cores the primary managed about 950 bookings/s, the backlog reached the generator's limit of 2,000 requests in
  flight, and it shed the rest. Nothing was lost or stuck. With [a faster write path](write-path.md), 13,744 were left, apparently all in the first half minute, while the
  primary was [cold](handover.md#a-cold-primary-and-a-backlog-that-never-cleared). The benchmark now demands none.
- **The step in memory was the returning backup's queue.** Raft keeps 32 MiB in flight to a follower, which over 20 Mbit/s is 13 s of entries waiting in the
  primary's heap, and the catch-up covers the fifth sixth and part of the last. The profiles differed by 38 MB of encoded messages, and by the buffers of requests that waited. Each follower now has a window of 4 MiB plus
  what it took in the last second, and the rest waits in the log (`group/flow.go`). The next run's primary took 706, 728, 718, 734, 772 and 776 MB: 1.07×.

### Where it stands

One run of each at e40acc8, on 8-core virtual machines, with `-state-mib 7680 -third-copy=false`. The seed was in `/dev/shm`.

| | Bookings/s | Ratio (target 40) | CPU, ms a MB (10) |
|---|---|---|---|
| Quaystall | 1,200 | 47 | **12.3**, and **13.8** in a short run on a slower machine |
| Quaystall, rollback journal | **785** | 107 | 5.4 |
| bbolt | 1,200 | 91 | 5.5 |

Random files grew by 0.15–0.81% before packet headers. The index took 21–22 MB a GB, and the disk 10.62 GB of 12.51 allowed. Ten minutes' absence was made up
from the log in 8 min 44 s over 20 Mbit/s, at 1,198 bookings/s. The checker passed, and so did `TestBounds -full-size`. **The targets are not all met**, by the figures in bold and these:

- **The step in memory is only partly gone.** The primary took 683, 671, 677, 667, 766 and 764 MB: **1.14×**, where the run before had 1.07×. The follower's
  queue now adds 5 MB to the live heap, not 38. The index adds 19, waiting requests 9 and the log's table 3, and the collector nearly doubles each.
- **The witness** went from 40 to 58 MB (**1.38×** by the rule). Its live heap grew by 2.4 MB, in the log's table, which `limits.log` bounds. The rest is the collector's room.
- **23,416 requests were never sent**, because the generator was at its limit: 13,387 in the first minute, and the rest while the returning backup shared the 8 cores.

Next: keep the index and the tree off Go's heap, make the log's table sparse, and give the generator and each node a machine of its own.

### Against plain zstd and same-offset diffs

Commit a25c610 chose the codec by `DRIFTWELL_TRIAL_CODEC`; its benchmark's wait for the index has to be taken out for the
two that have none. `-state-mib 256 -length 10s`, in bytes sent for each booking, with the ratio and the CPU in ms a MB:

| | Quaystall, WAL | Rollback journal | bbolt |
|---|---|---|---|
| zstd | 29,431 (1/1.6; 13.9) | 16,773 (1/3.9; 6.6) | 3,723 (1/8.8; 5.1) |
| same offset | 16,542 (1/2.8; 17.4) | 1,870 (1/35; 3.9) | 1,083 (1/30; 11.4) |
| **resemblance** | **869 (1/54; 9.8)** | **632 (1/104; 4.6)**, from the 8 GB run | **354 (1/92; 4.0)** |

Neither of the others reaches 1/40 for any store, and for WAL both cost more CPU. Commit 1424904 removed the choice.
Plain bytes under zstd remain, as the fallback for a delta that does not decode.

## The codec by itself

From a throw-away driver that ran each app on a real capture mount and volume, wrote the real ledger, took a cut
every 1 to 3 bookings, and gave every cut to the three codecs that `patch` then had. There was no Raft or network: the ratios add
an **estimated** 150 bytes a cut for them. The first fifth of each run is left out. CPU is the whole process's during
`Encode`, with the self-check and the volume's reads.

| Bytes a booking | Quaystall, WAL, 1.5 GiB | Quaystall, rollback journal, 0.5 GiB | the same bookings in bbolt, 0.5 GiB |
|---|---|---|---|
| written by the app | 51,268 | 65,429 | 103,181 |
| dirty blocks, with the ledger's | 68,929 | 34,429 | 92,990 |
| `Plain` (zstd) | 30,307 | 16,377 | 13,852 |
| `SameOffset` | 16,008 | 903 | 9,727 |
| **`Resemblance`** | **783 (1/60)** | **502 (1/113)** | **760 (1/123)** |
| its CPU, ms a MB written | 12 to 16 | 5.8 | 8.0 |
| its median time for a cut | 1.0 ms | 0.6 ms | 1.3 ms |
| its index, MB a GB | 18 | 18 | 13 |

`SameOffset` is the same coder with no index, so it also copies within a part, and flatters a plain diff. With one
booking to a cut the first column is 874 bytes (1/49), and with eight 706 (1/70). The index builds at 1 GB/s. Random
bytes grow by under 0.1% and cost 4.3 ms a MB (`go test ./internal/state/patch -run '^$' -bench .`).

**The CPU target is missed for SQLite in WAL mode**, by 20 to 60% on this machine. The machine was shared, and noisy:
replaying one trace from memory, one binary took anything from 8.6 to 16 ms a MB. The profile is flat. Reading blocks from the
volume is about a fifth; sketching, the arithmetic coder and the search for fragments are each about an eighth.

## How it got there

On one recorded WAL trace, in bytes a booking:

| | |
|---|---|
| first version: 32-byte rolling hash, one place for each anchor | 1,002 |
| read fewer blocks on speculation; cheaper sketch; 16-byte anchors | 1,124 |
| anchors of 12 bytes, a series for new offset tables, more reads allowed | 1,086 |
| **up to four places for each anchor** | 767 |
| back to 16 bytes, and tuning | 751 |
| narrower searches and no zstd on short deltas, for 11% less CPU | about 770 |

- **Wrong guess.** Page splits were often sent whole, and the guess was that anchors straddled the reordered records.
  Shorter anchors changed nothing. Printing each block's leads showed few hits, and some in unrelated files: the
  anchors that lie inside a key are also in the table's row and in the saved answer, and the last writer took them.
- **Failed.** Trying a series wherever copies were short made bbolt eight times worse, because it swallowed arrays
  that a step copies for almost nothing. It now waits for 15 literal bytes. It saves about 25 bytes a booking.
- **Not kept.** Remembering recent blocks' anchors, to skip reading and sketching the bytes that they overwrite, gained
  less than the noise and cost 20 bytes.
- **Not kept.** Splitting cuts among workers from 64 blocks instead of 128 took a cut of eight bookings from about 3.3 ms
  to 2.6, and from 706 bytes a booking to 783.

## Choices

- **No state between cuts but the volume.** A shared zstd stream or coder model would save bytes, but would have to be
  checkpointed and copied. Each part decodes from its parent version alone, so parts can also be made in parallel. The
  price is that new bytes written twice in one cut are sent twice if they land in different parts.
- **Instructions go through a small arithmetic coder.** A cut has about 200 of them, at under 3 bytes each. A
  byte-aligned encoding was not built, so the gain over one is not measured. zstd then gained nothing on Quaystall's deltas.
- **The index holds places, not pointers into a table of files**: 12 bytes an entry, for any number of files. It unlearns
  an overwritten block by sketching the old bytes, and a deleted file when a table would otherwise grow. So after a
  large deletion its memory is reused, but not returned.
- **An index that missed cuts is thrown away**; one that saw cuts which were rolled back is kept.
- **The self-check reads its sources again** instead of trusting the encoder's cache. See [bugs.md](bugs.md).

## In bytes, at 5eba9b2 or before

At 8 GB, Quaystall wrote 60 MB/s and each replica got 1.27 MB/s. With a rollback journal that was 51 and 0.48, and with bbolt 39 and 0.43.
In half-hour runs the primary's node took 610–870 MB, growing with the state, and a witness under 70 MB. Under floods a primary's node took up to 840 MB.
An 8.6 GB state with a 0.7 GB ledger took 10.6 GB of disk.
