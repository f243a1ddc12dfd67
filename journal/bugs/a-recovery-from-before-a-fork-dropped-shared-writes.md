# A recovery from before a fork dropped shared writes

**How it showed.** `recover --from` named a node that stood before a fork. Its copy went only as far as its own log, and lost writes that both histories had.

**Found by.** Not recorded.

**Cause.** No other log was known to be of its history, so none was used.

**Fix.** All logs count as far as the last entry before the term of the restart at which the histories parted. If no log shows that entry any more, they count as far as the configuration before it.

**Cost.** None.

**Tests.** `TestACopyFromBeforeAForkIsTakenAsFarAsBothHistoriesAgree`, `TestACopyFromBeforeAForkTakesAllThatTheOldDisksHeld`.

**Review.** An independent review tried three histories. A copy from between two forks was taken on into one of the later two, which nobody had chosen. It now stops at the second fork: `TestACopyBetweenTwoForksIsTakenOnlyAsFarAsTheSecond`.
