# `driftwell check`: asking an app the questions that no rule can

**Problem.** Driftwell's promises hold for an app that keeps its data under `state`, writes before it answers and
recovers from kill -9. Live readers also need it to keep no cache. A running cluster can see none of this: an app that
breaks it gives wrong answers, and no error.

**Choice.** Compare answers, using the product's own mount, cut and reader, so that the trial fails where the cluster
would. After each sample write, the same reads go to the app, to a fresh process on the cut, and to a live reader.

- **Noise.** Answers carry clocks, counters and request IDs. The app and the fresh process are each asked repeatedly, and
  a word that differs is ignored. The live reader's one answer is judged without being asked twice, which could refresh a
  cache. At first the second opinion came from another process on the same files, which agrees about a saved count of starts,
  so such an app was told that it loses data. Now the fresh process is killed and started again on its own files. Before any
  difference is believed, it is also asked again after a second, for clocks that show whole seconds.
- **Recovery, sessions or loss.** In all three a fresh process answers differently, but only the last rules out replication. It is
  a lost session if the app answers forged cookies and tokens in the same way. It is recovery if the fresh process changed its files
  as it started, and its answer also differs from that of a process on the files from before the write. That cannot be told from an app
  that recovers quietly and loses half of a write, so it leaves a warning.
- **Late or never.** Both look the same at the moment of the answer. The trial goes on cutting for six seconds to tell
  them apart. An app that saves every minute is therefore told that its data is outside `state`; it fails either way.
- **Moments to crash at.** A cut waits for a lull, which is when an app is least likely to be in mid-write. So the app
  is frozen first, at a random time. An app that truncates its file and then starts empty gives no error at all, so an
  answer that is back to what it was before any write counts as damage too.
- **No samples.** Writes cannot be guessed from a spec, so most questions stay untested, and say so. One refutation
  needs no writes: blank every file beneath a live reader. Quaystall's health check then fails, and the caching test
  app goes on answering. An app with only static sample reads is turned down as well, which errs on the safe side.

**Limits.** Only what the samples reach is tested, with one writer at a time. A window between truncating and writing
that is much shorter than the test apps' 2 ms may be missed by forty moments; that was not measured. A job that ends before
the app can be asked, or a background writer that rests for more than three seconds, is missed. What a read shows behind a lost
session is not tested.

Each flaw is tested with an app that has it, and no other question may fail (`TestEachFlawIsFoundAndNoOther`).
