# A lock's owner was forgotten at start-up

**How it showed.** By reading, and then in a test. An app with no `health` takes more locks as it starts than can be traced, some 600. A process still holds one when the app is ready, and then dies half way. Live readers were shown that.

**Found by.** Not recorded.

**Cause.** What ended during a start-up is forgotten, so that a migration costs no readers. That some owners were unknown was forgotten with it. So was a taker that had left its lock to a daemon and exited.

**Fix.** Nothing is forgotten if a write lock is held when the app becomes ready.

**Cost.** An app with no `health` that holds a write lock just then, and has lost or hidden an owner before, gets snapshots until its next start.

**Tests.** `TestALockThatOutlastsTheStartIsDoubtedIfItsOwnerIsNotKnown`, `TestLockOwnersCanBeTakenBeforeAnyCut`.

**Review.** An independent review read the fix, and found nothing.
