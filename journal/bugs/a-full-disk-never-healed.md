# A copy that had filled its disk was never erased

**How it showed.** A replica filled its disk and was replaced. Its node kept the copy, and never rejoined. Also, after a power cut, `node vouch` failed with "it is not running" for a witness with 100 MiB free.

**Found by.** An independent test of storage at 60fc4d91.

**Cause.** No member started below 128 MiB free, and only a running one votes or erases its copy.

**Fix.** Below that floor a member now starts in two cases: once with its node, if 80 MiB are free, and with 8 MiB if the primary says that its copy is no longer wanted.
The group gives up such a copy after 10 s if it has enough others. Without that, one run kept it for the usual hour, since the emptied state seemed to fit.
To let it start at any time would give each run a new overdraft, until the node's shared log failed. `node vouch` now says why a member is not running.

**Cost.** A member that waits for room asks its primary every 5 s.

**Tests.** `TestACopyThatHasBeenReplacedIsErasedFromAFullDisk`, `TestAWordCountsForAVoterWhoseDiskIsFull`.
