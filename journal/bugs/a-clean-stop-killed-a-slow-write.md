# A clean stop of the primary's node killed a slow write

**How it showed.** A `POST` that took 15 s, half of its `request_timeout`, was running when the primary's node got SIGTERM. The node ended after 12 s, the client got `in-doubt`, and half of the write was saved.

**Found by.** A tester of the core, on real processes.

**Cause.** A shutdown waited for a minute for writes that stream their answers or look like long polls, but gave any other write only its four drains of three seconds.

**Fix.** A shutdown waits for every running write for its first 30 seconds, which is the default `request_timeout`. The gate stays open for those that are running as it begins.
To wait for the whole minute was tried, and made a stop beside a hanging write too slow for `TestKioskGetsItsGraceWhateverAShutdownInterrupts`.

**Cost.** A write that hangs delays a stop by those 30 seconds. One that begins during the wait holds up new writes until it ends, and a tester saw those get 503 for 20 s.
Slow writes that overlap leave only two choices, to hold the next or to kill one, and a refusal has no effect.

**Tests.** `TestACleanStopOfThePrimaryWaitsForASlowWrite`.
