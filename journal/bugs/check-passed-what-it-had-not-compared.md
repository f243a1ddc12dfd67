# `check` passed what it had not compared

**How it showed.** For an app with a cache, `check --write` answered all six questions with "Yes", exited 0 and wrote `readers: live`. One note said that a body "was not compared".
Under that spec, 18 of 20 session reads missed their client's own write, in each of two runs. Without the page's random part, `check` chose `snapshot`, and no read was stale.

**Promise.** `check` recommends only what passed, and exits 1 for what is untested (P268). The samples did reach the cache.

**Found by.** An independent test of clients and first steps at 0b975d79, on real processes.

**Steps.**

1. `POST /pages/home` replaces a file and clears the app's cache. `GET /pages/home` gives 404 before that. Afterwards it gives the cached text, and a random tip of varying length.
2. Run `check --write` with those two samples, and `health: /up` in the spec.
3. Deploy with the primary at a and a copy at b, 40 ms away. At b, write and then read with the write's token, 20 times.

**Cause.** If the number of words varies, `noise.differInContent` in `internal/appcheck/compare.go` calls any two bodies equal. `tryWrite` only adds a note.
The change from 404 to 200 sets `shown`, and one shown read lets every question pass. By reading, any other sample read would do that too, and data that is only in memory would pass as well.

**Fix.** Noise of varying length takes out only its phrase or its line, so this cache is now found. The trial also keeps account of what it could have seen, in `coverage.go`.
These passed before, and are now untested: data that may lie inside the noise, a write that no read shows, a write that is done only after its response, a read that is always refused,
and a trial of `kill -9` with one moment. A warning also used to outrank "untested", which made the exit code 0.

**Cost.** Samples with a write that no read shows need one more read, or `once`. A list in random order cannot be compared.

**Tests.** `TestWhatWasNotComparedIsNeverPassed`, `TestAWriteThatIsDoneOnlyAfterItsAnswerIsNeverPassed`, `TestAWarningDoesNotHideThatSomethingIsUntested`.
