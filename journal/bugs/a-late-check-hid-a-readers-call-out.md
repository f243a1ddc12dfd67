# A late check hid a reader's call to the outside

**How it showed.** On a starved machine a read that had called out was refused as `failed`, and not as `called-out`.

**Found by.** `TestAReadThatCallsOutIsRefusedAndSoonCostsNoMoreReaders`, at a load average of 150.

**Cause.** Such a reader is stopped. Its mount could be closed before the read was checked, and that error came first.

**Fix.** A closed mount no longer hides the trap: `TestACallOutIsStillNamedOnceTheReadersMountIsClosed`.
