# One system call by an app wedged its node

**How it showed.** After an app had called `ptrace(PTRACE_TRACEME)`, or a command had used `CLONE_PARENT`, its container could not be killed. Once that service was deleted,
the node erased no other service's files, followed the catalog no more, and did not stop when asked.

**Found by.** A reviewer of 5eba9b2, who built the case before the fixes began.

**Cause.** Both calls make a thread the node's to wait for. Nothing did, and the kernel does not end a container until then. The one goroutine that follows the catalog waited for that member without a limit.

**Fix.** Both calls are denied. That goroutine now waits for 2 s at most, and comes back to the member later.

**Cost.** A debugger can attach to a program in a container, but cannot start one under itself in the old way.

**Test.** `TestAnAppCannotWedgeItsNode`.

**Review.** An independent review looked for other ways to outlive a kill, and found one. A killed process stops for a tracer that has `PTRACE_O_TRACEEXIT`, and further kills do nothing. That was run with one tracer.
Two processes that trace each other would never end, so no such pair was made. The option is now denied, at the cost of `strace` (`TestTwoProcessesCannotKeepEachOtherFromDying`).
