# A late base hid later writes

**Found by.** Reading the plan's code.

**How it showed.** Only in a test: a base that was pinned late, as by a deposed leader, made earlier times give its old version.

**Cause.** A snapshot's time counted as proof that no later cut had committed.

**Fix.** The plan reads on in the log past a snapshot.

**Test.** `TestADeposedLeadersBaseHidesNoWrite`.

**Cost.** One more listing for such a time.
