# A move put a service to sleep

**How it showed.** `TestARestoreLeapsOverALongLogWithAnIncrement` found no increment. The new leader's archiver had not been tracking changes, since its member was asleep.
So any lightly used service that moved to a former witness arrived asleep: its next user waited for the app to start, and its background work stopped until then.

**Found by.** CI. The first guess was a race in the test, with the archiver's first round. Waiting for that round changed nothing.

**Cause.** So that a shed sleeper would not start its app, every witness that was to get a copy was put to sleep unless it was busy.

**Fix.** It sleeps only if the primary says that it is asleep itself. With only one source the primary is not asked, so such a move can still start the app for nobody.

**Tests.** That one, which now also checks this directly, and `TestSleepersLeaveADiskThatIsFilling`.
