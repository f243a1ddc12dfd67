# `move` succeeded with the primary elsewhere

**How it showed.** A `move` was repeated while its new primary was still starting the app. That node was killed, the service failed over to a third site, and the command exited 0. That breaks P60.

**Found by.** A tester of the operator's tools, on real processes.

**Cause.** The request needed no plan, since the site already led. The command then waited for any primary to serve, and judged the outcome by the plan, which was empty.
By reading, a leader that had been deposed also said that there was nothing to do.

**Fix.** Without a plan, `move`, `copy add` and `copy remove` judge the outcome by what was asked. A leader that finds nothing to do first has a quorum confirm it.

**Cost.** Such a command takes a round trip longer, and fails without a quorum.

**Test.** `TestARequestThatNeededNoPlanIsJudgedByTheOutcome`. The confirmation has no test of its own.
