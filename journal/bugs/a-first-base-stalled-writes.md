# Writes waited while a first base was archived to their disk

**Found by.** [Measuring 0.3.0](../measuring-0.3.0.md#the-peak-at-8-gib), where the peak at 8 GiB had a p99 of 1.2 s.

**How it showed.** With the archive in a directory on the nodes' disk, commits stalled for about a second soon after a large deploy.

**Cause.** A base was written to the kernel's cache, and synced only at its end. Commits waited while those gigabytes were written out.

**Fix.** An object in a directory is synced after every 4 MiB.

The two programs ran in turn, on a machine of 32 cores that ran nothing else:
`go test -tags seccomp ./bench -run '^$' -benchtime 1x -bench 'Peak$' -bare=false -fresh -length 30s -state-mib 6144 -home-mbit 10000 -third-copy=false`.

| | The writes' excess wait: p99 | Longest | Cut and commit: longest |
|---|---|---|---|
| Before | 626, 534 ms | 1,014, 846 ms | 915, 809 ms |
| After | 37, 131, 24 ms | 208, 297, 163 ms | 115, 129, 85 ms |

A first run of the old program also made the seed, and was cut off before it had a result. In four of the five runs the generator's p99 lateness was over its limit of 2 ms, at up to 5.1 ms.

**Cost.** A sync for each 4 MiB. The time that a base takes was not measured.

**Test.** `TestALargeObjectDoesNotGatherInTheKernelsCache`.
