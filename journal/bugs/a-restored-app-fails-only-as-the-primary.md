# A restored app can fail only as the primary (open)

**Found by.** Reading [the restore in place](../a-restores-successor.md), and then a test.

**How it shows.** The app passes its rehearsal, the old group stops, and the app then fails to start. The service is down until the restore is undone.

**Cause.** The app may not run as the primary while the old one does, since both would act on the outside. And the old group's stop is final.

**Attempt.** A second rehearsal, as the last step before the decision. The test passed, since it breaks the app before that step. With the app broken one step later,
the service was replaced and down as before. So it only moved the window, for one more start in every restore, and was not kept.
A cure needs a stop that can be taken back, which changes what a tombstone means.

**Test.** `TestARestoreWhoseAppFailsOnlyAsThePrimaryChangesNothing` is expected to fail.
