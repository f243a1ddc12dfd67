# Deltas

**Problem.** Quaystall writes about 50 KB for a booking of 200 bytes, and at most 1/40 of that may cross a link, with
all overheads. The encoder may know no file format, and has 10 ms of CPU for each MB written and 25 MB of index for each GB.

## Results

From a throw-away driver that ran each app on a real capture mount and volume, wrote the real ledger, took a cut
every 1 to 3 bookings, and gave every cut to all three of `patch`'s codecs. There was no Raft or network: the ratios add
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
