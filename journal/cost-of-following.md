# The cost of following

A replica's node takes most of a core at the peak, and the log replays at about 6 MB/s. The aim was half of that time, and a replay several times as fast.
**Neither was reached.** A restore's replay is 1.4 times as fast, and nothing else has changed.

## A replica's node

The guess was that decoding is most of it. In a profile from `BenchmarkCost`, on four cores that could not carry the whole load, decoding and applying cuts were 15% of the node.
A third of all its time was system calls, mostly for the reads that it serves and passes on. So even free decoding would not halve it.

## Replay

The input was a replica's real log: 1,458 entries and 4.4 MB, which write 195 MiB of blocks into 128 MiB of Quaystall. The profile is flat.

| Part | Share of the processor time |
|---|---|
| The arithmetic decoder | 23% |
| Checkpoints | 18% |
| Keeping the encoder's index warm, which a restore does not do | 26% |
| Checksumming and storing new blocks | 14% |
| Reading older blocks and copying from them | 12% |

| Attempt | Median of five runs, on shared cores | |
|---|---|---|
| A restore's loop as it was, with checkpoints between entries | 806 ms (755 to 918) | A third of that was checkpoints. |
| Checkpoints in the background, as a replica has always taken them | 577 ms (482 to 640) | Kept. |
| Also copying a stepped array whole before applying its steps | 568 ms (515 to 694) | No gain. It is the commit "delta: copy a stepped array before applying its steps". |

## What is left

Each cut needs the last one's blocks, so only the arithmetic decoding and the index can run on other cores. That would at most double a catch-up's speed, and save no
processor time. Indexing blocks once for each checkpoint, and not for each cut, would save part of that 26%. [Cheaper deltas](cheaper-deltas.md#following) went on from here.
