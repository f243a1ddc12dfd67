# Sleep erased a command's files in silence

**Found by** an independent review of the fixes to releases.

**Seen:** `exec` wrote a file outside `state`. The service slept, the file was gone, and no event named it.

**Cause:** only a write request or a WebSocket makes such files hold off sleep, and sleep was the one planned stop that took no last look.

**Fix:** it takes that look, and records `files-erased`. The files are still erased.

**Cost:** one more listing of the container at each sleep.

**Test:** `TestSleepNamesTheFilesThatItErases`.
