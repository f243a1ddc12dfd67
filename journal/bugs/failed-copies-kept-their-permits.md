# Failed copies kept their permits

**How it showed.** Two sleeping services ran out of room for their copies at one node. They then waited for ever for permits for an empty node.

**Found by.** An independent test at 168e7f81.

**Cause.** A voter whose copy has failed stays a full member until there is another copy, and its permit was renewed meanwhile.

**Fix.** A member that has no room, or is unfit, holds no permit.

**Cost.** If that node gets room again, its copy goes on before it has its permit back.

**Tests.** `TestACopyThatCannotArriveHoldsNoPermit`.
