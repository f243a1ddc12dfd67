# One log file for all groups

**Problem.** Every commit waits for a sync at each voter, and a node may host 5,000 groups. They have to share
their syncs, keep about 1 GB of entries for members that were away, and give the space back.

## Pebble, or segments by hand

Pebble v2.1.7 was tried first: one key for each entry, one synced batch for each commit, and a range deletion every
100 entries to keep the newest half. Options were the defaults with a 16 MB memtable. A throw-away program ran the same
load on both: 1,200 random bytes an entry, one goroutine a log, `GOMAXPROCS=4`, ext4 on a shared virtual machine.
Medians of three; "written" is bytes passed to `write`, over entry bytes.

| Logs | Store | Commits/s | p50 | p99 | CPU an entry | Written |
|---|---|---|---|---|---|---|
| 1 | Pebble | 3,155 | 275 µs | 594 µs | 195 µs | 2.5× |
| 1 | segments, space only reserved | 4,427 | 163 µs | 487 µs | 103 µs | 1.1× |
| 1 | **segments, zeroed ahead** | 6,443 | 140 µs | 302 µs | 75 µs | 2.5× |
| 64 | Pebble | 58,834 | 0.9 ms | 3.4 ms | 43 µs | 4.6× |
| 64 | **segments** | 65,152 | 1.0 ms | 2.1 ms | 29 µs | 1.3× |
| 5,000 | Pebble | 73,054 | 44 ms | 611 ms | 39 µs | 4.0× |
| 5,000 | **segments** | 56,691 | 79 ms | 221 ms | 42 µs | 1.3× |

Pebble is fast enough, and with 5,000 logs all saturated it is the faster. Speed did not decide. These did, from its
documented behaviour and not from tests of ours:

- It flushes and compacts on goroutines of its own, so a seeded simulation could not repeat a run.
- A failed write to its own log is fatal to the process, and here that is every tenant on the node.
- Damage belongs to the whole store. We want to lose one member, not 5,000.

`go test ./internal/consensus/wal -run '^$' -bench Commit` repeats the simplest case: 113 µs a commit from one log.

## Choices

- **One frame for each sync, written only when the last is durable.** Then only the final frame can be torn, and a
  bad checksum before any later frame header is damage. Closing, or a quiet second, adds an empty frame to vouch for
  the last real one. The price is that writing and syncing do not overlap.
- **Headers and data have separate checksums, and each record names its log's previous one.** Rot in an entry marks
  only its log, and rot in garbage marks none. A lost header marks the logs that have not since been seen intact.
- **Segments go oldest first, and live records are copied forward.** Cleaning the emptiest first would copy less, but
  a truncation or a removal would then have to outlive all that it cancelled. The stream stays within 1.5 times its
  live bytes plus a segment; the worst case, a large idle log beside a busy one, copies about twice what is appended
  (an estimate). Three more segments' worth is set aside: the current one, the spare and the ballast.
- **The next segment is filled with zeros in the background.** See the second and third rows. It doubles the bytes
  written at low rates, which at 1 MB/s does not matter.
- **Open writes the last frame again.** After a failed sync, Linux can keep serving pages that it will never write.
- **16 bytes of memory an entry.** A million entries of 1,000 bytes took 17 MB of heap, and opened in 0.42 s from the
  page cache.

## What it cannot know

Rot in the last frame before a crash looks like a tear, and a log whose every summary record has rotted looks absent.
Both equal an older disk, which a member that crashed assumes anyway (I8). A sector that returns EIO makes `Open`
fail, since treating a passing read error as a torn tail would destroy synced entries.
