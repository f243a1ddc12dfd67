# A signal could make a tenant's sendfile send bytes twice

**How it showed.** By reading the kernel's source. It has not been seen, because the tests' kernel is too new.

**Found by.** A reviewer of the fix for [pinned pages](a-tenant-pinned-its-neighbours-pages.md), by reading the kernel's source.

**Cause.** A caller begins in a wait that a signal ends. If a signal or a freeze wakes it, and its call has been received, it moves to a wait that only death ends.
Older kernels, such as Linux 6.12 as first released, do not make that move if the answer has come meanwhile. They drop the answer and make the call again, though its bytes have been sent.

**Fix.** After sending any bytes, and before answering, the copying process wakes the caller itself. It offers a descriptor under a number that no process can have, and the kernel returns once the caller has refused it. By then the caller is in the second wait, on any kernel.

A call that sent nothing also put the file's position back where it had found it, undoing another thread's move. It now leaves it alone, as the kernel does.

**Cost.** One more wake-up of the caller for each call that sends bytes.

**Tests.** `TestNoSignalCanWithdrawACallThatHasSentBytes`, `TestACallThatSendsNothingLeavesThePositionAlone`.
