# A release that opened the wrong store passed for want of a baseline

**How it showed.** `deploy` exited 0 and served an empty store, if the current release called out before it opened its data, or saved only as it stopped.

**Found by.** An independent test of the operator's tools at 0b975d79.

**Cause.** A baseline that was assumed let any lookup pass, even of a missing file. And the check was waived for an empty state before the old app had saved.

**Fix.** An assumed baseline demands a file that is found. A check that was waived is decided again once the trial start is healthy.

**Tests.** `TestAReleaseMustFindTheDataIfTheCurrentOneCannotBeRehearsed`, `TestAReleaseMustFindWhatTheCurrentOneSavesOnlyAsItStops`.

**Cost.** In the second case, requests also wait for a rehearsal of the old release.
