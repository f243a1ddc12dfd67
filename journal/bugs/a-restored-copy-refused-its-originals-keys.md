# A service that was restored under another name refused the keys that its original passed on

**How it showed.** From some minutes after the restore, each write that the original passed on with its own key got
409 `in-doubt`, and did not run.

**Found by.** An independent test of clients and connectors at 60fc4d91.

**Cause.** The copy took every key of the original's gateways for one that it might have inherited and then forgotten,
though the original went on making new ones.

**Fix.** The copy's record has the original's version at which its keys were taken. A key names the version at which it
was made, and runs only after that, so a later one counts as a client's. A gateway that has seen no response since
before the restore still makes one key that looks inherited.

**Tests.** `TestAKeyThatASourceMadeAfterTheRestoreIsNotInherited`, `TestWhatARestoreNeedsIsRecordedOnceTheClusterIsUpgraded`.

**Cost.** A field in the record, at cluster version 4. Copies that were restored before that lack it.
