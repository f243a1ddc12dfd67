# The volume

All figures are from one shared virtual machine with ext4 and a warm page cache, at a load average of 12 to 40 on 32
cores. Trust the ratios more than the times.

## One copy-on-write block file, not plain files behind a journal

A checkpoint must be atomic and hold only committed bytes (I4). The first design kept one plain file for each of the
app's files, wrote a checkpoint to a journal, and then applied it. It was not built, because working it through gave
four separate problems:

- every byte is written twice, and a 2 GB cut a third time, when it spills;
- a checkpoint of 100,000 small files is 100,000 syncs, and they need a cache of descriptors;
- applying a checkpoint overwrites blocks that pinned views still read, so those must be copied aside first;
- layers, builders and old pins each need their own way of spilling.

All four go away if a block is never overwritten. A volume is two files. `blocks` is an array of 4 KiB slots, and each
new block takes a free one. `index` is the journal, of which block lies where, and is rewritten when it has doubled. A
checkpoint syncs the new slots, then appends one record. To spill is to write a block to its slot early, and to pin is
to not free it.

What this costs: the state cannot be read with ordinary tools (there is `export`); a file that is updated at random
ends up scattered, so reading it in order from a cold disk is random I/O (not measured); and the tree is in memory.

## Versions are immutable trees

A stack of layers makes a read's cost depend on the cuts in flight, and has to be merged. Instead a version is a
persistent radix trie of inodes, each with a trie of blocks or a treap of names. Sealing keeps the root. One comparison,
which skips shared nodes, then yields a cut's blocks, its metadata, an index record, a copy's manifest, a live reader's
invalidations and the slots to free. One encoding serves metadata, index and manifest.

Reads take no lock while they wait for the disk. The checksum that finds damage also finds a slot that was reused
meanwhile, and only a second failure, with writers held off, counts as damage.

`go test ./internal/state/volume -run '^$' -bench . -cpu 4 -mib 4096 -benchtime 5s`, on 4 GiB:

| | |
|---|---|
| a cut of 20 pages: write, seal, encode metadata, commit, with checkpoints beside it | 307 µs (267 MB/s), 16 KB of garbage |
| disk against state, meanwhile | 1.07× |
| random 4 KiB reads, four threads | 610,000/s, no garbage |
| `Open`, after 21,000 such cuts | 0.48 s |
| 100,000 small files, made and checkpointed | 2.1 s |

From a throw-away test, with one cut of 2 GiB and a primary and a backup in one process: the seal took 6 µs, the process
peaked at 198 MB, and it wrote 1.003 bytes for each byte of the two copies. At rest the tree took 4.5 MiB for each GiB.
`Open` from a fresh index took 0.1 s. An idle, empty volume took 1.1 KB and one descriptor. Nothing larger than 4 GiB was
run; 8 GB should open in 0.4 to 1 s, and 64 GB in 3 to 8 s with 300 MB of memory (estimates).

## Checkpoints sync in short bursts

A checkpoint holds no lock that a cut needs, and the first version assumed that this made it harmless. It did not: the
log shares the disk. A throw-away test made 500 cuts a second of 20 pages on 2 GiB, beside a file that took a 2 KiB write
and a sync every 2 ms. Waits for that sync, from when each was due, in runs of 5 s:

| The checkpoint syncs | p99 of the log's sync, ms | A checkpoint takes, ms |
|---|---|---|
| (no checkpoints) | 4.3, 5.0, 4.0 | |
| once, at the end | 11.3, 10.7, 14.2, 13.2 | 123–155 |
| every 512 blocks | 8.3, 7.7, 10.5 | 136–163 |
| **every 128 blocks** | **4.9, 5.9, 5.2** | 184–192 |

The cuts themselves had a p99 of 1.3 to 1.6 ms throughout. The code syncs every 128 blocks, or less often if that would
make more than 40 syncs, for the sake of disks whose syncs are slow. A rerun of that gave 5.1, 6.4 and 17.8 ms, against
5.5 and 13.2 with no checkpoints, when the machine was noisier.

## Smaller choices

- **Checksums have 96 bits** (of XXH3-128), which fill a 16-byte reference beside the slot. A copy matches blocks by
  checksum alone; with 64 bits, two sets of 16 million would hold a false match about once in 65,000 copies (computed).
  XXH3 does not resist an enemy. Rewrites are therefore compared byte for byte before they count as no change, but a
  block crafted to collide with another could still be mistaken for it when a copy is repaired.
- **The index's header holds a floor**, a length known to be synced. Without it, a flipped bit in a record looks like a
  torn tail, and the volume opens at an old checkpoint whose slots have been reused.
- **`Open` rewrites the records above that floor**, because after a failed sync they may be only in the kernel's cache.
- **Free slots keep their space** up to a sixteenth of the state, and the rest is punched after a checkpoint. Until then
  the disk holds the old and the new, so a cut that rewrites everything briefly needs twice the state.
- **Names are bounded** (`MetaBytes`), since they live in memory and one app must not take the node's.
- **A private view numbers its files from 2^49**, so that a live reader's kernel never sees one number for two files.

## Do the tests bite?

The random tests passed on their first run, which proves little. So nine faults were put in by hand: no last sync of the
blocks, no sync of the directory, no floor, no rewriting above it, no clearing after a truncation, no second read, the
old index kept during a restore, and two ways of freeing a slot too soon. The tests caught all nine.

## At 64 GiB

No machine at hand holds two copies of that, so **no service of that size has run**. What grows with the state was measured by itself, on
a real volume whose blocks are made up when they are read: `go test ./internal/state/patch -run '^$' -bench LargeState -benchtime 1x -gib 64`.
One run, on 8 cores that a soak was also using.

| | | What it means |
|---|---|---|
| Tree of blocks, and delta index | 310 MB and 1,451 MB | With the collector's headroom, about 3 GB for each full copy. Both could live outside Go's heap, which would save 1.2 GB. |
| One collection | 71 ms | The index holds no pointers. |
| A checkpoint of 12,000 changed blocks | 130 ms | It does not grow with the state. Rewriting the whole index, now and then, takes 5.4 s, outside the commit path. |
| Finding a new primary's hot blocks | 34 ms | Nor does this, so a failover to a running standby should take no longer. |
| Opening the volume | 7.4 s | A restarted node's copy is away for that long, and with f=0 so is the service. |
| Building the delta index | 202 s | **The worst of them.** A planned handover to a new copy waits for it, and a failover to one ships larger cuts meanwhile. It uses one core, and could use several, or be built as the copy arrives. |

By arithmetic only: a copy takes ten minutes over 1 Gbit/s, and a pass of the scrub 68. The first primary can warm only a part of such a state.
