# A closed stream stood for somebody else's

**Found by a review** of the rule that lets [a far visitor earn the closing of its own streams](../pages-from-afar.md#the-planner), by reading it.

**Cause.** The planner compares the number of streams at the primary with those that the visitor's gateways have reported. A gateway counted them only as a request ended, and the planner believed that for a minute.
So if the visitor closed its stream and sent nothing more, another client's stream beside the primary was taken for it, and a move could end that one.

**Fix.** A stream's end is reported too. The count is now wrong only until the next report, unless that is lost.

**Tests.** `TestAStreamsEndIsReportedThoughNoRequestFollows`, `TestThePlannerIsToldOfAStreamAsItOpensAndEnds`.
