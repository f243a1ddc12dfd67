# A lock that was handed on went unseen

**How it showed.** By reading, and then in a test. An app takes its next write lock before it lets go of the last, so it always holds one. About one cut in 200 said that it held none, and so could be shown to live readers.

**Found by.** Not recorded.

**Cause.** Locks are listed one file at a time while the app runs. The list could come to the next file too early, and to the last too late.

**Fix.** A pass that finds no write lock does not count if one was taken while it ran. The cut makes another, and in the end freezes the app, as it does for writes.

**Cost.** More passes for an app that takes locks without a pause. A kernel that cannot trace locks still misses a handover to a lock of `fcntl`, but every change there waits for `health`.

**Tests.** `TestALockThatIsHandedFromFileToFileIsHeldAtEveryCut`.

**Review.** An independent review read the fix, and found nothing.
