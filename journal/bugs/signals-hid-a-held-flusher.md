# Signals hid a held flusher

**Found by** `TestACallToAFlusherThatIsHeldFails`, which timed out once in a full run. 0.4.0 has the same code.

**Cause.** A caller [looks at the flusher](a-held-flusher-stopped-its-services.md) whenever its socket times out, after a second. A signal ends the wait early, and package `os` silently
begins it again. So a thread that got a signal every second never looked. The first thread of a process gets one whenever a child ends, and can run any goroutine.
That this was what struck the one run is inferred: with signals sent on purpose, both of the test's cases timed out in the same way.

**Fix.** The link makes the system calls itself, and an interruption counts as a timeout once a second has passed since the last look.

**Cost.** One reading of the clock for each system call on a link.

**Test.** The same one, which now signals the caller's thread throughout.
