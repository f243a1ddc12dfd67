# Readers showed half of a streamed write that outlasted its timeout

**How it showed.** From the 31st second of an import, both kinds of reader showed a mixed price list.

**Found by.** An independent test of reads at 60fc4d91.

**Cause.** The write counted as over at its timeout, so later cuts were quiet.

**Fix.** No cut is quiet until the response has ended. The same holds for a write that has run out of time, such as a slow `GET`, until the app closes its connection or five more minutes pass.

**Cost.** Reads go to the primary meanwhile, and a backup waits as for any long write. A `GET` for events still hides nothing after its timeout, unless a live reader's primary holds a lock.

**Test.** `TestNoCutIsQuietUntilAStreamedWriteHasEnded`, `TestNoReaderIsShownAWriteThatWasGivenUpOnWhileTheAppStillHasIt`.
