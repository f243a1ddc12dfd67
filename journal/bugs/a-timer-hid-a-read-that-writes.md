# An app's timer hid a read that writes from `check`

**Found by** a review of the known issues at d08790f1.

**Seen:** an app that ticks and also counts its reads got a warning, and exit code 0.

**Cause:** once an idle process had changed a file, no read was watched.

**Fix:** each read is still sent five times. A file that all five change, and the idle process did not, fails it. Otherwise the question is untested, since a read may change the timer's own files, or leave work for it. Passing a read that fell between two ticks would miss the second case.

**Cost:** `check` exits 1 for an app with `reads` that writes by itself, as many database servers do, unless those files can be `scratch`.

**Test:** `TestAReadThatWritesIsFoundBesideATimer`.
