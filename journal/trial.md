# `driftwell check`: asking an app the questions that no rule can

**Problem.** Driftwell's promises hold for an app that keeps its data under `state`, writes before it answers and
recovers from kill -9. Live readers also need it to keep no cache. A running cluster can see none of this: an app that
breaks it gives wrong answers, and no error.

**Choice.** Compare answers, using the product's own mount, cut and reader, so that the trial fails where the cluster
would. After each sample write, the same reads go to the app, to a fresh process on the cut, and to a live reader.

- **Noise.** Answers carry clocks, counters and request IDs. The order of asking is fresh process, app, reader, app,
  another fresh process. A word that differs within either pair is ignored, so a clock that ticks anywhere in between
  is masked, and the reader's one answer is judged without being asked twice, which could refresh a cache. The `noisy`
  app in the tests has all three kinds and must pass.
- **Late or never.** Both look the same at the moment of the answer. The trial goes on cutting for six seconds to tell
  them apart. An app that saves every minute is therefore told that its data is outside `state`; it fails either way.
- **Moments to crash at.** A cut waits for a lull, which is when an app is least likely to be in mid-write. So the app
  is frozen first, at a random time. An app that truncates its file and then starts empty gives no error at all, so an
  answer that is back to what it was before any write counts as damage too.
- **No samples.** Writes cannot be guessed from a spec, so most questions stay untested, and say so. One refutation
  needs no writes: blank every file beneath a live reader. Quaystall's health check then fails, and the caching test
  app goes on answering. An app with only static sample reads is turned down as well, which errs on the safe side.

**Limits.** Only what the samples reach is tested, with one writer at a time. A window between truncating and writing
that is much shorter than the test apps' 2 ms may be missed by forty moments; that was not measured. Samples cannot use
one answer in the next request, so a login has to be in the imported data.

Each flaw is tested with an app that has it, and no other question may fail (`TestEachFlawIsFoundAndNoOther`).
