# Full copies

A copy of 8 GB over 1 Gbit/s takes over a minute, during which the app changes a good part of it. Pinning one version for
that long makes the source keep both. The plan had been one pass that mirrors changes to what has been sent, which ties
the copy to one source and to its commit path.

## Rounds of checksums, and only the last one pinned

Every block already has a checksum, and an old version's tree can be kept without keeping its blocks. So each round
sends a manifest of what changed since the last (12 bytes a block), and the receiver asks for what it lacks. Early rounds
are answered from whatever is newest. When what is missing is under a sixteenth of the state, or has not shrunk by a
quarter, the source keeps its pin for one last round. Re-copying large dirty chunks does not converge, but these are
single blocks. If the app outruns the link it does not converge either; the copy then still ends, and the source's disk
grows by what the app changes during the last round, at worst to twice the state.

The streams share no session. A request names the version, and any stream can read one that another has pinned.

`go test ./internal/state/transfer -run '^$' -bench . -cpu 4 -mib 2048` copies 2 GiB of random bytes between real files,
while the source changes 20 MB/s of blocks chosen evenly, in 500 cuts a second. The link is a model of 1 Gbit/s and a
200 ms round trip, **with nothing of TCP in it**.

| Target syncs every | Time against the link's | Bytes against the state | Source's disk | Rounds |
|---|---|---|---|---|
| 64 MiB | 1.23× | 1.10× | 1.02× | 3 |
| 4 MiB (kept) | 1.19× | 1.10× | 1.02× | 3 |

One run each, so the difference is noise. The short interval follows what [checkpoints](volume.md) showed about the
log's syncs; its own effect on them was not measured. A round's fixed cost is a few round trips, so 8 GB should come
nearer to the 1.10× (an estimate).

## No record of progress

Resuming, repairing a damaged volume and refreshing an old one are the same act: read the target's block file, and claim
each block whose checksum the manifest wants. Nothing else on that disk has to be right, and any source will do. The index
is removed before the first block is written and comes back last, so half a copy never opens. It is removed only once the
source has answered and the copy is known to fit.

The price is one read of the file for each attempt: 1.1 s for 2 GiB in the page cache, manifest included.

**A wrong guess:** that a block which reads back right is on the disk. After a failed sync the kernel shows bytes that it
will never write. The first remedy was to empty the file when a sync failed, but a disk that fails a sync may fail that
too, and a failed checkpoint leaves the same trap ([bugs.md](bugs.md)). Now only the slots of a readable checkpoint are
trusted, and all others are written back as they are read. With no index, the 1.1 s becomes 1.8 s.

## Archives

Go's tar writer cannot write sparse files, and its reader takes a stream that stops between two entries for a whole one.
So a file with large holes travels as one entry for each run of data, and a missing end marker is an error: a broken
upload must not deploy part of a directory.

## Hashing only what was written

Checksums [can be steered](bugs/an-upload-turned-to-zeros-or-replaced-another-file.md), so the last round compared by SHA-256 every block from an earlier one, which is nearly all of them. On separate
machines that took 1.3 of the source's cores for as long as it lasted. A third of it was reading the state again, so a faster hash would have left much.

The source knows more than checksums. A rewritten block has another slot, so the next manifest lists it. The exception is a block that comes back to
its old slot with its old checksum, and the archive already finds those, by comparing one checkpoint with the next. Manifests now list them too. So a
block that this source has sent, and has not listed since, is right, and needs no hash. What is left to compare comes from an old volume or a
partial copy, or was written just before or during the round that sent it. In `TestOnlyWhatWasWrittenDuringACopyIsHashed` that is one block of 4,096.

No message changed, but the receiver relies on this only at cluster version 3. The receiver no longer reads its blocks back, so it is the scrub
that finds a bad write. A copy of 8 GiB has not been timed again.
