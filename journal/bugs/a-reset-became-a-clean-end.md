# A reset became a clean end if bytes were going the other way

**How it showed.** Up to 8 of 100 aborted uploads or downloads ended cleanly.

**Found by.** An independent test of ports at 60fc4d91.

**Cause.** The kernel reports a reset once. If a write got it, the read after it got what looked like the end.

**Fix.** `socket.Conn` keeps a write's failure, and gives it to the read. That covers HTTP responses without a length too.

**Cost.** One uncontended lock for each write.

**Test.** `TestAResetThatAWriteHasMetIsNoCleanEnd`, `TestACleanEndMeansAllTheBytesAndADeliberateClose`.
