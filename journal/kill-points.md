# Where `check` kills an app

**The problem.** `check` froze the app at up to 40 random moments, 0 to 5 ms apart. It found that DokuWiki can blank a page in one run of three, and it never
interrupted a sample with `once`.

**The design.** The app is single-stepped through its file operations. The mount is synchronous, so each `write` reaches it before the call returns. At each change the
freezer is set going before the reply, so the app stops as it leaves that call. An ordinary cut then takes the files, and a fresh process is later started on each.

| Option | Why not |
|---|---|
| Seal a version inside the mount, after each operation | Pages that were stored through `mmap` would be missing, so the version could be one that no kill leaves. They cannot be flushed there, since the call holds the file's lock. |
| A reader's mount, which writes through | It reports no locks, which the live reader's trial needs. |
| Trap the calls with seccomp | It would stop the app at each write to a socket too. |

These three were judged by reading, and not built.

**What it shows.** A store that is spoilt from one `pwrite` to the next, with no pause between them, now fails (`TestAMomentOfLossThatNoRandomKillMeetsIsFound`).

**What it costs.** One start of the app for each operation, in each write's first run and in one later run. The limit was 20 s, and is now 5 minutes, after which the rest is
untested and `check` exits 1. In one run each on a busy machine, three trials of a small store took 8 to 9 s before and 8 s after. One of a SQLite app that opens its
database for each request took 31 s before and 98 s after.

**What is left.** Stores through `mmap` are sampled every millisecond. A write that takes another path only now and then, such as a checkpoint, is tried only if a sample causes it.
With cgroup v1 alone, a freeze that takes over 10 ms is begun again, and an operation can slip through.
