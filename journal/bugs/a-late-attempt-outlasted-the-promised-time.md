# A late attempt outlasted the promised time

**How it showed.** A write that reached the primary after 18 s got its 504 after over 50 s. The promise is 20 s plus a `request_timeout` of 30 (P53).

**Found by.** A comparison of the documents with each other at 60fc4d91.

**Cause.** Every attempt got five seconds beyond the app's timeout, for the network and the commit, however late it began.

**Fix.** That grace ends with the promised time. The gateway counts time in which the app is slowed, though the primary does not.

**Cost.** A write that begins in the last five seconds, and takes nearly all of its timeout, can get 504 where it got its response. Its retry gets that.
A `--request-deadline` under five seconds still counts as five for this.

**Test.** `TestAWriteIsAnsweredWithinTheDeadlineAndItsTimeout`.
