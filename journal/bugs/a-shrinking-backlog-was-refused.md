# A backlog was refused just as it began to shrink

**Found by.** Two seeds of the model of a failover to a cold primary, before any release had [the judge of demand](../demand.md).

**Cause.** The backlog stood while the primary was cold, which is excused for four seconds. That time was only slowly forgotten once it shrank. So when the excuse ran out, it had stood for over two seconds and its clients were leaving, which is an overload.
The gateway then refused 2,000 attempts, whose retries kept waits long for 7 to 9 s.

**Fix.** A queue is not called hopeless at the end of a period in which it has shrunk, unless it has stood for 30 s. All of 24 seeds now pass within 5 s, with no refusal.

**Real nodes still miss 5 s.** This change alone and the old program ran in turn, on five cores of a machine at a load average of about 150: `-bench 'Overload$/quaystall/linearizable' -overload-capacity 1700 -overload-multiples '' -overload-move=false -overload-withheld 0`, with 64 MiB.
That capacity was assumed, so the load may have been over 80% of what two such nodes could serve. The runs are too noisy to show a gain. [The other cause](../demand.md#why-a-failover-at-80-still-does-not-pass) remains.

| Three runs | Before | After |
|---|---|---|
| Attempts refused, in thousands | 20, 19, 11 | 9, 10, 12 |
| p99 wait, s | 12.6, 12.9, 7.4 | 7.1, 8.4, 9.2 |
| Normal after, s | over 10, over 10, 6 | over 10 in each |

**Test.** `TestNoFailoverToAColdPrimaryEndsInRefusals`.
