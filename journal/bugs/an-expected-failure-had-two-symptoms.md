# An expected failure had two symptoms, and knew one

**How it showed.** `TestAKilledWriteToASetIDFileNeedsNoRestart/truncated` failed otherwise than expected in a full run on a busy machine. Beside that load it did so in 8 of 25 runs, and as often at 168e7f81.

**Found by.** `make test`.

**Cause.** It kills a writer until bytes vanish, and commits after each kill. A kill can need the restart though it has left no such bytes, and the test then ends with that symptom of the same bug.

**Fix.** Either symptom is expected. The test's steps and checks are unchanged, so it still passes only once both are gone.

**Cost.** None.

**Test.** That one.
