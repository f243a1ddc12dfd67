# `status` told of an election while the primary was only out of reach

**How it showed.** Asked through a node that was cut off from a healthy primary, `status` said "an election is under way" for as long as the cut lasted.

**Found by.** A tester, on real processes.

**Cause.** It took a primary that had not answered for one that did not exist, though other members' reports named it.

**Fix.** If a member follows a leader that has not answered, `status` and the commands that need a primary say so, and advise asking through another node. `recover` refuses then.

**Cost.** They may also say that for a moment after a primary is lost, until its followers have noticed.

**Test.** `TestStatusTellsOfNoElectionWhileAPrimaryIsOnlyOutOfReach`.

**Review.** On real processes, `recover` refused through a node that was cut off from the primary. Once the primary and the witness had been paused or killed, it went through within six seconds.
