# Cheaper deltas

**Problem.** In [whole days on separate machines](main-job.md), encoding cuts was the largest part of the primary's node: 29% of
2.2 cores, or about 600 µs a write. The aim was a quarter of that, and half of what a replica spends on following, for no more bytes.
**Neither was reached.** Encoding takes 0.54 of what it did. Following takes 0.6, and a replica's whole node 0.8. Entries are shorter.

## On the running system

`go test ./bench -bench BytesWriteAheadLog -state-mib 1024 -length 12s -third-copy=false`, at 1,200 bookings a second. Commit ea9b3bbc and the new code
took turns, on a guest with 32 cores that ran nothing else. Its host made it wait for CPU in every run.

| Three runs of each | Before | After |
|---|---|---|
| Encoding, ms for each MB written | 14.0, 13.8, 13.8 | 7.4, 7.8, 6.8 |
| Written against sent | 44.0, 43.3, 43.7 | 55.6, 54.6, 56.2 |
| The primary's node, cores | 2.44, 2.41, 2.42 | 2.04, 2.00, 2.06 |
| The replica's node, cores | 0.74, 0.72, 0.74 | 0.59, 0.59, 0.60 |
| A write's wait at p50, ms | 51, 38, 39 | 30, 32, 27 |
| and at p99 | 198, 90, 161 | 78, 131, 132 |

That was not run at 8 GiB. By the recording below, the ratio there is about 48 with packet headers, in the first minute after an import.

## How it was measured

A node was made to save its volume and the parts that followed, under six loads. A test then applied a few MiB of those cuts,
emptied the processor's caches, and encoded them again, with the whole index. It is the commit "patch: play recorded cuts again, to time
their encoding and decoding". The machine was a shared AMD EPYC guest at a load average of 40 to 150, so times vary by a fifth from run to run.
Old and new took turns. Bytes are exact, but the number of writes in a recording is only close.

| For each write | Blocks | µs to encode, before | After | Bytes, before | After |
|---|---|---|---|---|---|
| Quaystall, 8 GiB, 40 writes to a cut | 13.8 | 416, 461 | 278, 230 | 1,062 | 990 |
| Quaystall, 1 GiB, 2.5 to a cut | 16.0 | 409 | 258 | 943 | 893 |
| Quaystall, rollback journal, 256 MiB | 6.5 | 191 | 113 | 552 | 523 |
| bbolt, 512 MiB | 3.4 | 103 | 48 | 292 | 223 |
| Miniflux on PostgreSQL | 2.5 | 315 | 141 | 1,549 | 1,346 |
| DokuWiki's plain files, too few to time well | 6.5 | 175 to 234 | 108 to 245 | 1,023 | 1,019 |

## The roofline is latency

The guess was that encoding is far from the speed at which memory can be compared. It is, but that speed is not the limit.

| On that machine | ns |
|---|---|
| Copying 4 KiB that are in the processor's cache | 36 |
| **One load that misses it** | **372**, or 221 with huge pages |
| Sixteen such loads that do not depend on each other | 452 |
| Copying 4 KiB that are not in it | 579 |
| `pread` of 4 KiB from the page cache | 1,559 |

At 8 GiB a booking changes 14 blocks, which need about 17 others as sources, and 110 instructions. Only fetching those bytes takes 26 µs.
Sketching takes 17 more, and the misses in the index and the tries about 25 even if they all overlap. Those 70 µs are a sixth of the old cost, before any
search, coding or check. The new profile is flat again: reading blocks 27%, the search 21%, the index 17%, the self-check 9%, sketches 8%,
comparing the two versions 4%, and coding and zstd 3% each.

## What each change gained

Shares are of the old encoder's time, from profiles, so they are rough.

| Change | Time | Bytes |
|---|---|---|
| **Fixed prefix codes** in place of the adaptive arithmetic code, which made some 30 binary decisions for each instruction | 19% → 4% | 397 → 411 B of instructions a booking |
| **A glance** compares 32 bytes with a diagonal at once. The search used to try each position in turn | 788 → 136 steps a booking | With the next two, +8% at first |
| The sketch leaves its scan to `subtle.XORBytes` and `bytes.IndexByte` | 3.1 → 2.2 µs a block, on busy cores | See below |
| Parts of 64 blocks or more, not 24 | Half as many parts | 128 would save 5% more |
| The self-check **confirms each source by its checksum,** and does not read it again | 71 → 28 reads a booking, with the narrower search | |
| Fragments come from two neighbours on each side, not four | 17 → 11 blocks hashed a booking | +1% |
| No search for arrays among new records | Half as many searches, and a fifth with PostgreSQL | 0 to +1% |
| The fragments within 512 bytes of an insertion are always added | +2 blocks hashed | −3% |
| A block after a long match may cost 1,600 bytes before it is skimmed, not 600 | Up to +10% of the new time | 0 to −13% |
| Lookups in the volume's tries go down side by side, and a full node is one allocation | 8% → 5% of the new time | |

The format needs cluster version 3. Before that, the same search writes the arithmetic code. The code lengths were fitted to five of the recordings,
with equal weights, and then smoothed. The sixth, with small cuts, was not among them.

The goroutine that ships a cut now makes any part that no worker has begun, so on a starved node it no longer waits for workers
that queue behind requests. That was not measured by itself.

## Wrong guesses

- **That 16 candidates for anchors would do,** where there were 64. With 16, 32 and 48, a booking took 1,131, 1,065 and 1,038 bytes. So the sketch
  gained far less time than planned. Anchors of 12 bytes cost 3% more than those of 16, and those of 24 saved 2% for one store and cost 2% for another.
- **That waiting for many misses at once would save a fifth.** The whole did not move beyond the noise. In a guest, misses are mostly
  walks of two page tables, and only a few of those run at once.
- **That the self-check must read again to be worth anything.** A read trusts only the block's checksum, so comparing that is as strong.
- Picking candidates with no branch saved 3 to 6% of the time, and cost 2 to 5% more bytes at 8 GiB. It is the commit "delta: pick candidates for anchors with no branch".
- Allowing every block 2,000 bytes took a booking at 8 GiB to 944, but new lines of JSON then took 12.8 ms a MiB, against 2.8. So that patience shrinks until a long match renews it.
- Fragments of five bytes, or twice as many of them, changed the size by under 1%.

**Not built.** The search could borrow cached blocks and not copy them. But the check must still take the checksum of each whole source, or damage in the
primary's memory could stop every replica, so that would save only the warm copy. A sketch in assembly would save about 4%. A quarter needs fewer blocks
for each write: two in five are a store's own copy of its log into its table, which costs almost as much to find as an edit does.

## Following

| One booking at 8 GiB, in µs | Before | After |
|---|---|---|
| Replay, as for a restore | 135 | 70 to 85 |
| The same with the index, as on a replica | 195, 210 | 122, 129 |
| Checkpoints, to tmpfs | 40, 43 | 26, 27 |

Each new block is copied twice, into the window and into the cache, and has its checksum taken once. Each source is copied and checked once. A booking
takes 5.6 reads and 4.2 writes of the block file, where it took 7.4 and 5.9.

**A replica puts off indexing a block that got wholly new bytes,** and ignores later writes to it. That covers a log which goes round. It indexes
those, 2,048 at most, before it encodes its first cut. By itself that took a booking from 157 µs to 125. Putting off every block was worked through, and
not built: most of the others are written once, and would have to be read again.

## Checkpoints

A trace of a primary on a machine of its own, at 1,100 writes a second, had 12 checkpoints in 6 s, with 47,071 writes and 393 syncs.

| The log's syncs, in ms | Count | p50 | p99 |
|---|---|---|---|
| Beside a checkpoint's sync | 137 | 1.3 | 5.2 |
| Alone | 643 | 0.5 | 4.2 |

**So checkpoints add under a millisecond to one commit in six, and are not what makes the p99.** Nearly every write is of one block, because
free slots end up as scattered as the app's writes. Only a cleaner that moves live blocks could change that.

A checkpoint was due after 32 MiB had been written. It is now due when 32 MiB wait in memory, or after 8 MiB of entries, or 5 s. At 8 GiB that made 17
checkpoints in place of 47, and wrote 4.9 blocks a booking in place of 6.8. The cache is fuller, within the same bound.

## Small files and metadata

In a throw-away test on 20,000 files, a `chown` took about 1 µs in the volume and the encoder together. So `chown -R` is slow elsewhere, presumably in the mount's round trips.
Replacing a file of 300 bytes by a rename took 75 µs there, before and after, and 45 on a replica. About a quarter of that is the index, which asks
whether each file is still there when one of its tables fills. Nothing was changed for it.
