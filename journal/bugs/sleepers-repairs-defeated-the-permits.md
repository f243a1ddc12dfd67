# Sleepers' repairs defeated the permits

**How it showed.** A hundred sleeping instances lost their backups. 89 copies began at once, where a link allows one.

**Found by.** An independent test at 168e7f81.

**Cause.** Each stored its place in line every second, so nearly every request for a permit lost its race until it timed out. A repair took that for a lost catalog, and went ahead.

**Fix.** A copy that gains nothing stores no place, since that would be kept from nobody. A request that has lost a race and then fails counts as refused.

**Cost.** None was seen.

**Tests.** `TestCopiesThatGainNothingWaitWithoutWriting`.
