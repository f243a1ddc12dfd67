# Extended attributes and times

**The problem.** The state directory had no extended attributes and no birth times. A file could be older than one made before it, which misleads `make` and caches of compiled templates.
Without a quota, `df` said that 1 TiB was free.

## Attributes

Once a mount answers `getxattr` at all, the kernel asks it for `security.capability` before every `write`. That would undo the writeback cache.

| Option | Verdict |
|---|---|
| A key in the spec | No. The app fails until its tenant has found the key. |
| Refuse `getxattr` until the first `setxattr` | No. The kernel remembers a refusal for the life of the mount. |
| Promise to clear set-ID bits (`FUSE_HANDLE_KILLPRIV_V2`) | Chosen, and the only one built. The kernel then remembers the answer until it next hears the file's attributes. |

These are counts from `driftwell_mount_requests_total`, in one run each, on Linux 7.3.

| Work | `getattr` before | `getattr` after | `getxattr` after |
|---|---|---|---|
| 200 bookings in Quaystall, SQLite in WAL mode | under 4 | under 4 | under 4 |
| The same with a rollback journal | 609 | 409 | 407 |
| Making and writing 3,000 files, then `chown` of each | 6,020 | 3,015 | 6,013 |

So a file pays one more round trip when it is new, and one for the first write after each `stat`. These times are from five alternating runs of 2,000 rounds each, with attributes
off and on. They had three cores of a machine whose load was over 100, so only the counts are exact. Three later runs, which were about twice as slow, overlapped.

| Round | Requests | Time, off | Time, on |
|---|---|---|---|
| The calls of a transaction with a rollback journal | 13.4 to 15.5 | 567 to 766 µs | 757 to 955 µs |
| Make a file, write a page and close it | 5.0 to 6.1 | 244 to 326 µs | 263 to 381 µs |

No way was found to remove that. A mount can refuse `getxattr` only as a whole, and for good.

At first the last row also had 3,000 more lookups. The prefetcher had been set off by the `getattr` before each `chown`, which the kernel no longer sends. It now counts the lookup instead.

A file's attributes are one interned string in its record, so cuts, copies, checkpoints and the Sum take them as they take a link's target. A change ships all of that file's attributes, which is why they are bounded.

## Times

The mount dated a new file by the precise clock, and the kernel dated writes by its own, which is up to a tick behind. `CLOCK_REALTIME_COARSE` would be too early instead, since
from Linux 6.13 any precise stamp on any filesystem moves the kernel's forward. So the mount touches a pipe, and reads its time back.

A directory that gains or loses a name still gets the precise time, so that every change moves it. It can therefore seem a few milliseconds newer than a file written just afterwards.
