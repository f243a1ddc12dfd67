# An image that hung in its set-up kept other tenants' apps from starting

**How it showed.** While one tenant deployed an image with a named pipe for `/etc/passwd`, another's sleeping service could not wake for half a minute.

**Found by.** A reviewer of 5eba9b2, who built the case before the fixes began.

**Cause.** Libcontainer opens some of a container's files as it sets it up. The start held one of the node's few turns until its watchdog ended it.

**Fix.** A start gives up its turn after a second, and goes on beside the others. `HOME` is never empty, so that file is not read.

**Cost.** On a slow node more containers may be starting at once.

**Test.** `TestAnImageThatHangsItsSetUpDelaysNoOtherTenant`.

**Review.** An independent review read the fix for races and for other ways round it, ran its test, and found nothing.
