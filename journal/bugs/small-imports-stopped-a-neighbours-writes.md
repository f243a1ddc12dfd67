# Small imports stopped a neighbour's writes

**How it showed.** A tenant deployed five services, each with an import of up to 60 MiB, on a disk that had 480 MiB free. That left 182 MiB, and another tenant's writes got `503 full`.

**Found by.** Not recorded.

**Cause.** An import asked for room only as it overflowed the 64 MiB that a volume keeps in memory. What fitted there went to the disk unasked, with the first checkpoint.

**Fix.** A tenant's new volume asks for that room too, unless it has at most 1 MiB. They do so one at a time, so that two cannot count on the same room. That covers restores, and the files that an image puts in `state`.

**Cost.** Such deploys are refused on a short disk, as larger ones were. Their first checkpoints at one node take turns.

**Tests.** `TestSmallImportsStopNoOtherTenantsWrites`.
