# A looping script held off sleep for an hour

**How it showed.** Once, an app beside a script that looped around `sleep` stayed awake.

**Found by.** The project's own tests.

**Cause.** A script counted as a loop only if it was inside `sleep` just as the app became healthy. Otherwise each pause passed for a job.

**Fix.** Every shell that is running then counts. Its other programs still hold off sleep.

**Test.** `TestAScriptCountsAsALoopThoughItIsBetweenTwoPauses`.
