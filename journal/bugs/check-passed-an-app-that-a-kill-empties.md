# `check` passed an app that `kill -9` empties

**How it showed.** `check` said "Does it survive kill -9? Yes", called the app safe to replicate, and exited 0. The first failover under 16 writers then erased 28 of 31 acknowledged notes, in each of two runs.
With samples that have no login, it fails the same app.

**Promise.** `check` exits 1 if anything that the spec relies on fails or is untested (P268). [Its page](../../docs/reference/check.md) advises a login and `--import`, and says that times are ignored.

**Found by.** An independent test of clients and first steps at 0b975d79, on real processes.

**Steps.**

1. The app keeps users and notes in `/data/db.json`. Each write truncates that file and takes 100 ms to fill it. If the file does not parse, the app starts with no data.
2. Run `check` with the samples `POST /users` (`once: true`), `POST /notes`, and `GET /notes` as that user. An emptied app gives that read 401.
3. Deploy, write from 16 clients, and kill the primary's node.

It also passes with no login, if the read's response has the time in it, or with `--import` of a file that has one note.

**Cause.** `trial.damage` in `internal/appcheck/crash.go` knows only a 5xx, and a response that is word for word the one from before the first repeated write.
That one is taken after the `once` samples and the import, and is compared with no noise. Any other loss passes.

**Fix.** The reads are sent after every write of the stream, so each moment lies between two known responses. The process that starts on it must give one of them, or a mixture.
A refusal fails, as does a shorter response, or that of an app whose files are emptied. One with a part from an earlier state is untested. Anything new gets a warning: calling that untested turned away an app that shows a checksum of several files.
The primary's response after three idle seconds counts too, for a job that has ended.
Comparing with an app with no data would not be enough alone: it misses a store that loses only its end.

**Cost.** One more round of reads for each write. An app whose half-done write shows a state of its own gets a warning.
DokuWiki, which overwrites a page in place, used to pass. It now fails, rightly: a kill left its page blank. Django, PocketBase and Redis pass as before.

**Tests.** `TestAStoreThatAKillEmptiesIsNeverPassed`.

**What is left.** Random kills can miss a moment, and none falls in a sample with `once: true`. Trying 160 moments in place of 40 showed no gain: both found a plain truncate and write in three runs of three, and neither reaches such a sample.
A sure answer needs a version after each of the app's file operations, which was not built. `TestAMomentOfLossThatNoRandomKillMeetsIsFound` is expected to fail.
