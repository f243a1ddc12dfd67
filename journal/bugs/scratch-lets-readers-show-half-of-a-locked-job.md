# With `scratch`, `readers: live` shows half of a job that holds its lock

**How it showed.** In two runs, 77 and 83 `session` reads showed a mixed price list, which no direct client can see. That breaks P4.
The known issues give "file locks with `readers: live`" as the remedy. The notice that snapshots stand in does not say that locks then hide nothing.

**Found by.** An independent test of the core under faults at 0b975d79.

**Steps.**

1. Deploy an app whose reads take a shared `flock`, with `readers: live`, `health`, `consistency: session` and `scratch: [/data/cache]`. It need not use that directory.
2. Have a `POST` take an exclusive `flock`, respond, and rewrite the file over 4 s.
3. Read at every site meanwhile. Without `scratch`, no read is mixed.

**Cause.** `Spec.ReaderKind` turns `live` into `snapshot` if there is `scratch`. The primary then watches no locks, so [the earlier fix](a-locked-job-was-shown-half-done.md) does not apply.

**Fix.** The primary watches locks whenever the spec says `live`.

**Cost.** Such a primary does the work of one with live readers for each lock.

**Tests.** `TestLocksHideWorkFromTheSnapshotsOfASpecWithScratch`.
