# A crash during the first base leaves a gap

**Found by.** A test of the archiver.

**How it shows.** A founder's node stops before its first base is stored. The next leader's base is of a later version, so the moments before that are refused.

**Cause.** Only the founder keeps the first version's blocks.

**Attempt.** A follower pinned its first version too, and stored that as the base when it came to lead. In the archiver's tests:

- If it had pinned the founder's very version, every moment was restored, and the survey was whole.
- If its copy was one cut later, the later moments were restored, but the survey still had a gap. An app that writes as it starts would make that the usual case.
- Nothing tells a follower that the base is stored, so it kept its pin, and with it every block that is replaced.

**Fix.** The same pin, with those two faults mended. See [stand-ins](../stand-ins.md).

**Tests.** `TestACrashDuringAnIncarnationsFirstBaseLeavesNoGap`, `TestAFounderThatLosesPowerBeforeItsBaseIsStoredLeavesNoGap`.
