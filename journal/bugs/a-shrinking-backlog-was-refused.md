# A backlog was refused just as it began to shrink

**Found by.** Two seeds of the model of a failover to a cold primary, before any release had [the judge of demand](../demand.md).

**Cause.** The backlog stood while the primary was cold, which is excused for four seconds. That time was only slowly forgotten once it shrank. So when the excuse ran out, it had stood for over two seconds and its clients were leaving, which is an overload.
The gateway then refused 2,000 attempts, whose retries kept waits long for 7 to 9 s.

**Fix.** A queue is not called hopeless at the end of a period in which it has shrunk, unless it has stood for 30 s. All of 24 seeds now pass within 5 s, with no refusal.

**Test.** `TestNoFailoverToAColdPrimaryEndsInRefusals`.
