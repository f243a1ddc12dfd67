# A live reader lost its Unix socket, and every read got 502

**How it showed.** A front reached its worker by a `disposable` socket. After one write, all reads at all sites got its 502, and no event said why.

**Found by.** An independent test of reads at 60fc4d91.

**Cause.** A move put the primary's socket in place of the reader's, and a bound socket has no handle to show that it is in use. A reader's 5xx was passed on as the app's own.

**Fix.** A live reader that makes a socket is demoted. A read that gets a 5xx from any reader goes elsewhere. The reader is replaced if `health` then fails, or after 32 failures in a row.

**Cost.** A read whose 5xx is the app's own runs more than once, and gets 503 where the primary cannot be reached.

**Test.** `TestALiveReaderThatListensOnASocketInItsStateIsDemoted`, `TestAReaderThatFailsIsNotBelievedAndIsReplaced`.
