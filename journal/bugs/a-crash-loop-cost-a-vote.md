# Seventeen crashes that no peer saw cost a vote

**How it showed.** One site was off, and another's process crashed again and again while it was cut off. The service stayed down once the link was mended, which breaks P93.

**Found by.** An independent test of the core at 6258d9af.

**Cause.** A memo listed the last 16 runs, so the one that the other voter knew had been pushed out.

**Fix.** A run is listed only when it first says hello. That costs one more write to the memo.
A voter can still miss 16 runs that spoke to other nodes, and then does not recognise the next.

**Test.** `TestAVoteOutlivesAnyNumberOfCrashesOutOfReach`.
